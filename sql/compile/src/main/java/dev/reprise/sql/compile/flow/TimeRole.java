package dev.reprise.sql.compile.flow;

import org.jspecify.annotations.Nullable;

/**
 * What a column says about its row's time.
 *
 * @param delayMillis how far the watermark may be past the column's time when a row that is not
 *     late arrives. An interval join holds rows back, for example, but does not hold the watermark
 *     back
 * @param exact whether the time is also the one that the engine has for the record
 * @param zoned whether a window's bounds are on the clocks of the script's zone, and not of UTC
 */
public record TimeRole(Kind kind, long delayMillis, boolean exact, boolean zoned) {
  /** A time that the watermark goes by. */
  public static final TimeRole EVENT_TIME = of(Kind.EVENT_TIME);

  /** It came from PROCTIME(). */
  public static final TimeRole PROCESSING_TIME = of(Kind.PROCESSING_TIME);

  /**
   * It came from PROCTIME(), and its row has since been held back. It still stands for the order in
   * which rows arrive, but is no longer the clock's time.
   */
  public static final TimeRole ARRIVAL = of(Kind.ARRIVAL);

  /** An event time that a session has held for any length of time. It only settles ties. */
  public static final TimeRole HELD_EVENT_TIME = of(Kind.HELD_EVENT_TIME);

  public static final TimeRole WINDOW_START = of(Kind.WINDOW_START);
  public static final TimeRole WINDOW_END = of(Kind.WINDOW_END);

  /** A window's time is its last millisecond, and is an event time too. */
  public enum Kind {
    EVENT_TIME,
    PROCESSING_TIME,
    ARRIVAL,
    HELD_EVENT_TIME,
    WINDOW_START,
    WINDOW_END,
    WINDOW_TIME
  }

  private static TimeRole of(Kind kind) {
    return new TimeRole(kind, 0, true, false);
  }

  /** Whether a column with this role can serve as the other, whatever their delays. */
  public boolean servesAs(TimeRole other) {
    return kind == other.kind
        || (kind == Kind.WINDOW_TIME && other.kind == Kind.EVENT_TIME)
        || (kind == Kind.PROCESSING_TIME && other.kind == Kind.ARRIVAL);
  }

  public boolean isOfWindow() {
    return kind == Kind.WINDOW_START || kind == Kind.WINDOW_END || kind == Kind.WINDOW_TIME;
  }

  public TimeRole behind(long newDelayMillis, boolean stillExact) {
    return new TimeRole(kind, newDelayMillis, stillExact, zoned);
  }

  /** The role of a union's column, which has this one in one input and that in the other. */
  public @Nullable TimeRole united(@Nullable TimeRole other, boolean sameWindows) {
    if (other == null) {
      return null;
    }
    boolean same = kind == other.kind && zoned == other.zoned && (sameWindows || !isOfWindow());
    if (!same && !(servesAs(EVENT_TIME) && other.servesAs(EVENT_TIME))) {
      return servesAs(ARRIVAL) && other.servesAs(ARRIVAL) ? ARRIVAL : null;
    }
    return (same ? this : EVENT_TIME)
        .behind(Math.max(delayMillis, other.delayMillis), exact && other.exact);
  }
}
