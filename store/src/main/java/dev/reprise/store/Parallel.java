package dev.reprise.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** Overlaps calls to a store, a bounded number at a time. It returns once all have ended. */
public final class Parallel {
  public interface Call<T, R> {
    R apply(T item) throws IOException;
  }

  public interface Action<T> {
    void apply(T item) throws IOException;
  }

  public interface Step {
    void run() throws IOException;
  }

  private static final int WIDTH = 32;

  private Parallel() {}

  public static void run(Executor executor, List<Step> steps) throws IOException {
    forEach(executor, steps, Step::run);
  }

  public static <T> void forEach(Executor executor, List<T> items, Action<T> action)
      throws IOException {
    map(
        executor,
        items,
        item -> {
          action.apply(item);
          return item;
        });
  }

  /** The results in the order of {@code items}. After a call throws, no more are begun. */
  public static <T, R> List<R> map(Executor executor, List<T> items, Call<T, R> call)
      throws IOException {
    var results = new AtomicReferenceArray<R>(items.size());
    var next = new AtomicInteger();
    Runnable lane =
        () -> {
          try {
            for (int i = next.getAndIncrement(); i < items.size(); i = next.getAndIncrement()) {
              results.set(i, call.apply(items.get(i)));
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          } finally {
            next.set(items.size());
          }
        };
    var lanes = new CompletableFuture<?>[Math.min(WIDTH, items.size())];
    for (int i = 0; i < lanes.length; i++) {
      lanes[i] = CompletableFuture.runAsync(Urgency.current().around(lane), executor);
    }
    try {
      CompletableFuture.allOf(lanes).join();
    } catch (CompletionException e) {
      if (e.getCause() instanceof UncheckedIOException failure) {
        throw failure.getCause();
      }
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
    List<R> inOrder = new ArrayList<>();
    for (int i = 0; i < items.size(); i++) {
      inOrder.add(results.get(i));
    }
    return inOrder;
  }
}
