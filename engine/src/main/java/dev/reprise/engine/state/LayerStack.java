package dev.reprise.engine.state;

import dev.reprise.engine.state.memory.Generation;
import dev.reprise.engine.state.run.CellCursor;
import dev.reprise.engine.state.run.Layer;
import dev.reprise.engine.state.run.Layers;
import dev.reprise.engine.state.run.RunReader;
import dev.reprise.engine.upload.Uploads.Priority;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One task's durable layers, and the background work that changes them. A layer joins only once it
 * is durable, so a snapshot never waits for a compaction and the disk never holds the only copy.
 */
final class LayerStack {
  private static final Logger LOG = LoggerFactory.getLogger(LayerStack.class);

  /** The layers, and how many generations have been flushed into them. */
  record View(Layers layers, long flushes) {}

  private final StateEngine engine;
  private final StateSpec spec;
  private final OpenRuns open;
  private final Set<Layer> compacting = new HashSet<>();
  private final List<RunReader> replaced = new ArrayList<>();
  private volatile View view;
  private volatile long epoch;

  /** The end of the task's flushes and snapshots, which happen one after another. */
  private CompletableFuture<?> tail = CompletableFuture.completedFuture(0);

  LayerStack(StateEngine engine, StateSpec spec) {
    this.engine = engine;
    this.spec = spec;
    open = new OpenRuns(engine, spec.keyGroups());
    List<RunReader> runs =
        spec.runs().stream()
            .map(run -> open.restore(run.within(spec.firstKeyGroup(), spec.lastKeyGroup())))
            .toList();
    view = new View(Layers.of(runs), 0);
  }

  View view() {
    return view;
  }

  /** Gives the task the newest view. It must then read no older one. */
  synchronized View adopt() {
    open.retire(replaced);
    replaced.clear();
    return view;
  }

  /** Names the objects of later flushes after this epoch. */
  void enter(long newEpoch) {
    epoch = newEpoch;
  }

  /** Writes a generation as the newest layer. */
  CompletableFuture<?> flush(Generation generation) {
    LayerWriter.Order order = order(Priority.CHECKPOINT, generation.bytes());
    tail =
        tail.thenComposeAsync(_ -> write(generation, order), engine.flushes).thenAccept(this::push);
    return tail;
  }

  private CompletableFuture<Layer> write(Generation generation, LayerWriter.Order order) {
    try (var _ = engine.sorting.reserve(generation.sortBytes())) {
      var writer = new LayerWriter(engine, spec, open, generation.sorted(), order);
      while (writer.awaitNext()) {
        writer.writeRun();
      }
      return writer.durable();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized void push(Layer layer) {
    view = new View(replace(0, 0, layer), view.flushes + 1);
    compactIfDue();
  }

  private Layers replace(int from, int to, Layer layer) {
    var layers = new ArrayList<>(view.layers.list());
    layers.subList(from, to).clear();
    if (!layer.runs().isEmpty()) {
      layers.add(from, layer);
    }
    return new Layers(layers);
  }

  /** The runs once every flush so far is durable, given that no key wakes before a time. */
  CompletableFuture<List<Run>> snapshot(long wakesFrom) {
    CompletableFuture<List<Run>> named = tail.thenApply(_ -> name(wakesFrom));
    tail = named;
    return named.copy();
  }

  private synchronized List<Run> name(long wakesFrom) {
    List<RunReader> runs = view.layers.runs();
    open.named(runs);
    compactIfDue();
    return runs.stream().map(run -> run.run().wakingFrom(wakesFrom)).toList();
  }

  private void compactIfDue() {
    List<Layer> layers = view.layers.list();
    int free = (int) layers.stream().takeWhile(layer -> !compacting.contains(layer)).count();
    int count = CompactionPolicy.choose(layers, free, engine.clock.millis());
    if (count > 0 && !open.isClosed()) {
      List<Layer> inputs = layers.subList(0, count);
      boolean withRemovals = count < layers.size();
      LayerWriter.Order order = order(Priority.COMPACTION, new Layers(inputs).bytes());
      engine.compactions.execute(() -> compact(inputs, withRemovals, order));
      compacting.addAll(inputs);
    }
  }

  private void compact(List<Layer> inputs, boolean withRemovals, LayerWriter.Order order) {
    var layers = new Layers(inputs);
    long room = engine.runBytes / 2;
    engine.memory.shared().charge(layers.bufferBytes(room));
    try {
      install(inputs, merge(layers.cells(spec.range(), withRemovals, room), order));
    } catch (IOException | RuntimeException e) {
      if (!open.isClosed()) {
        LOG.warn("A compaction failed, and is tried again at the next barrier: {}", e.toString());
      }
    } finally {
      engine.memory.shared().charge(-layers.bufferBytes(room));
      synchronized (this) {
        inputs.forEach(compacting::remove);
        notifyAll();
      }
    }
  }

  private LayerWriter.Order order(Priority priority, long layerBytes) {
    int filterBits = CompactionPolicy.filterBits(layerBytes, view.layers.bytes());
    return new LayerWriter.Order(priority, epoch, filterBits, engine.clock.millis());
  }

  private Layer merge(CellCursor cells, LayerWriter.Order order) throws IOException {
    var writer = new LayerWriter(engine, spec, open, cells, order);
    try {
      while (writer.awaitNext()) {
        engine.compactionTurns.acquireUninterruptibly();
        try {
          writer.writeRun();
        } finally {
          engine.compactionTurns.release();
        }
      }
      return writer.durable().join();
    } catch (IOException | RuntimeException e) {
      writer.abandon();
      throw e;
    }
  }

  private synchronized void install(List<Layer> inputs, Layer merged) {
    int from = view.layers.list().indexOf(inputs.getFirst());
    view = new View(replace(from, from + inputs.size(), merged), view.flushes);
    inputs.forEach(layer -> replaced.addAll(layer.runs()));
    compactIfDue();
  }

  /** Holds back a task that makes layers faster than they are merged. */
  synchronized void awaitFewerLayers() throws InterruptedException {
    while (view.layers.list().size() >= CompactionPolicy.STALL_LAYERS && !compacting.isEmpty()) {
      wait();
    }
  }

  /** Stops background work, and runs {@code then} once no generation is being read. */
  void close(Runnable then) {
    open.close();
    var _ = tail.whenComplete((_, _) -> then.run());
  }
}
