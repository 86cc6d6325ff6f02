package dev.reprise.engine.run;

import dev.reprise.engine.Threads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * One task's place on a platform thread for each core. With {@code -Dreprise.loops=own}, a task
 * stays on one loop; with {@code shared}, all loops take from one queue. A turn that blocks holds
 * up its whole loop.
 */
final class CoreLoop {
  static final long ENDED = -1;

  private static final String MODE = System.getProperty("reprise.loops", "");
  static final boolean ENABLED = !MODE.isEmpty();

  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final List<ScheduledExecutorService> LOOPS =
      MODE.equals("shared")
          ? List.of(loops(CORES))
          : Stream.generate(() -> loops(1)).limit(CORES).toList();

  final CompletableFuture<Void> ended = new CompletableFuture<>();

  private final ScheduledExecutorService loop;
  private final LongSupplier turn;

  /** Not 0 while a turn is queued or running, and before the start. */
  private final AtomicInteger wakes = new AtomicInteger(1);

  private long alarmAt = System.nanoTime();

  /** A turn returns 0 if there is more to do, {@link #ENDED}, or the nanoseconds to sleep. */
  CoreLoop(int taskIndex, LongSupplier turn) {
    this.loop = LOOPS.get(taskIndex % LOOPS.size());
    this.turn = turn;
  }

  private static ScheduledExecutorService loops(int count) {
    return Executors.newScheduledThreadPool(count, Threads.shared("loop"));
  }

  void start() {
    loop.execute(this::run);
  }

  void wake() {
    if (wakes.getAndIncrement() == 0) {
      loop.execute(this::run);
    }
  }

  private void run() {
    wakes.set(1);
    long sleep = turn.getAsLong();
    if (sleep == ENDED) {
      ended.complete(null);
      return;
    }
    long now = System.nanoTime();
    if (sleep > 0 && sleep < Long.MAX_VALUE && (alarmAt - now <= 0 || alarmAt - now > sleep)) {
      alarmAt = now + sleep;
      var _ = loop.schedule(this::wake, sleep, TimeUnit.NANOSECONDS);
    }
    if (sleep == 0 || !wakes.compareAndSet(1, 0)) {
      loop.execute(this::run);
    }
  }
}
