package dev.reprise.client;

import static java.util.Objects.requireNonNull;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.protocol.Request;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What an upgrade from a repair writes of that repair's last values. */
final class RepairUpgrade {
  private final ClusterClient client;
  private final Store store;
  private final History history;
  private final String name;
  final RepairFolder folder;

  /** What the user says of outputs' keys, or null if the repair's last values are not wanted. */
  private final @Nullable Map<String, KeyMeaning> applied;

  /** By output, the epoch in which an earlier upgrade gave it the repair's last values. */
  private final Map<String, Long> appliedIn = new HashMap<>();

  private @Nullable LastValues lastValues;
  private @Nullable AppliedRepair written;

  RepairUpgrade(
      ClusterClient client,
      Store store,
      History history,
      RepairFolder folder,
      @Nullable Map<String, KeyMeaning> applied) {
    this.client = client;
    this.store = store;
    this.history = history;
    this.folder = folder;
    this.applied = applied;
    name = history.version().submission().name();
  }

  /** Null unless the last values are wanted, and this upgrade or an earlier one has staged them. */
  @Nullable AppliedRepair written() {
    return written;
  }

  /** Whether an upgrade has already carried on from it, and written the last values if asked to. */
  boolean isDone() throws IOException {
    List<Epoch> own = folder.state().epochsIn(history);
    if (own.isEmpty() || applied == null) {
      return !own.isEmpty();
    }
    for (Epoch epoch : own) {
      outputsWrittenIn(epoch).forEach(output -> appliedIn.put(output, epoch.number()));
    }
    Submission running = history.version().submission();
    try (PipelineCode loaded = PipelineCode.load(folder.jar())) {
      Dataflow code = Dataflow.of(loaded.get(), running.parameters());
      var outputs = outputs(running, history.version().plan(), code);
      var count = CorrectionSorter.sort(folder.path(), outputs, (_, _, _) -> {});
      written = new AppliedRepair(client, name, own.getLast().number(), appliedIn, outputs, count);
    }
    return appliedIn.keySet().containsAll(written.count().keys().keySet());
  }

  /** Below the feature level of amendments, only the epoch's snapshots name them. */
  private List<String> outputsWrittenIn(Epoch epoch) throws IOException {
    if (history.amendments().containsKey(epoch.number()) || epoch.sizes().outputBytes() == 0) {
      return history.amendment(epoch.number()).repaired();
    } else if (epoch.commitChange() == 0) {
      throw new IllegalArgumentException(
          "%s wrote last values of this repair in epoch %d, and the store no longer says to which outputs. It has gone on since, so they could overwrite newer ones. If an output was left out, apply by hand those of its keys that have not been written since"
              .formatted(name, epoch.number()));
    }
    return new Manifest(store, name)
        .snapshots(epoch).stream()
            .flatMap(it -> it.staged().stream())
            .map(StagedPart::output)
            .toList();
  }

  private RepairedOutputs outputs(Submission submission, Plan plan, Dataflow code) {
    return new RepairedOutputs(
        client, store, history.pedigree(), submission, plan, code, requireNonNull(applied));
  }

  /** Stages the last values, if they are wanted, for the version that is to publish them. */
  void stage(Version next, Dataflow code) throws IOException {
    if (applied != null) {
      long epoch = history.lastEpoch() + 1;
      lastValues = folder.lastValues(store, epoch, next.plan());
      var outputs = outputs(next.submission(), next.plan(), code);
      var count =
          lastValues.stage(
              outputs, appliedIn.keySet(), code.saysWhereItAppends(), client.overview().level());
      written = new AppliedRepair(client, name, epoch, appliedIn, outputs, count);
    }
  }

  /** Copies the corrected state, as an origin whose epoch also publishes what has been staged. */
  Request.Origin copy(StartingPoint repaired, String request) throws IOException {
    Request.Origin origin = folder.copy(repaired, store, request);
    return lastValues == null ? origin : lastValues.addedTo(origin);
  }

  /** Deletes what has been staged, for an upgrade that was never asked for. */
  void discard() throws IOException {
    if (lastValues != null) {
      lastValues.discard();
    }
  }
}
