package dev.reprise.replay.bundle;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;

/** A cursor that takes whole lines, or whole keyed records, from the front of some bytes. */
public final class ItemCursor {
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
    var rest = new SourceLines(new Bytes(bytes.array(), position, bytes.to()));
    long passed = rest.skip(count);
    position = rest.position();
    return passed;
  }
}
