package dev.reprise.engine.graph;

import java.util.Arrays;

/**
 * The watermark of a keyed task whose input has ended. It also says which watermark was the last
 * before the end, since the timers that were due by then don't see the end. Being one number,
 * higher than any real watermark, it keeps that through every log, snapshot and slice.
 *
 * <pre>
 * 2^62 + last      the input has ended, and last is from -2^61 - 1 to 2^60
 * 2^61 - 2         it ended before there was a watermark
 * Long.MAX_VALUE   it has ended, and nothing is said of the last watermark
 * </pre>
 *
 * Only a task's input has the first two forms. What it emits at the end is the third.
 */
public final class EndOfInput {
  /**
   * The watermark of a lookup whose table has ended while its other input has none. It is no time,
   * and is never emitted.
   */
  public static final long OF_TABLE = Long.MIN_VALUE + 1;

  private static final long BASE = 4 * Logic.MAX_TIME;

  /** A watermark may be the longest lag and a millisecond behind the earliest time. */
  private static final long NONE = -2 * Logic.MAX_TIME - 2;

  private EndOfInput() {}

  /** The end, after a last watermark that may be {@link Long#MIN_VALUE}. */
  public static long after(long last) {
    return BASE + Math.clamp(last, NONE, Logic.MAX_TIME);
  }

  public static boolean is(long watermark) {
    return watermark > Logic.MAX_TIME;
  }

  /** The watermark as code sees it, with {@link Long#MAX_VALUE} for the end. */
  public static long plain(long watermark) {
    return saysLast(watermark) ? Long.MAX_VALUE : watermark;
  }

  /** A real watermark itself, or the last before an end, or {@link Long#MIN_VALUE}. */
  public static long last(long watermark) {
    if (!is(watermark)) {
      return watermark == OF_TABLE ? Long.MIN_VALUE : watermark;
    }
    return saysLast(watermark) && watermark - BASE > NONE ? watermark - BASE : Long.MIN_VALUE;
  }

  private static boolean saysLast(long watermark) {
    return watermark >= BASE + NONE && watermark <= BASE + Logic.MAX_TIME;
  }

  /**
   * Where the tasks of an operator start, given the watermarks of all its snapshots. In one of
   * release 0.3.0, some tasks may be at the end while others still hold it back.
   */
  public static long resumed(long... watermarks) {
    long last = Arrays.stream(watermarks).map(EndOfInput::last).max().orElse(Long.MIN_VALUE);
    boolean ended =
        watermarks.length > 0
            && Arrays.stream(watermarks).allMatch(it -> plain(it) == Long.MAX_VALUE);
    return ended ? after(last) : last;
  }
}
