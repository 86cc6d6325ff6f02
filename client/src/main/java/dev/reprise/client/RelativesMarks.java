package dev.reprise.client;

import dev.reprise.store.Store;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds in a fork's places the marks of the relatives that it takes over from. The fork stores
 * them, or its leader would take those of a deleted relative for signs of a restore, and a later
 * fork would take them for newer writes.
 */
final class RelativesMarks {
  private RelativesMarks() {}

  /**
   * Returns those that the fork may write beside. Nothing says which records came with a deleted
   * relative's, so it is refused without {@code republish}.
   */
  static List<Stamp> check(
      ClusterClient client, Store store, History origin, Job fork, boolean republish)
      throws IOException {
    var own = origin.version().submission();
    var places =
        fork.outputs().entrySet().stream()
            .map(it -> new PlaceSurvey.Place(it.getKey(), it.getValue(), own.code()))
            .toList();
    List<Stamp> found = new ArrayList<>();
    for (PlaceSurvey survey : PlaceSurvey.of(client::marks, store, origin, places)) {
      if (republish) {
        List<Stamp> lost = survey.foreign().stream().map(Footprint::stamp).toList();
        survey.ofOtherForks(own).stream().filter(it -> !lost.contains(it)).forEach(found::add);
      }
      for (Footprint footprint : survey.foreign()) {
        String relative = footprint.stamp().pipeline();
        if (!footprint.awaitsRestore(origin)
            || new Manifest(store, relative).read().state() != History.State.ABSENT) {
          continue;
        }
        if (!republish) {
          throw new IllegalArgumentException(
              "output '%s' goes where the relative %s has written, which has been deleted or lost. Give it another place with --out NAME=URL, or allow repeats with --republish"
                  .formatted(survey.place().output(), relative));
        }
        found.add(footprint.stamp());
      }
    }
    return found;
  }
}
