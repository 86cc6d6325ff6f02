package dev.reprise.cluster.node;

import dev.reprise.host.Threads;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The one thread that the control plane runs on. It is a platform thread, so that busy tasks can't
 * delay a heartbeat. An exception may have left the control plane's state half changed, so it ends
 * the thread, and the rest of the cluster carries on from the store.
 */
final class ControlThread implements Executor {
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1, Threads.shared("reprise-control"), new ThreadPoolExecutor.DiscardPolicy());
  private final Consumer<Throwable> onCrash;

  ControlThread(Consumer<Throwable> onCrash) {
    this.onCrash = onCrash;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  void schedule(long delayMillis, Runnable action) {
    var _ = executor.schedule(() -> run(action), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code last} after what is already due, and then nothing more. */
  void finishWith(Runnable last) {
    execute(() -> {
      last.run();
      executor.shutdownNow();
    });
  }

  /** Waits for {@link #finishWith} or a crash. */
  void awaitEnd(Duration limit) {
    try {
      if (!executor.awaitTermination(limit.toMillis(), TimeUnit.MILLISECONDS)) {
        executor.shutdownNow();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run(Runnable action) {
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      if (e instanceof OutOfMemoryError) {
        Threads.outOfMemory();
      }
      executor.shutdownNow();
      onCrash.accept(e);
    }
  }
}
