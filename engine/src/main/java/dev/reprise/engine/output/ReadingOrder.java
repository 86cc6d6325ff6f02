package dev.reprise.engine.output;

/**
 * Gives each record that a task writes a <em>reading position</em>, which says when the source
 * record that led to it was read. It decides between tasks that write one key of an output. No
 * operator sees it, and no log has it.
 *
 * <p>A source's positions rise with each record that it writes, and follow its node's clock so that
 * those of different sources compare. A keyed task passes on the position of the record that it is
 * handling, and for a timer the highest that it has had. An event's later records come slightly
 * after its first.
 */
public final class ReadingOrder {
  /** Stands for the {@linkplain Outbox#timer timer's time} of a row that has none. */
  public static final long NO_TIMER = Long.MIN_VALUE;

  /** The bits below the clock's. They hold 32 million of a source's records a second. */
  private static final int COUNT_BITS = 21;

  /** The lowest bits, which tell apart the results of one of a source's records. */
  private static final long RESULTS = 63;

  private static final long[] NONE = {};

  private long highest;
  private boolean reading;
  private long[] given = NONE;
  private int first;
  private long lastEvent = -1;
  private long last;

  public long highest() {
    return highest;
  }

  /** Goes on from the {@link #highest} that the task had on another node. */
  public void raiseTo(long position) {
    highest = Math.max(highest, position);
  }

  /** Begins a cause whose events are a source's records. */
  public void beginLines(long clockMillis) {
    highest = Math.max(highest, clockMillis << COUNT_BITS);
    reading = true;
  }

  /** Begins a cause whose events are a batch's records, from that index on. */
  public void beginRecords(long[] positions, int from) {
    given = positions;
    first = from;
    lastEvent = -1;
  }

  /** The position of the next record, which the event with this index in its cause is writing. */
  public long next(long event) {
    if (reading) {
      highest += RESULTS + 1;
      return highest;
    } else if (event == lastEvent) {
      last = Math.min(last + 1, last | RESULTS);
    } else {
      last = event >= 0 && first + event < given.length ? given[(int) (first + event)] : highest;
      lastEvent = event;
    }
    return last;
  }

  /** Ends a cause that had so many events. */
  public void end(long events) {
    for (int i = first; i < Math.min(first + events, given.length); i++) {
      highest = Math.max(highest, given[i]);
    }
    reading = false;
    given = NONE;
    lastEvent = -1;
  }
}
