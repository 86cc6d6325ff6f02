package dev.reprise.runtime;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import org.jspecify.annotations.Nullable;

/**
 * Follows how much processor time this process gets while its tasks ask for some. Unlike {@link
 * ProcessorShare#measure}, a look costs next to nothing while all is well, so it can be taken at
 * every tick.
 *
 * <p>Code that blocks on its carrier also uses little of the time that it has one. So a bad look
 * counts only if a thread that never blocks fares no better.
 */
public final class ProcessorWatch {
  /** So many bad looks in a row are each confirmed. */
  public static final int SURE_LOOKS = 3;

  /** After a false alarm, it confirms nothing for this long. */
  private static final long REST_NANOS = SECONDS.toNanos(5);

  /**
   * What the latest looks showed.
   *
   * @param got the share of the time asked for that it got, in the bad looks or else in the last
   * @param cores as {@link ProcessorShare#cores}
   * @param badLooks how many in a row have found it {@link ProcessorShare#SLOW}
   * @param badMillis how long those lasted
   */
  public record Reading(double got, String cores, int badLooks, long badMillis) {}

  /** The time of day, and for how long the tasks have had carriers and the process has run. */
  record Totals(long nanos, long askedNanos, long usedNanos) {}

  interface Process {
    Totals totals();

    /** The share of a core that a busy thread gets now. */
    double spin();
  }

  private final Process process;
  private final String cores;
  private Totals last;

  /** From just before the first of the bad looks. */
  private Totals lastGood;

  private int badLooks;
  private long restsUntil;

  /** {@code cores} is as {@link ProcessorShare#cores}. */
  public ProcessorWatch(String cores) {
    this(
        cores,
        new Process() {
          @Override
          public Totals totals() {
            return new Totals(
                System.nanoTime(), Carriers.carriedNanos(), ProcessorShare.usedNanos());
          }

          @Override
          public double spin() {
            return ProcessorShare.spin();
          }
        });
  }

  ProcessorWatch(String cores, Process process) {
    this.cores = cores;
    this.process = process;
    last = lastGood = process.totals();
    restsUntil = last.nanos;
  }

  /** Null if the tasks have asked for nothing since the last look. It may block for a moment. */
  public synchronized @Nullable Reading look() {
    Totals before = last;
    last = process.totals();
    double asked = asked(before);
    if (asked >= ProcessorShare.LEAST_CORES * (last.nanos - before.nanos)
        && got(before) < ProcessorShare.SLOW
        && (badLooks >= SURE_LOOKS || isConfirmed())) {
      long millis = NANOSECONDS.toMillis(last.nanos - lastGood.nanos);
      return new Reading(got(lastGood), cores, ++badLooks, millis);
    }
    badLooks = 0;
    lastGood = last;
    return asked > 0 ? new Reading(got(before), cores, 0, 0) : null;
  }

  private boolean isConfirmed() {
    if (last.nanos - restsUntil < 0) {
      return false;
    }
    boolean slow = process.spin() < ProcessorShare.SLOW;
    restsUntil = slow ? restsUntil : last.nanos + REST_NANOS;
    return slow;
  }

  private double asked(Totals since) {
    return Math.min(
        last.askedNanos - since.askedNanos, Carriers.CORES * (last.nanos - since.nanos));
  }

  private double got(Totals since) {
    return Math.clamp(
        (last.usedNanos - since.usedNanos) / asked(since), ProcessorShare.LEAST_SHARE, 1);
  }
}
