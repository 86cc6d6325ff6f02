package dev.reprise.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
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
  /** A reading covers this long, or a little more. */
  private static final long WINDOW_NANOS = MILLISECONDS.toNanos(1_500);

  /** So many looks must have been bad, so that one pause proves nothing. */
  private static final int SURE_LOOKS = 3;

  /** After a false alarm, it confirms nothing for this long. */
  private static final long REST_NANOS = MILLISECONDS.toNanos(750);

  /**
   * What the latest looks showed.
   *
   * @param got the share of the time asked for that it got
   * @param cores as {@link ProcessorShare#cores}
   * @param slowMillis for how long it has surely been {@link ProcessorShare#SLOW}, or 0
   */
  public record Reading(double got, String cores, long slowMillis) {}

  /** A time, and for how long the tasks had had carriers and the process had run by then. */
  record Totals(long nanos, long askedNanos, long usedNanos) {
    double askedSince(Totals then) {
      return Math.min(askedNanos - then.askedNanos, Carriers.CORES * (nanos - then.nanos));
    }

    double gotSince(Totals then) {
      return Math.clamp(
          (usedNanos - then.usedNanos) / askedSince(then), ProcessorShare.LEAST_SHARE, 1);
    }

    boolean isSlowSince(Totals then) {
      return askedSince(then) > ProcessorShare.LEAST_CORES * (nanos - then.nanos)
          && gotSince(then) < ProcessorShare.SLOW;
    }
  }

  interface Observed {
    Totals totals();

    /** The share of a core that a busy thread gets now. */
    double spin();
  }

  private final Observed process;
  private final String cores;
  private final Deque<Totals> window = new ArrayDeque<>();

  /** The starts of the bad looks that were confirmed, in the window or in the present spell. */
  private final Deque<Totals> confirmed = new ArrayDeque<>();

  private long restsUntil;

  /** {@code cores} is as {@link ProcessorShare#cores}. */
  public ProcessorWatch(String cores) {
    this(
        cores,
        new Observed() {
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

  ProcessorWatch(String cores, Observed process) {
    this.cores = cores;
    this.process = process;
    window.add(process.totals());
    restsUntil = window.getLast().nanos;
  }

  /** Null if the tasks have lately asked for nothing. It may block for a moment. */
  public synchronized @Nullable Reading look() {
    Totals now = process.totals();
    Totals before = window.getLast();
    window.add(now);
    Totals start = window.remove();
    while (now.nanos - window.getFirst().nanos >= WINDOW_NANOS) {
      start = window.remove();
    }
    window.addFirst(start);
    boolean slow = now.isSlowSince(start);
    if (!slow || confirmed.size() < SURE_LOOKS) {
      long from = start.nanos;
      confirmed.removeIf(look -> look.nanos - from < 0);
    }
    if (confirmed.size() < SURE_LOOKS && now.isSlowSince(before) && spinsSlowly(now.nanos)) {
      confirmed.add(before);
    }
    if (!slow || confirmed.size() < SURE_LOOKS) {
      return now.askedSince(start) > 0 ? new Reading(now.gotSince(start), cores, 0) : null;
    }
    // The window may have begun before the spell did.
    Totals onset = confirmed.getFirst();
    double got = now.gotSince(onset.nanos - start.nanos > 0 ? onset : start);
    return new Reading(got, cores, NANOSECONDS.toMillis(now.nanos - onset.nanos));
  }

  private boolean spinsSlowly(long now) {
    if (now - restsUntil < 0) {
      return false;
    }
    boolean slow = process.spin() < ProcessorShare.SLOW;
    restsUntil = slow ? restsUntil : now + REST_NANOS;
    return slow;
  }
}
