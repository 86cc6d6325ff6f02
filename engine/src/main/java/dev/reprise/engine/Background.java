package dev.reprise.engine;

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

  private Background() {}

  /**
   * Offers the core to others if this thread's turn is over. Its next turn is half as long as it
   * then waited, so it keeps a third of a saturated core. Call it every few hundred microseconds.
   */
  @SuppressWarnings("ThreadPriorityCheck") // Only latency depends on it.
  public static void giveWay() {
    long[] turnEnds = TURN_ENDS.get();
    long before = System.nanoTime();
    if (before - turnEnds[0] >= 0) {
      Thread.yield();
      long now = System.nanoTime();
      turnEnds[0] = now + Math.max(SHORTEST_TURN_NANOS, (now - before) / 2);
    }
  }
}
