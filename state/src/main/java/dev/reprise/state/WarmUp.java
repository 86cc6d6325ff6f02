package dev.reprise.state;

import dev.reprise.state.run.CellCursor;
import dev.reprise.state.run.HashRange;
import dev.reprise.state.run.Layers;
import dev.reprise.state.run.StoredCell;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reads restored cells on another thread, a chunk ahead of the task that takes them. */
final class WarmUp {
  private static final int CHUNK_BYTES = 512 * 1024;

  /** Reading a key on demand costs many times as much, so the task spends most of its time here. */
  private static final int WAIT_FOR_EACH_READ = 4;

  /** A barrier waits with the task. */
  private static final long LONGEST_WAIT_NANOS = 1_000_000_000;

  private final Executor loader;
  private long waitUntil = System.nanoTime();
  private HashRange rest;
  private Layers layers;
  private CellCursor cursor;
  private CompletableFuture<List<StoredCell>> chunk;

  WarmUp(Executor loader, Layers layers, HashRange range) {
    this.loader = loader;
    this.layers = layers;
    rest = range;
    cursor = layers.cells(range, false);
    chunk = read(cursor, loader);
  }

  /** Notes that the task has just spent this long reading keys that were not loaded yet. */
  void missed(long nanos) {
    waitUntil = System.nanoTime() + Math.min(LONGEST_WAIT_NANOS, WAIT_FOR_EACH_READ * nanos);
  }

  /**
   * Waits for the next cells for as long as the last misses justify, and says whether they came.
   */
  boolean await() throws InterruptedException {
    long left = waitUntil - System.nanoTime();
    try {
      if (left > 0) {
        chunk.get(left, TimeUnit.NANOSECONDS);
      }
      return left > 0;
    } catch (ExecutionException | TimeoutException _) {
      return false; // The next poll finds any failure.
    }
  }

  /**
   * The next cells, which may repeat a few; none at the end; or null if they are not read yet.
   * Layers that a compaction has replaced may be deleted, so reading moves on to {@code current}.
   *
   * @throws java.util.concurrent.CompletionException if the current layers can't be read
   */
  @SuppressWarnings("ReferenceEquality") // Each change makes new layers.
  @Nullable List<StoredCell> poll(Layers current) {
    if (!chunk.isDone()) {
      return null;
    }
    boolean moved = current != layers;
    List<StoredCell> cells = moved && chunk.isCompletedExceptionally() ? null : chunk.join();
    if (cells != null) {
      if (cells.isEmpty()) {
        return cells;
      }
      rest = new HashRange(cells.getLast().hash(), rest.last());
    }
    if (moved) {
      layers = current;
      cursor = current.cells(rest, false);
    }
    chunk = read(cursor, loader);
    return cells;
  }

  private static CompletableFuture<List<StoredCell>> read(CellCursor cursor, Executor loader) {
    return CompletableFuture.supplyAsync(
        () -> {
          var cells = new ArrayList<StoredCell>();
          try {
            for (long bytes = 0; bytes < CHUNK_BYTES && cursor.next(); ) {
              cells.add(cursor.whole().copy());
              bytes += 64 + cursor.length();
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
          return cells;
        },
        loader);
  }
}
