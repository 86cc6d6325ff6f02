package dev.reprise.runtime.exchange;

import dev.reprise.engine.graph.Logic;

/**
 * What a producer that has no input says in place of a watermark. Nobody should wait for it, but a
 * producer that holds a window or a timer still owes results, and consumers must not pass those.
 *
 * <pre>
 * {@link Batch#IDLE}       idle, and owes nothing
 * 5 * 2^60 + time  idle, and owes results only after that time
 * </pre>
 *
 * No watermark has these values, since times are within {@link Logic#MAX_TIME} of 0.
 */
public final class Idleness {
  /** Stands for a producer that is not idle, and is never sent as such. */
  public static final long AWAKE = Long.MIN_VALUE;

  private static final long BASE = 5 * Logic.MAX_TIME;

  private Idleness() {}

  /** What an idle producer says, if consumers may go up to this time and no further. */
  public static long upTo(long time) {
    return time >= Logic.MAX_TIME ? Batch.IDLE : time < -Logic.MAX_TIME ? AWAKE : BASE + time;
  }

  public static boolean is(long said) {
    return said == Batch.IDLE || (said >= BASE - Logic.MAX_TIME && said < BASE + Logic.MAX_TIME);
  }

  /** The inverse of {@link #upTo}. */
  public static long limit(long said) {
    return said == Batch.IDLE ? Long.MAX_VALUE : said - BASE;
  }
}
