package dev.reprise.state.run;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a disk keeps of a run that it has no room for, so that only keys which the run does have
 * need the store. It is made on the node, and lasts no longer than the process. Thread-safe.
 *
 * <pre>
 * outline = each partition's index, as in the run | prints for each partition
 * prints  = the low 16 bits of each cell's hash | checksum
 * </pre>
 */
public final class Outline {
  private static final int READ_BYTES = 4 << 20;

  /** An outline that is not on the disk yet. */
  public record Draft(ByteBuffer content, Function<RunSource, Outline> readFrom) {}

  private final RunSource file;

  /** Where each partition's index starts, then each one's prints, then the end. */
  private final int[] starts;

  private Outline(RunSource file, int[] starts) {
    this.file = file;
    this.starts = starts;
  }

  /** Reads all of a run's cells. */
  public static Draft draft(RunSource run, long runBytes, int keyGroups) throws IOException {
    RunDirectory directory = RunDirectory.read(run, runBytes, keyGroups);
    int partitions = directory.partitions();
    int[] starts = new int[2 * partitions + 1];
    var indexes = new ByteWriter();
    var prints = new ByteWriter();
    int base = Math.toIntExact(directory.indexBytes());
    for (int next = 0; next < partitions; ) {
      int first = next;
      long start = directory.start(first);
      do {
        next++;
      } while (next < partitions && directory.end(next) - start <= READ_BYTES);
      int end = next;
      run.read(
          start,
          (int) (directory.end(end - 1) - start),
          bytes -> {
            for (int partition = first; partition < end; partition++) {
              starts[partition] = indexes.size();
              starts[partitions + partition] = base + prints.size();
              byte[] index = directory.indexIn(bytes, start, partition);
              indexes.write(index);
              writePrints(bytes, start, index, directory.indexStart(partition), prints, base);
            }
            return bytes;
          });
    }
    indexes.write(prints.array(), 0, prints.size());
    starts[2 * partitions] = indexes.size();
    return new Draft(ByteBuffer.wrap(indexes.toArray()), file -> new Outline(file, starts));
  }

  private static void writePrints(
      byte[] read, long readStart, byte[] index, long indexStart, ByteWriter prints, int base) {
    int from = prints.size();
    var cells = new BlockCursor();
    for (int block = 0; block < PartitionIndex.blocks(index); block++) {
      long start = indexStart - PartitionIndex.distance(index, block);
      int length = (int) (indexStart - PartitionIndex.distance(index, block + 1) - start);
      RunFormat.verify(read, (int) (start - readStart), length, start);
      for (cells.reset(read, (int) (start - readStart), length); cells.next(); ) {
        prints.writeByte((int) cells.hash);
        prints.writeByte((int) cells.hash >> 8);
      }
    }
    prints.writeFixedInt(RunFormat.check(prints.array(), from, prints.size() - from, base + from));
  }

  /** False only if the partition has no cell with this hash. */
  boolean mayHold(int partition, long hash, ByteWriter scratch) {
    int start = starts[starts.length / 2 + partition];
    int length = starts[starts.length / 2 + partition + 1] - start;
    try {
      return file.read(
          start,
          scratch.reserve(length),
          length,
          prints -> {
            RunFormat.verify(prints, 0, length, start);
            for (int at = 0; at < length - RunFormat.CHECK_BYTES; at += 2) {
              if ((short) LittleEndian.getInt(prints, at) == (short) hash) {
                return true;
              }
            }
            return false;
          });
    } catch (IOException _) {
      return true; // It was evicted or damaged, and the store decides.
    }
  }

  /** Parses the indexes of some adjacent partitions, or returns null if they can't be read. */
  <T> @Nullable T indexes(int first, int end, Function<byte[], T> parser) {
    try {
      return file.read(starts[first], starts[end] - starts[first], parser);
    } catch (IOException _) {
      return null;
    }
  }
}
