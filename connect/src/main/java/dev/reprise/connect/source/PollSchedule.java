package dev.reprise.connect.source;

import dev.reprise.api.connect.Source.Status;
import dev.reprise.host.Beats;
import java.util.BitSet;

/**
 * When to look at an input that has been caught up with. A sweep reads each partition to its end
 * once. The pause between sweeps follows the traffic, so that a busy input is prompt and a quiet
 * one costs next to nothing. If its records may linger, it rests longer, and reads more at a time.
 */
public final class PollSchedule {
  private static final long SHORTEST_PAUSE_NANOS = 2_000_000;
  private static final long LONGEST_PAUSE_NANOS = 100_000_000;

  /**
   * One partition's backlog must not keep the others from being looked at again, nor they keep it
   * from its turn. So a sweep starts again after this long, or twice as long as they took.
   */
  private static final long LONGEST_SWEEP_NANOS = 10_000_000;

  private final BitSet done = new BitSet();
  private final RestTrial trial;
  private final long shortestPauseNanos;
  private long pauseNanos = SHORTEST_PAUSE_NANOS;
  private long startedAt;

  /** When the next sweep is due, once one has ended. */
  private long dueAt;

  private long endedAt;
  private long restedNanos;

  /** Whether a reader has stopped without knowing that it had all there is. */
  private boolean unsure;

  private long askedAt;

  /** How long the sweep's reads that finished a partition took. */
  private long finishingNanos;

  private boolean justFinished;
  private long lines;
  private boolean ended = true;
  private boolean started;

  public PollSchedule(long now) {
    this(now, 1);
  }

  /** With many sources for each core, each looks less often, so that together they cost no more. */
  public PollSchedule(long now, int sourcesACore) {
    this.shortestPauseNanos = SHORTEST_PAUSE_NANOS * Math.clamp(sourcesACore / 2, 1, 25);
    this.trial = new RestTrial(now);
    this.dueAt = now;
    this.endedAt = now;
  }

  /** Starts a sweep if one is due. Returns 0 during a sweep, or the nanoseconds until the next. */
  public long waitNanos(long now) {
    if (justFinished) {
      finishingNanos += now - askedAt;
      justFinished = false;
    }
    askedAt = now;
    long longest = Math.max(LONGEST_SWEEP_NANOS, 2 * finishingNanos);
    if (ended ? now - dueAt >= 0 : now - startedAt >= longest) {
      restedNanos = ended ? now - endedAt : restedNanos;
      done.clear();
      finishingNanos = 0;
      startedAt = now;
      ended = false;
      started = true;
    }
    return ended ? dueAt - now : 0;
  }

  /** Whether a sweep has started since the last call. */
  public boolean takeStart() {
    boolean was = started;
    started = false;
    return was;
  }

  /** Whether this sweep has read the partition to its end. */
  public boolean isDone(int partition) {
    return done.get(partition);
  }

  public void read(int partition, long count, Status status) {
    boolean toItsEnd = status != Status.MORE;
    unsure |= status == Status.WAITING;
    lines += count;
    done.set(partition, toItsEnd);
    justFinished |= toItsEnd;
  }

  /** Ends the sweep, and returns the nanoseconds to wait, which are at least 1. */
  public long end(long now, long lingerNanos) {
    long next = lines == 0 ? pauseNanos * 5 / 4 : pauseNanos / (lines + 1);
    pauseNanos = Math.clamp(next, shortestPauseNanos, LONGEST_PAUSE_NANOS);
    long rest = trial.allowsRest(lines, now, lingerNanos) || !unsure ? rest(now, lingerNanos) : 0;
    dueAt = now + Math.max(rest, startedAt + pauseNanos - now);
    endedAt = now;
    unsure = false;
    lines = 0;
    ended = true;
    return Math.max(1, dueAt - now);
  }

  /**
   * It lasts until the next beat, unless what gathered by then would take much over a linger to
   * catch up with. A task with little time to spare would otherwise seem to have a backlog.
   */
  private long rest(long now, long lingerNanos) {
    double spareShare = (restedNanos + 1.0) / (now - endedAt + 1.0);
    return Math.min(Beats.untilNext(now, lingerNanos), (long) (1.5 * lingerNanos * spareShare));
  }
}
