package dev.reprise.runtime;

import dev.reprise.data.host.Threads;
import dev.reprise.engine.effects.Poll;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /** The heap and the cores are the process's, so there is one for all its workers. */
  static final Watchdog ONE = new Watchdog();

  private final Set<RunningTasks> running = ConcurrentHashMap.newKeySet();

  /** By id, since a thread holds on to its pipeline's classes. */
  private final Set<Long> doomed = ConcurrentHashMap.newKeySet();

  private final HeapGuard heap = new HeapGuard(running, this::stop);
  private volatile boolean paused;

  private Watchdog() {
    Poll.onPoll(this::check);
    Threads.shared("reprise-watchdog").newThread(this::run).start();
  }

  /** Watches the tasks until they have stopped, and returns why they may not start, or null. */
  @Nullable String admit(RunningTasks tasks) {
    running.add(tasks);
    var _ = tasks.stopped().thenRun(() -> running.remove(tasks));
    return heap.refusal(tasks.assignment.submission());
  }

  private void run() {
    while (true) {
      try {
        tick();
      } catch (OutOfMemoryError | InterruptedException _) {
        // The next tick takes up whatever is left to do.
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
    for (RunningTasks tasks : running) {
      int ticks = tasks.closed() ? ++tasks.ticksSinceClosed : 0;
      if (ticks > GRACE_TICKS && ticks <= STOPPING_TICKS) {
        stop(tasks);
      } else if (ticks == STOPPING_TICKS + 1) {
        LOG.warn(
            "A task of {} is still running, outside the pipeline's own code", tasks.pipeline());
      }
    }
    Poll.arm(!doomed.isEmpty());
    Carriers.relieve();
  }

  private void stop(RunningTasks tasks) {
    tasks.close();
    tasks.ticksSinceClosed = Math.max(tasks.ticksSinceClosed, GRACE_TICKS);
    tasks.runners().forEach(runner -> doomed.add(runner.threadId()));
  }

  private void check() {
    while (true) {
      if (doomed.contains(Thread.currentThread().threadId())) {
        throw new Stopped();
      } else if (!paused && !Poll.alarmed()) {
        return;
      }
      LockSupport.parkNanos(10_000_000);
    }
  }
}
