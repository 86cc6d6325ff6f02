package dev.reprise.runtime;

import dev.reprise.effects.Poll;
import dev.reprise.host.Threads;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one pipeline's code from taking the node from the others.
 *
 * <p>A task that never returns has its {@link Carriers carrier} replaced, and is thrown out of its
 * code once its attempt has ended. The {@link HeapGuard} runs on this thread too.
 */
final class Watchdog {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final long TICK_MILLIS = 250;

  /** Polls slow every pipeline, so a task that reaches none in this time is left to run. */
  private static final int STOPPING_TICKS = 12;

  private static final int GRACE_TICKS = 4;

  /**
   * Once so many carriers are held, as by a lookup that loops, code must take turns at its polls.
   */
  private static final int CROWD = Carriers.CORES + 16;

  private static final int CROWDED_TICKS = 40;
  private static final int POLLS_A_TURN = 10_000;

  /** The heap and the cores are the process's, so there is one for all its workers. */
  static final Watchdog ONE = new Watchdog();

  private final Set<RunningTasks> running = ConcurrentHashMap.newKeySet();

  /** By id, since a thread holds on to its pipeline's classes. */
  private final Set<Long> doomed = ConcurrentHashMap.newKeySet();

  final HeapGuard heap = new HeapGuard(running, this::stop, Thrashing.Clock.REAL);
  private volatile boolean paused;
  private volatile int crowdedTicks;

  private Watchdog() {
    Poll.onPoll(this::check);
    Threads.shared("reprise-watchdog").newThread(() -> repeat(this::tick)).start();
  }

  /** Watches the tasks until they have stopped, and returns why they may not start, or null. */
  @Nullable String admit(RunningTasks tasks) {
    running.add(tasks);
    var _ = tasks.stopped().thenRun(() -> running.remove(tasks));
    return heap.refusal(tasks.assignment.submission());
  }

  interface Tick {
    void run() throws InterruptedException;
  }

  static void repeat(Tick tick) {
    while (true) {
      try {
        tick.run();
      } catch (Throwable _) {
        // A lack of heap comes as many kinds of error. The next tick takes up what is left to do.
      }
    }
  }

  private void tick() throws InterruptedException {
    if (heap.runsOutWithin(TICK_MILLIS)) {
      paused = true;
      try {
        Poll.alarm(null);
        Poll.arm(true);
        heap.makeRoom();
      } finally {
        paused = false;
      }
    }
    doomed.clear();
    CoreClock.wind();
    for (RunningTasks tasks : running) {
      tasks.checkForSwamping(System.nanoTime());
      tasks.checkForStandstills(System.nanoTime());
      int ticks = tasks.closed() ? ++tasks.ticksSinceClosed : 0;
      if (ticks > GRACE_TICKS && ticks <= STOPPING_TICKS) {
        stop(tasks);
      } else if (ticks == STOPPING_TICKS + 1) {
        LOG.warn(
            "A task of {} is still running, outside the pipeline's own code", tasks.pipeline());
      }
    }
    crowdedTicks = Carriers.held() >= CROWD ? CROWDED_TICKS : Math.max(0, crowdedTicks - 1);
    Poll.arm(!doomed.isEmpty() || crowdedTicks > 0);
  }

  private void stop(RunningTasks tasks) {
    tasks.close();
    tasks.ticksSinceClosed = Math.max(tasks.ticksSinceClosed, GRACE_TICKS);
    tasks.runners().forEach(runner -> doomed.add(runner.threadId()));
  }

  @SuppressWarnings("ThreadPriorityCheck") // Virtual threads are never preempted.
  private void check() {
    while (true) {
      if (doomed.contains(Thread.currentThread().threadId())) {
        throw new Stopped();
      } else if (!paused && !Poll.alarmed()) {
        if (crowdedTicks > 0 && ThreadLocalRandom.current().nextInt(POLLS_A_TURN) == 0) {
          Thread.yield();
        }
        return;
      }
      LockSupport.parkNanos(10_000_000);
    }
  }
}
