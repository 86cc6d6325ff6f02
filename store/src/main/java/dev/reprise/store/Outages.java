package dev.reprise.store;

import dev.reprise.host.Interrupts;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.function.Predicate;

/** Lets a task's read wait for a store, which costs less than restarting the task. */
public final class Outages {
  public interface Call<T> {
    T call() throws IOException;
  }

  /** How long a read waits before it fails its task. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  private Outages() {}

  /** Repeats a call, with growing pauses, while it fails in a way that {@code mayPass}. */
  public static <T> T waitOut(Call<T> call, Predicate<IOException> mayPass) throws IOException {
    long waitedMillis = 0;
    while (true) {
      try {
        return call.call();
      } catch (IOException e) {
        if (waitedMillis > PATIENCE.toMillis() || !mayPass.test(e)) {
          throw e;
        }
        long pause = Math.clamp(waitedMillis, 5, 1000);
        waitedMillis += pause;
        sleep(pause);
      }
    }
  }

  private static void sleep(long millis) throws InterruptedIOException {
    try {
      Interrupts.outlastPause(() -> Thread.sleep(millis));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the store");
    }
  }
}
