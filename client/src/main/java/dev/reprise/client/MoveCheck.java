package dev.reprise.client;

import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Refuses an upgrade that moves an output to a place which is ahead of it: one that it left by a
 * step back, or a relative's.
 */
record MoveCheck(
    String pipeline,
    Map<String, String> inputs,
    Map<String, String> outputs,
    List<String> redirected)
    implements FamilyCall {
  @Override
  public long run(Store store, MarkSurvey.Reader marks) throws IOException {
    var manifest = new Manifest(store, pipeline);
    History history = manifest.read();
    // Redirected epochs take their records along, so the output is not as far as the pipeline.
    boolean lags = redirected.stream().anyMatch(it -> history.published(it) < history.lastEpoch());
    Map<List<String>, Long> reached =
        lags ? Map.of() : lines(history.committed().plan(), history.snapshots());
    List<OutputPlaces> ahead = new ArrayList<>();
    for (Epoch epoch : history.epochs()) {
      Epoch before =
          StartingPoint.isCopy(epoch) ? history.epoch(epoch.number() - 1).orElse(null) : null;
      if (before != null && !hasPassed(reached, manifest, history, before)) {
        Set<String> urls = new TreeSet<>();
        history.versions().stream()
            .filter(it -> it.firstAttempt() <= before.attempt())
            .forEach(it -> urls.addAll(it.submission().outputs().values()));
        ahead.add(new OutputPlaces(history, urls));
      }
    }
    for (OutputPlaces relative : OutputPlaces.ofRelatives(store, inputs, history)) {
      History its = relative.history();
      if (!its.ended() || !covers(reached, lines(its.committed().plan(), its.snapshots()))) {
        ahead.add(relative);
      }
    }
    for (OutputPlaces writer : ahead) {
      refuseMovesTo(writer, store, marks, history);
    }
    return 0;
  }

  private void refuseMovesTo(
      OutputPlaces writer, Store store, MarkSurvey.Reader marks, History history)
      throws IOException {
    // A place that the two share already has been agreed to, under whichever name it now goes.
    List<Location> shared =
        history.version().submission().outputs().values().stream()
            .filter(writer::surelyInclude)
            .map(OutputPlaces::locate)
            .toList();
    List<Location> present =
        history.version().submission().outputs().values().stream()
            .map(OutputPlaces::locate)
            .toList();
    Map<String, String> moved = new TreeMap<>(outputs);
    moved
        .values()
        .removeIf(url -> {
          Location to = OutputPlaces.locate(url);
          return !writer.mayInclude(url)
              || present.stream().anyMatch(to::isSurely)
              || shared.stream().anyMatch(to::mayBe);
        });
    List<PlaceSurvey> surveys = PlaceSurvey.ofConnectors(marks, store, history, moved);
    moved.values().removeIf(url -> !writer.mayInclude(url, surveys));
    if (!moved.isEmpty()) {
      throw new IllegalArgumentException(
          "%s would get again what %s %s. Keep each where it is, or allow that with `reprise upgrade %s --out NAME=URL --republish`"
              .formatted(
                  moved.keySet(),
                  writer.pipeline(),
                  writer.pipeline().equals(pipeline)
                      ? "wrote there before it stepped back"
                      : "writes there",
                  pipeline));
    }
  }

  private static boolean hasPassed(
      Map<List<String>, Long> reached, Manifest manifest, History history, Epoch epoch)
      throws IOException {
    try {
      return covers(
          reached, lines(history.version(epoch.attempt()).plan(), manifest.snapshots(epoch)));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  private static boolean covers(Map<List<String>, Long> own, Map<List<String>, Long> other) {
    return other.entrySet().stream()
        .allMatch(it -> own.getOrDefault(it.getKey(), 0L) >= it.getValue());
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
}
