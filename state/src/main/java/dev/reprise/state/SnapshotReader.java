package dev.reprise.state;

import dev.reprise.state.run.CellCursor;
import dev.reprise.state.run.HashRange;
import dev.reprise.state.run.IndexCache;
import dev.reprise.state.run.KeyBatchReader;
import dev.reprise.state.run.Layers;
import dev.reprise.state.run.PartKeys;
import dev.reprise.state.run.RunReader;
import dev.reprise.state.run.RunSource;
import dev.reprise.state.run.StoredCell;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Reads a snapshot where it lies, by ranges, with no task and no disk. Thread-safe. Damage gives
 * {@link dev.reprise.store.Damaged}.
 */
public final class SnapshotReader implements Iterable<Cell> {
  private static final long INDEX_BYTES = 64 << 20;

  private static final Executor THREADS = Thread::startVirtualThread;

  private final Layers layers;
  private final UnaryOperator<Cell> upgrade;

  /** {@code runs} are newest first, and may be those of several tasks. */
  public SnapshotReader(Store store, int keyGroups, List<Run> runs) {
    this(store, keyGroups, runs, UnaryOperator.identity());
  }

  /** Gives each cell as {@code upgrade} rewrites it. */
  public SnapshotReader(Store store, int keyGroups, List<Run> runs, UnaryOperator<Cell> upgrade) {
    this.upgrade = upgrade;
    var indexes = new IndexCache(INDEX_BYTES, _ -> {});
    layers =
        Layers.of(
            runs.stream()
                .map(run ->
                    new RunReader(run, keyGroups, RunSource.of(store, run.object()), indexes))
                .toList());
  }

  /**
   * A key's cell, or null if it has none. It takes three round trips, whatever the state's size.
   */
  public @Nullable Cell get(byte[] key) throws IOException {
    long hash = Runs.hash(key);
    Parallel.forEach(THREADS, layers.list(), layer -> layer.prepare(hash));
    return read(key, hash);
  }

  private @Nullable Cell read(byte[] key, long hash) throws IOException {
    StoredCell own = KeyBatchReader.find(layers, hash, key);
    var stored = new ArrayList<StoredCell>();
    layers.parts(hash, stored::add);
    if (own != null) {
      stored.add(own);
    }
    Cell cell = Cell.join(key, stored);
    return cell == null ? null : upgrade.apply(cell);
  }

  /** The cells of those keys that have one, in the keys' order. The reads overlap. */
  public List<Cell> getAll(List<byte[]> keys) throws IOException {
    List<Optional<Cell>> found =
        Parallel.map(THREADS, keys, key -> Optional.ofNullable(read(key, Runs.hash(key))));
    return found.stream().flatMap(Optional::stream).toList();
  }

  /** Gives every key, as {@code rewrite} alone changes it, to a state that holds nothing. */
  public void copyTo(KeyedState state, CellRewrite rewrite) throws IOException {
    CellCursor cursor = layers.cells(HashRange.ALL, false);
    var neighbours = new TreeMap<byte[], MovingKey>(Arrays::compareUnsigned);
    for (boolean more = cursor.next(); more; neighbours.clear()) {
      for (HashRange near = PartKeys.range(cursor.hash); more && near.contains(cursor.hash); ) {
        if (Thread.currentThread().isInterrupted()) {
          throw new InterruptedIOException("the task was closed while its state was rewritten");
        }
        StoredCell cell = cursor.whole().copy();
        byte[] owner = PartKeys.isPart(cell) ? PartKeys.owner(cell) : cell.key();
        neighbours.computeIfAbsent(owner, key -> new MovingKey(state, key)).add(cell);
        more = cursor.next();
      }
      neighbours.values().forEach(key -> key.finish(rewrite));
    }
  }

  /** Every cell, in {@link Runs#ORDER}. A failed read throws {@link UncheckedIOException}. */
  @Override
  public Iterator<Cell> iterator() {
    CellCursor cursor = layers.cells(HashRange.ALL, false);
    return new Iterator<>() {
      private final ArrayDeque<Cell> ready = new ArrayDeque<>();
      private boolean started;
      private boolean more;

      @Override
      public boolean hasNext() {
        try {
          if (!started) {
            more = cursor.next();
            started = true;
          }
          if (ready.isEmpty() && more) {
            readNeighbours();
          }
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
        return !ready.isEmpty();
      }

      private void readNeighbours() throws IOException {
        var stored = new ArrayList<StoredCell>();
        for (HashRange near = PartKeys.range(cursor.hash); more && near.contains(cursor.hash); ) {
          stored.add(cursor.whole().copy());
          more = cursor.next();
        }
        Cell.join(stored).forEach(cell -> ready.add(upgrade.apply(cell)));
      }

      @Override
      public Cell next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        return ready.remove();
      }
    };
  }
}
