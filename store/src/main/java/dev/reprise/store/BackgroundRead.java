package dev.reprise.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/** A read that runs on a virtual thread until its result is needed. */
public final class BackgroundRead<T> {
  public interface Read<T> {
    T read() throws IOException;
  }

  private final FutureTask<T> task;

  private BackgroundRead(Read<T> read) {
    this.task = new FutureTask<>(read::read);
    Thread.startVirtualThread(task);
  }

  public static <T> BackgroundRead<T> of(Read<T> read) {
    return new BackgroundRead<>(read);
  }

  /** Waits until the read has ended, however it ends, for when its result is no longer wanted. */
  public void await() {
    try {
      task.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException _) {
      // Whoever needed the result has had the failure from get.
    }
  }

  /** Waits for the result, or throws what the read threw. */
  public T get() throws IOException {
    try {
      return task.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading the store");
    } catch (ExecutionException e) {
      switch (e.getCause()) {
        case IOException failure -> throw failure;
        case RuntimeException failure -> throw failure;
        case Error failure -> throw failure;
        case null, default -> throw new IOException(e);
      }
    }
  }
}
