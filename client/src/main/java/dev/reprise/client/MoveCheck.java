package dev.reprise.client;

import dev.reprise.store.Location;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
    History history = new Manifest(store, pipeline).read();
    // Redirected epochs take their records along, so the output is not as far as the pipeline.
    boolean lags = redirected.stream().anyMatch(it -> history.published(it) < history.lastEpoch());
    Map<List<String>, Long> reached = lags ? Map.of() : LeftPlaces.progress(history);
    List<OutputPlaces> ahead =
        new ArrayList<>(List.of(LeftPlaces.aheadOf(reached, store, history)));
    for (OutputPlaces relative : OutputPlaces.ofRelatives(store, inputs, history)) {
      History its = relative.history();
      if (!its.ended() || !covers(reached, LeftPlaces.progress(its))) {
        ahead.add(relative);
      }
      ahead.add(LeftPlaces.aheadOf(reached, store, its));
    }
    for (OutputPlaces writer : ahead) {
      refuseMovesTo(writer, store, marks, history);
    }
    return 0;
  }

  /** For a fork that carries on from the pipeline, and so is no further than that was. */
  void refuseLeftPlaces(Store store, MarkSurvey.Reader marks, History history) throws IOException {
    refuseMovesTo(
        LeftPlaces.aheadOf(LeftPlaces.progress(history), store, history), store, marks, history);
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
          "%s would get again what %s %s. Keep each where it is, or allow that with %s"
              .formatted(
                  moved.keySet(),
                  writer.pipeline(),
                  writer.pipeline().equals(pipeline)
                      ? "wrote there before it stepped back"
                      : "writes there",
                  history.ended()
                      ? "--republish"
                      : "`reprise upgrade " + pipeline + " --out NAME=URL --republish`"));
    }
  }

  private static boolean covers(Map<List<String>, Long> own, Map<List<String>, Long> other) {
    return other.entrySet().stream()
        .allMatch(it -> own.getOrDefault(it.getKey(), 0L) >= it.getValue());
  }
}
