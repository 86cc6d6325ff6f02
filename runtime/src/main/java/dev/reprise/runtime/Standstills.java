package dev.reprise.runtime;

import dev.reprise.store.manifest.RunningClock;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Keeps the {@link RunningClock} from counting the time in which any task of the attempt can't run:
 * it has yet to open, is between two nodes, or is blocked, as it is while the store withholds its
 * state. The tasks behind it get no input then, and those before it soon get no credit, so the
 * clock stands for them all.
 *
 * <p>At each of the watchdog's looks, nodes tell each other how far the clock is behind, and keep
 * the most. So standstills that overlap count once, and the nodes' wall clocks need not agree. A
 * node that is frozen or cut off can't speak, so its silence counts as a block.
 */
final class Standstills {
  /**
   * A shorter block is part of the work, or the clock would never move while keys are read from the
   * store. A longer one counts from its start.
   */
  private static final long LEAST_BLOCK_NANOS = 1_000_000_000;

  /**
   * One task's or node's standstill, or the time since it last moved on. Its own lock guards it.
   */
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

  /** By seat, how often each node has spoken. */
  private final Map<Integer, Long> heard = new ConcurrentHashMap<>();

  /** By seat. Only the watchdog uses it. */
  private final Map<Integer, Watch> others = new HashMap<>();

  /** This node's own, which moves on at each of the watchdog's looks. */
  private final Watch own;

  private volatile long lastLook;

  Standstills(long stoppedMillis, long now) {
    this.stoppedMillis = new AtomicLong(stoppedMillis);
    own = new Watch(now);
    lastLook = now;
    own.present(now, () -> true, now);
  }

  Watch watch(long now) {
    return new Watch(now);
  }

  /** How far the clock is behind the wall clock, as far as this node knows. */
  long stoppedMillis() {
    return stoppedMillis.get();
  }

  /** Likewise, for a task that may be the first thread to run after the node was frozen. */
  long stoppedMillis(long now) {
    if (now - lastLook >= LEAST_BLOCK_NANOS) {
      synchronized (own) {
        own.present(lastLook, () -> true, now);
      }
    }
    return stoppedMillis();
  }

  /** Counts the time for which this node was frozen, or any in these seats has been silent. */
  void lookAtNodes(Set<Integer> seats, long now) {
    synchronized (own) {
      own.present(lastLook, () -> true, now);
      lastLook = now;
      own.present(now, () -> true, now);
    }
    others.keySet().retainAll(seats);
    for (int seat : seats) {
      others
          .computeIfAbsent(seat, _ -> new Watch(now))
          .present(heard.getOrDefault(seat, 0L), () -> true, now);
    }
  }

  private void raise(long millis) {
    stoppedMillis.accumulateAndGet(millis, Math::max);
  }

  /** Takes the {@link #stoppedMillis} of the node in a seat. */
  void hear(int seat, long millis) {
    raise(millis);
    heard.merge(seat, 1L, Long::sum);
  }
}
