package dev.reprise.host;

import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * Runs the virtual threads that wait for the JDK's scheduler while all its carriers are held.
 *
 * <p>A virtual thread keeps its carrier while it loads a class. It may then wait for a lock that is
 * promised to one with no carrier, and the JDK adds none.
 */
public final class SpareCarriers {
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private final ThreadFactory threads = Threads.shared("reprise-spare");
  private final ForkJoinPool scheduler;

  /** It takes on the scheduler's work, and ends once none is queued. */
  private final Runnable spare;

  private long seenTurns = -1;
  private long lastAdded;

  private SpareCarriers(ForkJoinPool scheduler) {
    this.scheduler = scheduler;
    spare = () -> scheduler.awaitQuiescence(0, TimeUnit.NANOSECONDS);
  }

  /** From now on, for the whole process. It needs {@code java.lang} opened, as the command has. */
  public static void provide() {
    if (STARTED.getAndSet(true)) {
      return;
    }
    try {
      Field field = Class.forName("java.lang.VirtualThread").getDeclaredField("DEFAULT_SCHEDULER");
      field.setAccessible(true);
      if (field.get(null) instanceof ForkJoinPool scheduler) {
        var spares = new SpareCarriers(scheduler);
        spares.add(1); // So that its classes are loaded before they are needed.
        spares.look();
        Threads.shared("reprise-spares").newThread(spares::keepLooking).start();
      }
    } catch (ReflectiveOperationException | InaccessibleObjectException _) {
      // The scheduler is out of reach.
    }
  }

  private void keepLooking() {
    while (true) {
      LockSupport.parkNanos(LOOK_NANOS);
      try {
        look();
      } catch (Throwable _) {
        // A lack of heap or threads comes as many kinds of error. The next look tries again.
      }
    }
  }

  /**
   * The thread that can end the wait may be queued behind thousands that will each hold a spare, so
   * they double. This must neither take a shared lock nor load a class.
   */
  private void look() {
    long turns = scheduler.getStealCount();
    long queued = scheduler.getQueuedTaskCount() + scheduler.getQueuedSubmissionCount();
    lastAdded = turns == seenTurns ? Math.min(queued, 2 * lastAdded + 1) : 0;
    seenTurns = turns;
    add(lastAdded);
  }

  private void add(long count) {
    for (long i = 0; i < count; i++) {
      threads.newThread(spare).start();
    }
  }
}
