package dev.reprise.host;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Lets long computations that no record waits for, such as writing a snapshot, give their core to
 * tasks. Left to the kernel, each would take half of it, milliseconds at a time.
 *
 * <p>A lower thread priority would not do: on Linux, every thread that such a thread happens to
 * start inherits it, tasks' carriers included, and only root can raise it again.
 */
public final class Background {
  private static final long SHORTEST_TURN_NANOS = 200_000;

  private static final ThreadLocal<long[]> TURN_ENDS =
      ThreadLocal.withInitial(() -> new long[] {System.nanoTime()});

  private static final int WAITS_A_TURN = 4;
  private static final long LONGEST_WAIT_NANOS = 20_000_000;
  private static volatile BooleanSupplier tasksWaiting = () -> false;

  /** The threads that are computing what a commit waits for. */
  private static final Set<Thread> AWAITED = ConcurrentHashMap.newKeySet();

  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final long BACKLOG_ECHO_NANOS = 100_000_000;
  private static volatile long backlogAt = System.nanoTime() - BACKLOG_ECHO_NANOS;

  private static volatile long catchingUpAt = backlogAt;

  /** A stretch of work on one thread. */
  public interface Stretch extends AutoCloseable {
    @Override
    void close();
  }

  private Background() {}

  /**
   * Marks what this thread does next as work that a commit waits for. That goes before other
   * background work, and before a backlog, whose records are late whatever runs first.
   */
  public static Stretch awaited() {
    Thread thread = Thread.currentThread();
    AWAITED.add(thread);
    return () -> AWAITED.remove(thread);
  }

  /** Whether the {@code rank}th reader of a backlog, from 0, should leave its core to such work. */
  public static boolean backlogMustWait(int rank, long now) {
    int taken = AWAITED.size();
    if (taken > 0) {
      backlogAt = now;
    }
    return taken > 0 && rank >= CORES - taken;
  }

  /**
   * Says that a source is working off a backlog that should be brief, which merges can wait for.
   */
  public static void catchingUp(long now) {
    if (now - catchingUpAt > SHORTEST_TURN_NANOS) {
      catchingUpAt = now;
    }
  }

  private static boolean mustStayAway(boolean awaited) {
    return tasksWaiting.getAsBoolean()
        || (!awaited
            && (!AWAITED.isEmpty() || System.nanoTime() - catchingUpAt < BACKLOG_ECHO_NANOS));
  }

  /** Says how to tell that a burst of tasks is queueing for the cores. */
  public static void yieldTo(BooleanSupplier waiting) {
    tasksWaiting = waiting;
  }

  /**
   * Offers the core to others if this thread's turn is over. While tasks are in a burst, it stays
   * away for four times as long as it ran, so it keeps a fifth of a core at least. Call it every
   * few hundred microseconds.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  public static void giveWay() {
    long[] turnEnds = TURN_ENDS.get();
    long before = System.nanoTime();
    if (before - turnEnds[0] >= 0) {
      boolean awaited = AWAITED.contains(Thread.currentThread());
      if (awaited && before - backlogAt < BACKLOG_ECHO_NANOS) {
        turnEnds[0] = before;
        return;
      }
      Thread.yield();
      long turn = before - turnEnds[0] + SHORTEST_TURN_NANOS;
      long until = before + Math.min(LONGEST_WAIT_NANOS, WAITS_A_TURN * turn);
      while (mustStayAway(awaited) && System.nanoTime() - until < 0) {
        LockSupport.parkNanos(WAITS_A_TURN * SHORTEST_TURN_NANOS);
      }
      long now = System.nanoTime();
      turnEnds[0] = now + Math.max(SHORTEST_TURN_NANOS, (now - until) / WAITS_A_TURN);
    }
  }
}
