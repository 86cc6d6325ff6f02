package dev.reprise.client;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Keeps a fork's name taken while a relative writes where it did. Without its history, that
 * relative would take its marks for those of a store that was restored.
 */
record ForgetCheck(String pipeline) implements FamilyCall {
  @Override
  public long run(Store store, MarkSurvey.Reader marks) throws IOException {
    History history = new Manifest(store, pipeline).read();
    if (history.state() == History.State.ABSENT
        || pipeline.equals(history.version().submission().family())) {
      return 0;
    }
    String family = history.version().submission().family();
    OutputPlaces own = OutputPlaces.of(store, history);
    for (History other : Manifest.everyPipeline(store)) {
      Submission its = other.version().submission();
      boolean descends = its.ancestry() != null && its.ancestry().ancestors().contains(pipeline);
      if (other.state() != History.State.ACTIVE
          || its.name().equals(pipeline)
          || !Objects.equals(its.family(), family)
          || descends) {
        continue;
      }
      Map<String, String> alike = new TreeMap<>(its.outputs());
      alike.values().removeIf(url -> !own.mayInclude(url));
      List<PlaceSurvey> surveys = PlaceSurvey.ofConnectors(marks, store, other, alike);
      if (alike.values().stream().anyMatch(url -> own.mayInclude(url, surveys))) {
        throw new IllegalArgumentException(
            "%s has written where its relative %s does, so its name stays taken until that has ended"
                .formatted(pipeline, its.name()));
      }
    }
    return 0;
  }
}
