package dev.reprise.data.record;

import static dev.reprise.data.bytes.LittleEndian.ONES;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import java.util.ArrayList;
import java.util.List;

/**
 * A cursor over a source's lines, as a task takes them and a log's reader gives them back. Each
 * record is one line, whatever its format: its own text, or else as {@link MessageLines} has it. A
 * line includes its line feed, which only the last may lack.
 */
public final class SourceLines {
  private static final long LOW_BITS = 0x7F * ONES;

  private final Bytes bytes;
  private int position;

  public SourceLines(Bytes bytes) {
    this.bytes = bytes;
    this.position = bytes.from();
  }

  public static List<Bytes> split(Bytes bytes) {
    List<Bytes> all = new ArrayList<>();
    for (var lines = new SourceLines(bytes); lines.position < bytes.to(); ) {
      all.add(lines.next());
    }
    return all;
  }

  /** Where the last line that has its line feed ends, or {@code from} if none has. */
  public static int endOfWhole(byte[] array, int from, int to) {
    int end = to;
    while (end > from && array[end - 1] != '\n') {
      end--;
    }
    return end;
  }

  /** In the array. */
  public int position() {
    return position;
  }

  public Bytes next() {
    int start = position;
    skip(1);
    return new Bytes(bytes.array(), start, position);
  }

  /** Passes up to {@code count} lines, and returns how many of them had their line feed. */
  public long skip(long count) {
    byte[] array = bytes.array();
    int end = bytes.to();
    int at = position;
    long passed = 0;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      long word = LittleEndian.getLong(array, at) ^ '\n' * ONES;
      int feeds = Long.bitCount(~(((word & LOW_BITS) + LOW_BITS) | word | LOW_BITS));
      if (passed + feeds >= count) {
        break;
      }
      passed += feeds;
    }
    while (at < end && passed < count) {
      passed += array[at++] == '\n' ? 1 : 0;
    }
    position = at;
    return passed;
  }
}
