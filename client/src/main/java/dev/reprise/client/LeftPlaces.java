package dev.reprise.client;

import static java.util.stream.Collectors.toSet;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The places that a pipeline left as it stepped back, which are ahead of it until it has caught up.
 * The note outlasts the epochs that show it.
 *
 * @param reached how far it had read by then, or null if its command was interrupted
 */
record LeftPlaces(List<String> urls, @Nullable List<Reached> reached) {
  record Reached(String input, String partition, long records) {}

  /** Stands for all partitions, and for the followed files that have left their folders too. */
  private static final List<String> EVERYTHING = List.of("", "");

  /** How far a pipeline has read, in each partition and in all. */
  static Map<List<String>, Long> progress(History history) {
    Map<List<String>, Long> read = lines(history.committed().plan(), history.snapshots());
    read.put(EVERYTHING, history.sourceRecords());
    return read;
  }

  /** How many records have been read, by input and partition. */
  private static Map<List<String>, Long> lines(Plan plan, List<TaskSnapshot> snapshots) {
    Map<List<String>, Long> lines = new HashMap<>();
    for (TaskSnapshot task : snapshots) {
      for (Position at : task.positions()) {
        lines.merge(
            List.of(task.operator(), at.nameIn(plan.operator(task.operator()))),
            at.lines(),
            Long::sum);
      }
    }
    return lines;
  }

  /** What the epoch before a step back shows, while it lasts. */
  private static LeftPlaces after(Epoch before, Store store, History history) throws IOException {
    List<String> urls =
        history.versions().stream()
            .filter(it -> it.firstAttempt() <= before.attempt())
            .flatMap(it -> it.submission().outputs().values().stream())
            .toList();
    try {
      var snapshots = new Manifest(store, history.version().submission().name()).snapshots(before);
      return new LeftPlaces(
          urls,
          lines(history.version(before.attempt()).plan(), snapshots).entrySet().stream()
              .map(it -> new Reached(it.getKey().getFirst(), it.getKey().getLast(), it.getValue()))
              .toList());
    } catch (NoSuchFileException _) {
      return new LeftPlaces(urls, null);
    }
  }

  /** Takes a step back, and notes the places that it leaves. */
  static PipelineStatus noting(
      Store store,
      History history,
      Request.Upgrade request,
      ClusterClient.Preparation<PipelineStatus> step)
      throws IOException {
    List<String> left =
        history.versions().stream()
            .flatMap(it -> it.submission().outputs().values().stream())
            .distinct()
            .filter(it -> !request.submission().outputs().containsValue(it))
            .toList();
    String note = Layout.left(request.pipeline()) + request.id();
    if (left.isEmpty() || !new LeftPlaces(left, null).write(store, note)) {
      return step.run();
    }
    PipelineStatus status;
    try {
      status = step.run();
    } catch (IllegalArgumentException refusal) {
      store.delete(note);
      throw refusal;
    }
    History now = new Manifest(store, request.pipeline()).read();
    for (long number = history.lastEpoch(); number < now.lastEpoch(); number++) {
      Epoch before = now.epoch(number).orElse(null);
      if (before != null && now.epoch(number + 1).filter(StartingPoint::isCopy).isPresent()) {
        List<Reached> shown = after(before, store, now).reached;
        if (shown != null) {
          List<Reached> reached = new ArrayList<>(shown);
          reached.add(
              new Reached(EVERYTHING.getFirst(), EVERYTHING.getLast(), history.sourceRecords()));
          new LeftPlaces(left, reached).write(store, note);
        }
        break;
      }
    }
    return status;
  }

  /** A node of release 0.5.0 lets no token write one. */
  private boolean write(Store store, String name) throws IOException {
    try {
      store.put(name, ByteBuffer.wrap(VersionedJson.seal(this)));
      return true;
    } catch (NotPermitted _) {
      return false;
    }
  }

  /** Those of a pipeline's that have records beyond these. Earlier releases left no notes. */
  static OutputPlaces aheadOf(Map<List<String>, Long> read, Store store, History history)
      throws IOException {
    List<LeftPlaces> all = new ArrayList<>();
    String notes = Layout.left(history.version().submission().name());
    List<String> noted = store.list(notes, "").stream().map(Store.Listed::name).toList();
    for (String note : noted) {
      all.add(VersionedJson.open(note, store.read(note), LeftPlaces.class));
    }
    for (Epoch epoch : history.epochs()) {
      Epoch before =
          StartingPoint.isCopy(epoch) ? history.epoch(epoch.number() - 1).orElse(null) : null;
      if (before != null && !noted.contains(notes + history.version(epoch.attempt()).request())) {
        LeftPlaces shown = after(before, store, history);
        Map<String, String> kept = history.version(epoch.attempt()).submission().outputs();
        all.add(
            new LeftPlaces(
                shown.urls.stream().filter(it -> !kept.containsValue(it)).toList(), shown.reached));
      }
    }
    return new OutputPlaces(
        history,
        all.stream()
            .filter(it -> it.isAheadOf(read))
            .flatMap(it -> it.urls.stream())
            .collect(toSet()));
  }

  private boolean isAheadOf(Map<List<String>, Long> read) {
    return reached == null
        || reached.stream()
            .anyMatch(it -> read.getOrDefault(List.of(it.input, it.partition), 0L) < it.records);
  }
}
