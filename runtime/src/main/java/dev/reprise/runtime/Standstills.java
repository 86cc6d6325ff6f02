package dev.reprise.runtime;

import dev.reprise.store.manifest.RunningClock;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Keeps the {@link RunningClock} from counting the time in which any task of the attempt can't run:
 * it has yet to open, is between two nodes, or is blocked, as it is while the store withholds its
 * state. The tasks behind it get no input then, and those before it soon get no credit, so the
 * clock stands for them all.
 *
 * <p>Nodes tell each other how far the clock is behind, and keep the most. So standstills that
 * overlap count once, and the nodes' wall clocks need not agree.
 */
final class Standstills {
  /**
   * A shorter block is part of the work, or the clock would never move while keys are read from the
   * store. A longer one counts from its start.
   */
  private static final long LEAST_BLOCK_NANOS = 1_000_000_000;

  /** One task's standstill, or the time since it last moved on. Its own lock guards it. */
  final class Watch {
    private long since;
    private long stoppedThen;
    private long progress = -1;
    private boolean stands;

    private Watch(long now) {
      restart(now);
    }

    private void restart(long now) {
      since = now;
      stoppedThen = stoppedMillis();
    }

    /** Counts the time since the last look, for a task that runs on no node. */
    synchronized void absent(long now) {
      long millis = Math.max(0, now - since) / 1_000_000;
      raise(stoppedThen + millis);
      restart(since + millis * 1_000_000);
    }

    /** Takes a count that changes when the task moves on, and whether it waits within its work. */
    synchronized void present(long itsProgress, BooleanSupplier blocked, long now) {
      boolean stuck = itsProgress == progress && blocked.getAsBoolean();
      stands = stuck && (stands || now - since >= LEAST_BLOCK_NANOS);
      if (stands) {
        absent(now);
      } else if (!stuck) {
        restart(now);
      }
      progress = itsProgress;
    }
  }

  private final AtomicLong stoppedMillis;
  private final AtomicBoolean untold = new AtomicBoolean();

  Standstills(long stoppedMillis) {
    this.stoppedMillis = new AtomicLong(stoppedMillis);
  }

  Watch watch(long now) {
    return new Watch(now);
  }

  /** How far the clock is behind the wall clock, as far as this node knows. */
  long stoppedMillis() {
    return stoppedMillis.get();
  }

  private void raise(long millis) {
    if (stoppedMillis.getAndAccumulate(millis, Math::max) < millis) {
      untold.set(true);
    }
  }

  /** Takes another node's {@link #stoppedMillis}. */
  void hear(long millis) {
    stoppedMillis.accumulateAndGet(millis, Math::max);
  }

  /** Whether this node's tasks have raised it since the last call. */
  boolean takeNews() {
    return untold.getAndSet(false);
  }
}
