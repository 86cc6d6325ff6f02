package dev.reprise.protocol;

/**
 * How long a node is left out of work, for having failed or for being sick. That doubles with each
 * offence, until the node has gone without one for the longest ban.
 */
public record Ban(long until, int offences) {
  public static final Ban NONE = new Ban(0, 0);

  private static final long LONGEST_MILLIS = 600_000;

  /**
   * How long to do without one slow node of so many. A trial that fails holds them all up for about
   * as long as a silence does, so it is due once the node's absence has cost as much.
   */
  public static long untilTrialMillis(int nodes) {
    return nodes * Context.SILENCE_MILLIS;
  }

  public boolean holds(long now) {
    return now < until;
  }

  boolean isForgiven(long now) {
    return now > until + LONGEST_MILLIS;
  }

  /** The ban for another offence. */
  public Ban next(long firstMillis, long now) {
    int earlier = isForgiven(now) ? 0 : offences;
    return new Ban(now + Context.backOff(firstMillis, earlier, LONGEST_MILLIS), earlier + 1);
  }

  /** The same, with its end moved. */
  public Ban endingAt(long time) {
    return new Ban(time, offences);
  }
}
