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

  /** A bit for each key that has had its chance of an anchor in this segment. */
  private final long[] considered = new long[128];

  /** For each route, where the lines in its buffer end. */
  private final int[][] lineEnds;

  private final int[] lineCounts;
  private long[] lineHashes = new long[0];
  private SegmentFilter filter = new SegmentFilter();
  private int bitsSet;
  private int segment;
  private long lastAnchored;

  public SegmentNotes(int routes) {
    this.lineEnds = new int[routes][0];
    this.lineCounts = new int[routes];
  }

  /** Notes events' keys. Many at a time are far cheaper, since their cache misses overlap. */
  public void sawKeys(long[] keyHashes, int count) {
    bitsSet += filter.add(keyHashes, count);
  }

  /** Notes that a line now ends a sink's buffer. It is hashed later, by {@link #sawLines}. */
  public void endOfLine(int route, int end) {
    if (lineCounts[route] == lineEnds[route].length) {
      lineEnds[route] = Arrays.copyOf(lineEnds[route], 2 * lineCounts[route] + 16);
    }
    lineEnds[route][lineCounts[route]++] = end;
  }

  /** Notes the lines in a sink's buffer, which is about to be emptied. */
  public void sawLines(int route, byte[] buffer) {
    int[] ends = lineEnds[route];
    int count = lineCounts[route];
    if (lineHashes.length < count) {
      lineHashes = new long[ends.length];
    }
    int start = 0;
    for (int i = 0; i < count; i++) {
      lineHashes[i] = Keys.hash(buffer, start, ends[i] - start);
      start = ends[i];
    }
    sawKeys(lineHashes, count);
    lineCounts[route] = 0;
  }

  /** Whether the state before this event of a key should be anchored. Ask at every event. */
  public boolean wantsAnchor(long hash) {
    if ((((hash >>> 46) + segment) & (ANCHOR_PERIOD - 1)) != 0) {
      return false;
    }
    int at = (int) (hash >>> 6) & (considered.length - 1);
    boolean first = (considered[at] & (1L << hash)) == 0;
    considered[at] |= 1L << hash;
    return first;
  }

  /** Whether the segment should end, since its filter would soon be wrong too often. */
  public boolean full() {
    return bitsSet >= SegmentFilter.FULL_BITS;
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
    Arrays.fill(considered, 0);
    lastAnchored = 0;
    bitsSet = 0;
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
