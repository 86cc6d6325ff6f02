package dev.reprise.replay.bundle;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Records;

/** A cursor that takes whole lines, or whole keyed records, from the front of some bytes. */
public final class ItemCursor {
  private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;
  private static final long LINE_FEEDS = 0x0A0A0A0A0A0A0A0AL;

  private final Records records = new Records();
  private final Bytes bytes;
  private final boolean lines;
  private int position;

  public ItemCursor(Bytes bytes, boolean lines) {
    this.bytes = bytes;
    this.lines = lines;
    this.position = bytes.from();
  }

  public boolean hasNext() {
    return position < bytes.to();
  }

  public int position() {
    return position;
  }

  /** The next item. The last line needs no line feed. */
  public Bytes next() {
    int start = position;
    if (!hasNext()) {
      throw new Malformed("a step has fewer records than its trace counts");
    }
    skip(1);
    return new Bytes(bytes.array(), start, position);
  }

  /** Passes up to {@code count} items, and returns how many ended, not counting an open line. */
  public long skip(long count) {
    return lines ? skipLines(count) : skipRecords(count);
  }

  private long skipRecords(long count) {
    records.reset(bytes.array(), position, bytes.to());
    long passed = 0;
    for (; passed < count && records.next(); passed++) {
      position = records.end();
    }
    return passed;
  }

  private long skipLines(long count) {
    byte[] array = bytes.array();
    int end = bytes.to();
    int at = position;
    long passed = 0;
    for (; at + Long.BYTES <= end; at += Long.BYTES) {
      long word = LittleEndian.getLong(array, at) ^ LINE_FEEDS;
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
