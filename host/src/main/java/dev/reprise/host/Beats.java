package dev.reprise.host;

/**
 * Moments at even steps of {@link System#nanoTime}. Threads that wait for one all wake together.
 */
public final class Beats {
  private Beats() {}

  /**
   * The nanoseconds from a time to the first beat after it, which are 0 if beats have no length.
   */
  public static long untilNext(long time, long beatNanos) {
    return beatNanos == 0 ? 0 : beatNanos - Math.floorMod(time, beatNanos);
  }
}
