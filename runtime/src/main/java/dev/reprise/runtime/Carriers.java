package dev.reprise.runtime;

import dev.reprise.host.Background;
import dev.reprise.host.Threads;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;

/**
 * Runs tasks' virtual threads {@link ReadyTasks in turn}, on a platform thread for each core.
 *
 * <p>The JDK's scheduler serves a carrier's own queue first. Two tasks that keep waking each other
 * never let that empty, so a pipeline with a backlog could keep all others from running at all.
 */
final class Carriers {
  static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int MOST = CORES + 256;
  private static final long HELD_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final ThreadFactory THREADS = Threads.shared("reprise-task");
  private static final ReadyTasks READY = new ReadyTasks(CORES, System::nanoTime);
  private static final List<Carrier> ALL = new CopyOnWriteArrayList<>();
  private static final LongAdder CARRIED = new LongAdder();

  private static volatile int held;

  private static final class Carrier implements Runnable {
    /** Odd while it runs a task. */
    volatile long turns;

    volatile boolean retired;
    volatile int core;
    long seenTurns;
    long seenAt;

    @Override
    @SuppressWarnings("NonAtomicVolatileUpdate") // Only this thread writes it.
    public void run() {
      while (!retired) {
        try {
          Runnable next = READY.take(core);
          turns++;
          try {
            next.run();
          } finally {
            turns++;
          }
        } catch (InterruptedException _) {
          // A task's interrupt is passed to its carrier, and may outlast its turn.
        }
      }
    }

    boolean held(long now) {
      long current = turns;
      if (current != seenTurns) {
        seenTurns = current;
        seenAt = now;
      }
      return current % 2 == 1 && now - seenAt >= HELD_NANOS;
    }
  }

  static {
    Background.yieldTo(READY::inABurst);
    relieve();
    Threads.shared("reprise-relief").newThread(Carriers::keepRelieving).start();
  }

  private Carriers() {}

  /** Where {@code java.lang} is not opened, as it is on a node, they get the JDK's scheduler. */
  static Thread.Builder.OfVirtual virtual() {
    return virtual(new LongAdder());
  }

  /** The same, adding up the nanoseconds for which the thread has a carrier. */
  static Thread.Builder.OfVirtual virtual(LongAdder carried) {
    try {
      Constructor<?> builder = Thread.ofVirtual().getClass().getDeclaredConstructor(Executor.class);
      builder.setAccessible(true);
      Executor inTurn = READY.newTask();
      Executor timed =
          turn ->
              inTurn.execute(() -> {
                long start = System.nanoTime();
                turn.run();
                long nanos = System.nanoTime() - start;
                carried.add(nanos);
                CARRIED.add(nanos);
              });
      return (Thread.Builder.OfVirtual) builder.newInstance(timed);
    } catch (ReflectiveOperationException | InaccessibleObjectException _) {
      return Thread.ofVirtual();
    }
  }

  /** Whether tasks have long been queueing for the cores, so that hurrying one delays the rest. */
  static boolean saturated() {
    return READY.saturated();
  }

  /** How many times each carrier has begun or ended a turn, so an odd count while it has one. */
  static Map<Object, Long> turns() {
    return ALL.stream().collect(Collectors.toMap(carrier -> carrier, carrier -> carrier.turns));
  }

  /** For how long tasks have had carriers, in the turns that have ended. */
  static long carriedNanos() {
    return CARRIED.sum();
  }

  /** How many carriers have long been held by one task each. */
  static int held() {
    return held;
  }

  private static void keepRelieving() {
    while (true) {
      LockSupport.parkNanos(LOOK_NANOS);
      try {
        relieve();
      } catch (Throwable _) {
        // A lack of heap comes as many kinds of error. The next look tries again.
      }
    }
  }

  /**
   * Nothing preempts a task, so each carrier that one has long held gets another in its place.
   *
   * <p>This must neither take a shared lock nor load a class. A task that is loading a class keeps
   * its carrier, and may be waiting for a lock that is promised to a task with none.
   */
  @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // The list is copied on each write.
  private static void relieve() {
    long now = System.nanoTime();
    int free = 0;
    for (Carrier carrier : ALL) {
      if (carrier.held(now)) {
        continue;
      }
      if (free < CORES) {
        carrier.core = free++;
      } else {
        carrier.retired = true;
        ALL.remove(carrier);
      }
    }
    while (free < CORES && ALL.size() < MOST) {
      var carrier = new Carrier();
      carrier.core = free++;
      THREADS.newThread(carrier).start();
      ALL.add(carrier);
    }
    held = ALL.size() - free;
  }
}
