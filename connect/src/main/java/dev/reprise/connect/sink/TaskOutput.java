package dev.reprise.connect.sink;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * One task's parts of the open epoch, over all its routes. They are numbered as they are cut, so
 * that each has the name of its file from the start.
 */
public final class TaskOutput {
  private final Staging staging;
  private final Plan.Task task;
  private final List<CompletableFuture<StagedPart>> parts = new ArrayList<>();
  private final Map<String, Interleaving> interleavings = new HashMap<>();
  private final Map<String, AtomicInteger> turns = new HashMap<>();
  private long epoch;

  public TaskOutput(Staging staging, Plan.Task task, long firstEpoch) {
    this.staging = staging;
    this.task = task;
    this.epoch = firstEpoch;
  }

  public Stager stager(int route, Plan.Port port) {
    return new Stager(staging.memory, cut -> stage(route, port, cut));
  }

  /** Must be told of every line of an output that has several routes in use. */
  public Interleaving interleaving(String output) {
    return interleavings.computeIfAbsent(output, _ -> new Interleaving());
  }

  /** Must be told of every line on the stager's route, which leads to this output. */
  public KeyPositions keyPositions(String output, String url, Stager stager) {
    AtomicInteger turn = turns.computeIfAbsent(output, _ -> new AtomicInteger());
    var positions = new KeyPositions(() -> next(turn), url);
    stager.stageWith(positions);
    return positions;
  }

  private static int next(AtomicInteger turn) {
    turn.setPlain(Math.incrementExact(turn.getPlain()));
    return turn.getPlain();
  }

  private void stage(int route, Plan.Port port, Stager.Cut cut) {
    var part =
        new Staging.Part(epoch, task, parts.size(), route, port, cut, new CompletableFuture<>());
    staging.stage(part);
    parts.add(
        cut.positions() == null || !cut.positions().hasRemaining()
            ? part.durable()
            : part.durable()
                .thenCombine(
                    staging.stageBeside(part, cut.positions()), StagedPart::withPositions));
  }

  /** Returns the epoch's parts once they are durable. Each stager must have ended the epoch. */
  public CompletableFuture<List<StagedPart>> endEpoch() {
    List<CompletableFuture<StagedPart>> ended = List.copyOf(parts);
    parts.clear();
    Map<String, CompletableFuture<StoredObject>> orders = new HashMap<>();
    interleavings.forEach((output, interleaving) -> {
      ByteBuffer order = interleaving.endEpoch();
      if (order != null) {
        orders.put(output, staging.stageOrder(epoch, order));
      }
    });
    turns.values().forEach(it -> it.setPlain(0));
    epoch++;
    return CompletableFuture.allOf(
            Stream.concat(ended.stream(), orders.values().stream())
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> ended.stream().map(part -> withOrder(part.join(), orders)).toList());
  }

  private static StagedPart withOrder(
      StagedPart part, Map<String, CompletableFuture<StoredObject>> orders) {
    CompletableFuture<StoredObject> order = orders.get(part.output());
    return order == null ? part : part.orderedBy(order.join());
  }
}
