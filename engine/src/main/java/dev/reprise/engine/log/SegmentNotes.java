package dev.reprise.engine.log;

import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.record.Bytes;
import dev.reprise.engine.record.Keys;
import dev.reprise.engine.state.Cell;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a task notes about the open segment of its log, so that one key can be fetched from it with
 * few reads: a filter, which spares a rare key the segments that it isn't in, and anchors, which
 * spare a busy key those that are long before the event that matters.
 *
 * <p>An <em>anchor</em> is a key's state before its first event in a segment. A key gets one in
 * every sixteenth segment, if it is in it.
 *
 * <pre>
 * anchor = event's number, less the anchor's before: varint | wake: i64
 *          | value's length + 1, or 0 if it has none: varint | value
 * </pre>
 */
public final class SegmentNotes {
  public static final int ANCHOR_PERIOD = 16;

  private static final int MAX_VALUE_BYTES = 1 << 10;
  private static final int MAX_ANCHORS_BYTES = 32 << 10;

  private final ByteWriter anchors = new ByteWriter();
  private SegmentFilter filter = new SegmentFilter();
  private int hashes;
  private int segment;
  private long lastAnchored;

  /** Notes an event's key, and returns whether its state should now be anchored. */
  public boolean sawKey(long hash) {
    boolean first = filter.add(hash);
    hashes += first ? 1 : 0;
    return ((hash >>> 46) + segment) % ANCHOR_PERIOD == 0 && first;
  }

  public void sawLine(byte[] array, int from, int to) {
    filter.add(Keys.hash(array, from, to - from));
    hashes++;
  }

  /** Whether the segment should end, since its filter would soon be wrong too often. */
  public boolean full() {
    return hashes >= SegmentFilter.CAPACITY;
  }

  /** Keeps the state before an event, unless that would take much room. */
  public void anchor(long event, long wake, @Nullable ByteReader value) {
    int length = value == null ? -1 : value.remaining();
    if (length <= MAX_VALUE_BYTES && anchors.size() < MAX_ANCHORS_BYTES) {
      anchors.writeVarint(event - lastAnchored);
      anchors.writeFixedLong(wake);
      anchors.writeVarint(length + 1L);
      if (value != null) {
        anchors.write(value.array(), value.position(), length);
      }
      lastAnchored = event;
    }
  }

  /** The open segment's anchors, until it ends. */
  public LogEntry.Anchors anchors() {
    return new LogEntry.Anchors(Bytes.of(anchors));
  }

  /** Starts the next segment, and returns the filter of the one that ended. */
  public SegmentFilter endSegment() {
    SegmentFilter ended = filter;
    filter = new SegmentFilter();
    anchors.clear();
    lastAnchored = 0;
    hashes = 0;
    segment++;
    return ended;
  }

  /** The state that {@code key} had before an event of its own, if a segment's anchors have it. */
  public static @Nullable Cell anchored(LogEntry.Anchors anchors, long event, byte[] key) {
    Bytes bytes = anchors.anchors();
    var in = new ByteReader().reset(bytes.array(), bytes.from(), bytes.to());
    for (long number = 0; in.remaining() > 0; ) {
      number += in.readVarint();
      long wake = in.readFixedLong();
      long length = in.readVarint() - 1;
      int value = in.skip(Math.max(0, length));
      if (number == event) {
        return new Cell(
            key, length < 0 ? null : Arrays.copyOfRange(in.array(), value, in.position()), wake);
      }
    }
    return null;
  }
}
