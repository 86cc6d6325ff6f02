package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.state.Cell;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What a task notes about one segment of its log, so that one key can be fetched from it with few
 * reads: a filter, which spares a rare key the segments that it isn't in, and anchors, which spare
 * a busy key those that are long before the event that matters.
 *
 * <p>An <em>anchor</em> is a key's state before its first event in a segment. Every sixteenth
 * segment has them, for as many of its keys as fit; the busiest come first.
 *
 * <pre>
 * anchor = event's number, less the anchor's before: varint | wake: i64
 *          | value's length + 1, or 0 if it has none: varint | value
 * </pre>
 */
public final class SegmentNotes {
  public static final int ANCHOR_PERIOD = 16;

  private static final int MAX_VALUE_BYTES = 1 << 10;
  private static final int MAX_ANCHORS_BYTES = 64 << 10;
  private static final int CONSIDERED_BITS = 16;

  /** What a look-up may read in vain, on average, for each segment that lacks what it seeks. */
  private static final int BYTES_IN_VAIN = 6 << 10;

  private final SegmentFilter filter = new SegmentFilter();
  private final ByteWriter anchors = new ByteWriter();

  /** A bit for each key that has had its chance of an anchor; none if there are no anchors. */
  private final long[] considered;

  private final long salt;

  /** For each route, where the lines in its buffer end. */
  private final int[][] lineEnds;

  private final int[] lineCounts;
  private long[] lineHashes = new long[0];
  private int bitsSet;
  private long lineBytes;
  private long lastAnchored;

  /**
   * Starts a segment's notes.
   *
   * @param anchorSalt 0 for no anchors; otherwise it differs between segments, so that two keys
   *     don't always share a bit
   */
  public SegmentNotes(int routes, long anchorSalt) {

    this.considered = new long[anchorSalt == 0 ? 0 : (1 << CONSIDERED_BITS) / Long.SIZE];
    this.salt = (anchorSalt * 0x9E3779B97F4A7C15L) | 1;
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
      lineEnds[route] = Arrays.copyOf(lineEnds[route], 2 * lineCounts[route] + 64);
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
    lineBytes += start;
  }

  /** Whether the state before this event of a key should be anchored. Ask at every event. */
  public boolean wantsAnchor(long hash) {
    if (considered.length == 0 || anchors.size() >= MAX_ANCHORS_BYTES) {
      return false;
    }
    int bit = (int) ((hash * salt) >>> (Long.SIZE - CONSIDERED_BITS));
    boolean first = (considered[bit / Long.SIZE] & (1L << bit)) == 0;
    considered[bit / Long.SIZE] |= 1L << bit;
    return first;
  }

  /**
   * Whether the segment should end, since its filter would soon cost a look-up too much. A wrong
   * "maybe" has the segment or its lines read, so the filter of a short one may get fuller.
   */
  public boolean full(long logBytes) {
    return SegmentFilter.shareWrong(bitsSet) * (double) (logBytes + lineBytes) >= BYTES_IN_VAIN;
  }

  /** Keeps the state before an event, unless that would take much room. */
  public void anchor(long event, long wake, @Nullable ByteReader value) {
    int length = value == null ? -1 : value.remaining();
    if (length <= MAX_VALUE_BYTES) {
      anchors.writeVarint(event - lastAnchored);
      anchors.writeFixedLong(wake);
      anchors.writeVarint(length + 1L);
      if (value != null) {
        anchors.write(value.array(), value.position(), length);
      }
      lastAnchored = event;
    }
  }

  public LogEntry.Anchors anchors() {
    return new LogEntry.Anchors(Bytes.of(anchors));
  }

  public SegmentFilter filter() {
    return filter;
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
