package dev.reprise.state.run;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A run's directory and some of its indexes, checked, by which a new reader need not read them. */
public final class RunIndexes {
  final RunDirectory directory;

  /** By partition. */
  final byte[] @Nullable [] indexes;

  RunIndexes(OpenRun run) {
    directory = run.directory;
    indexes = new byte[directory.partitions()][];
    Arrays.setAll(indexes, run.indexes::get);
  }

  /** About how much of the heap it takes. */
  public long bytes() {
    long bytes = (long) RunFormat.DIRECTORY_ROW_BYTES * (indexes.length + directory.timerBlocks());
    for (byte[] index : indexes) {
      bytes += index == null ? 0 : index.length;
    }
    return bytes;
  }
}
