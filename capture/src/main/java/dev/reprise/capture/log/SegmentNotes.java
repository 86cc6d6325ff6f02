package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Plan;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a task notes about each segment of its log, so that one key can be fetched from it with few
 * reads: a filter, which spares a rare key the segments that it isn't in, and anchors, which spare
 * a busy key those that are long before the event that matters.
 *
 * <p>An <em>anchor</em> is a key's state before its first event in a segment. Some segments have
 * them, for as many as fit of the keys that the segment before had too; the busiest come first.
 *
 * <pre>
 * anchor = event's number, less the anchor's before: varint | wake: i64
 *          | value's length + 1, or 0 if it has none: varint | value
 * </pre>
 */
public final class SegmentNotes {

  private static final int MAX_VALUE_BYTES = 1 << 10;
  private static final int MAX_ANCHORS_BYTES = 24 << 10;
  private static final int CONSIDERED_BITS = 16;

  /** A busy key comes early in a segment, so later events are spared the question. */
  private static final int EVENTS_CONSIDERED = 6000;

  /** What a look-up may read in vain, on average, for each segment that lacks what it seeks. */
  private static final int BYTES_IN_VAIN = 4 << 10;

  /**
   * So many hashes gather before they enter the filter. Between two batches a filter drops out of
   * the caches, and bringing it back costs far more than the few hundred additions of one.
   */
  private static final int GATHERED = 2048;

  private static final int LINES_IN_A_BUFFER = 1024;

  private static final long[] NO_BITS = {};

  /** Where the lines in one route's buffer end. */
  private static final class LineEnds {
    int[] ends;
    int count;

    LineEnds(int room) {
      ends = new int[room];
    }
  }

  private final LineEnds[] lineEnds;
  private final ByteWriter anchors = new ByteWriter();
  private final int[] hashes = new int[GATHERED];
  private int gathered;

  private SegmentFilter filter = new SegmentFilter();
  private SegmentFilter previous = filter;

  /** A bit for each key that has had its chance of an anchor; none if no more are wanted. */
  private long[] considered = NO_BITS;

  private long salt;
  private int chances;
  private int bitsSet;
  private long lineBytes;
  private long lastAnchored;

  public SegmentNotes(List<Plan.Route> routes) {
    var none = new LineEnds(0);
    // A list that had to grow would have its operator's loop compiled again.
    lineEnds =
        routes.stream()
            .map(route -> route.consumer() == null ? new LineEnds(LINES_IN_A_BUFFER) : none)
            .toArray(LineEnds[]::new);
  }

  /**
   * Starts a segment.
   *
   * @param anchorSalt 0 for no anchors; otherwise it differs between segments, so that two keys
   *     don't always share a bit
   */
  public void begin(long anchorSalt) {
    considered = anchorSalt == 0 ? NO_BITS : new long[(1 << CONSIDERED_BITS) / Long.SIZE];
    salt = (anchorSalt * 0x9E3779B97F4A7C15L) | 1;
    chances = EVENTS_CONSIDERED;
    anchors.clear();
    lastAnchored = 0;
  }

  /** Notes events' keys. The top bits of their hashes choose the task, so they are left out. */
  void sawKeys(long[] keyHashes, int count) {
    for (int from = 0; from < count; ) {
      int[] into = hashes;
      int at = gathered;
      int some = Math.min(count - from, GATHERED - at);
      for (int i = 0; i < some; i++) {
        into[at + i] = (int) keyHashes[from + i];
      }
      from += some;
      gathered(some);
    }
  }

  /** Notes the low half of a key's hash. */
  void saw(int hash) {
    hashes[gathered] = hash;
    gathered(1);
  }

  /** Notes that a line now ends a sink's buffer. Hashed at once, it would wait for its stores. */
  void endOfLine(int route, int end) {
    LineEnds lines = lineEnds[route];
    int count = lines.count;
    if (count == lines.ends.length) {
      lines.ends = Arrays.copyOf(lines.ends, 2 * count + 64);
    }
    lines.ends[count] = end;
    lines.count = count + 1;
  }

  /** Notes the lines in a sink's buffer, which is about to be emptied. */
  void sawLines(int route, byte[] buffer) {
    LineEnds lines = lineEnds[route];
    if (lines.count > 0) {
      lineBytes += lines.ends[lines.count - 1];
      SegmentFilter.hashLines(buffer, lines.ends, lines.count);
      for (int from = 0; from < lines.count; ) {
        int some = Math.min(lines.count - from, GATHERED - gathered);
        System.arraycopy(lines.ends, from, hashes, gathered, some);
        from += some;
        gathered(some);
      }
      lines.count = 0;
    }
  }

  private void gathered(int more) {
    gathered += more;
    if (gathered == GATHERED) {
      bitsSet = filter.add(hashes, gathered);
      gathered = 0;
    }
  }

  /** Whether the segment has anchors, and room for more. */
  boolean anchoring() {
    return considered.length > 0;
  }

  /**
   * Whether the state before this event of a key should be anchored. Ask while {@link #anchoring}.
   */
  boolean wantsAnchor(long hash) {

    considered = --chances > 0 ? considered : NO_BITS;
    if (chances <= 0 || !previous.mayHave((int) hash)) {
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
  void anchor(long event, long wake, @Nullable ByteReader value) {
    int length = value == null ? -1 : value.remaining();
    if (length <= MAX_VALUE_BYTES) {
      anchors.writeVarint(event - lastAnchored);
      anchors.writeFixedLong(wake);
      anchors.writeVarint(length + 1L);
      if (value != null) {
        anchors.write(value.array(), value.position(), length);
      }
      lastAnchored = event;
      considered = anchors.size() < MAX_ANCHORS_BYTES ? considered : NO_BITS;
    }
  }

  public LogEntry.Anchors anchors() {
    return new LogEntry.Anchors(Bytes.of(anchors));
  }

  /** Takes the filter of the segment that has ended. */
  public SegmentFilter takeFilter() {
    previous = filter;
    previous.add(hashes, gathered);
    filter = new SegmentFilter();
    gathered = 0;
    bitsSet = 0;
    lineBytes = 0;
    return previous;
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
