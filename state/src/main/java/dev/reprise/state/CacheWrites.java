package dev.reprise.state;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.reprise.host.Threads;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes new runs to the disk cache, which nothing needs. Their makers wait only while the disk
 * keeps up, and it is given no more while it is behind.
 */
final class CacheWrites {
  private static final long PATIENCE_SECONDS = 1;

  private final ExecutorService threads =
      Executors.newCachedThreadPool(Threads.shared("state-cache"));
  private final AtomicInteger overdue = new AtomicInteger();

  boolean isBehind() {
    return overdue.get() > 0;
  }

  /** Returns once the write has ended or is overdue. The result completes when it has ended. */
  CompletableFuture<?> run(Runnable write) {
    CompletableFuture<Boolean> ended =
        CompletableFuture.runAsync(write, threads).handle((_, _) -> true);
    if (ended.copy().completeOnTimeout(false, PATIENCE_SECONDS, SECONDS).join()) {
      return ended;
    }
    overdue.incrementAndGet();
    return ended.thenRun(overdue::decrementAndGet);
  }
}
