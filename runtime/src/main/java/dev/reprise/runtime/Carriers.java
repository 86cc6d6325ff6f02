package dev.reprise.runtime;

import dev.reprise.host.Background;
import dev.reprise.host.Threads;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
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
  private static final ThreadFactory THREADS = Threads.shared("reprise-task");
  private static final ReadyTasks READY = new ReadyTasks(CORES, System::nanoTime);
  private static final List<Carrier> ALL = new ArrayList<>();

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
      relieve();
      Executor inTurn = READY.newTask();
      Executor timed =
          turn ->
              inTurn.execute(() -> {
                long start = System.nanoTime();
                turn.run();
                carried.add(System.nanoTime() - start);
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
  static synchronized Map<Object, Long> turns() {
    return ALL.stream().collect(Collectors.toMap(carrier -> carrier, carrier -> carrier.turns));
  }

  /**
   * Nothing preempts a task, so each carrier that one has long held gets another in its place.
   *
   * @return how many are held
   */
  static synchronized int relieve() {
    long now = System.nanoTime();
    List<Carrier> free = ALL.stream().filter(carrier -> !carrier.held(now)).toList();
    int held = ALL.size() - free.size();
    for (int count = free.size(); count < CORES && ALL.size() < MOST; count++) {
      var carrier = new Carrier();
      THREADS.newThread(carrier).start();
      ALL.add(carrier);
    }
    for (Carrier spare : free.subList(Math.min(CORES, free.size()), free.size())) {
      spare.retired = true;
      ALL.remove(spare);
    }
    int core = 0;
    for (Carrier carrier : ALL) {
      if (!carrier.held(now)) {
        carrier.core = core++ % CORES;
      }
    }
    return held;
  }
}
