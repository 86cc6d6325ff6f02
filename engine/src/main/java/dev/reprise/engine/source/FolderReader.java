package dev.reprise.engine.source;

import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.record.Bytes;
import dev.reprise.engine.record.Records;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads whole lines from the files of a folder. It keeps no file open between calls. */
public final class FolderReader {
  /** Small enough to stay in cache, and to keep a task's partitions close in event time. */
  private static final int READ_BYTES = 64 << 10;

  private static final int USUAL_LINE_BYTES = 512;

  private static final int START = Position.MAX_TAIL_BYTES;

  private final Store folder;
  private final List<Plan.Partition> partitions;
  private final boolean follow;

  /** The position's tail ends at {@link #START}, and the bytes after the position follow it. */
  private byte[] buffer = new byte[0];

  private boolean caughtUp;

  public FolderReader(Store folder, List<Plan.Partition> partitions, boolean follow) {
    this.folder = folder;
    this.partitions = partitions;
    this.follow = follow;
  }

  /**
   * Reads on from a position. The lines are valid until the next call.
   *
   * @return null if a followed file has no whole line yet
   */
  public LogEntry.@Nullable Lines read(Position from, int maxLines) throws IOException {
    Plan.Partition file = partitions.get(from.partition());
    long left = follow ? Long.MAX_VALUE : file.length() - from.offset();
    int ask = (int) Math.min(READ_BYTES, (long) maxLines * USUAL_LINE_BYTES);
    while (true) {
      int wanted = (int) Math.min(ask, left);
      int got = fill(file, from, wanted);
      int end = maxLines < got ? endOfLines(got, maxLines) : 0;
      if (end == 0) {
        end = got == left ? got : endOfLastLine(got);
      }
      if (end > 0 || left == 0) {
        caughtUp = got < wanted && end == got;
        return new LogEntry.Lines(
            from.partition(),
            from.offset(),
            from.lines() + 1,
            end == left,
            new Bytes(buffer, START, START + end));
      }
      if (got < wanted) {
        return null;
      }
      if (ask >= Records.MAX_BYTES) {
        throw new IOException(
            "%s line %d is longer than the limit of %d bytes"
                .formatted(file.name(), from.lines() + 1, Records.MAX_BYTES));
      }
      ask = Math.min(ask * 4, Records.MAX_BYTES);
    }
  }

  /** Whether the lines last read were all that a followed file had. */
  public boolean caughtUp() {
    return caughtUp;
  }

  private int fill(Plan.Partition file, Position from, int wanted) throws IOException {
    if (buffer.length < START + wanted) {
      buffer = new byte[START + wanted];
    }
    if (wanted == 0) {
      return 0;
    }
    int tail = from.tailBytes();
    var into = ByteBuffer.wrap(buffer, START - tail, tail + wanted);
    int got = folder.read(file.name(), from.offset() - tail, into) - tail;
    if (got < 0 || Checked.crc32c(buffer, START - tail, tail) != from.tailCrc32c()) {
      throw new IOException(
          "%s in %s has changed at or before line %d, which was already read. An input file may only grow: put it back, or cancel the pipeline"
              .formatted(file.name(), folder.url(), from.lines()));
    }
    if (got < wanted && !follow) {
      throw new IOException(
          "%s in %s is shorter than the %d bytes that it had when the pipeline was submitted"
              .formatted(file.name(), folder.url(), file.length()));
    }
    return got;
  }

  /** Where the first {@code count} lines end, or 0 if there are fewer. */
  private int endOfLines(int length, int count) {
    for (int i = 0; i < length; i++) {
      if (buffer[START + i] == '\n' && --count == 0) {
        return i + 1;
      }
    }
    return 0;
  }

  private int endOfLastLine(int length) {
    while (length > 0 && buffer[START + length - 1] != '\n') {
      length--;
    }
    return length;
  }
}
