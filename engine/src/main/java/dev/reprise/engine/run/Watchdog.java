package dev.reprise.engine.run;

import dev.reprise.engine.Threads;
import dev.reprise.engine.effects.Poll;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one pipeline's code from taking the node from the others.
 *
 * <p>A task that never returns has its {@link Carriers carrier} replaced, and is thrown out of its
 * code once its attempt has ended. The {@link HeapGuard} runs on this thread too.
 */
final class Watchdog implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Watchdog.class);
  private static final long TICK_MILLIS = 250;

  /** Polls slow every pipeline, so a task that reaches none in this time is left to run. */
  private static final int STOPPING_TICKS = 12;

  private static final int GRACE_TICKS = 4;

  private final Set<RunningTasks> running;

  /** By id, since a thread holds on to its pipeline's classes. */
  private final Set<Long> doomed = ConcurrentHashMap.newKeySet();

  private final Runnable check = this::check;
  private final HeapGuard heap;
  private final Thread thread = Threads.shared("reprise-watchdog").newThread(this::run);
  private volatile boolean paused;

  Watchdog(Set<RunningTasks> running) {
    this.running = running;
    heap = new HeapGuard(running, this::stop);
    // The first use loads classes, which can't be left until the heap is full.
    Poll.set(check, false);
    thread.start();
  }

  HeapGuard heap() {
    return heap;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    try {
      while (true) {
        try {
          tick();
        } catch (OutOfMemoryError _) {
          // The next tick finds the ballast gone.
        }
      }
    } catch (InterruptedException _) {
      Poll.set(check, false);
    }
  }

  private void tick() throws InterruptedException {
    if (heap.runsOutWithin(TICK_MILLIS)) {
      paused = true;
      try {
        Poll.set(check, true);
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
    Poll.set(check, !doomed.isEmpty());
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
      } else if (!paused) {
        return;
      }
      LockSupport.parkNanos(10_000_000);
    }
  }
}
