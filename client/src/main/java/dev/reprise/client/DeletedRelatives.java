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
 * Finds in a fork's places the marks of relatives that the store no longer has. The fork's leader
 * would take them for signs of a restore.
 */
final class DeletedRelatives {
  private DeletedRelatives() {}

  /**
   * Returns those that the fork may write beside. Nothing says which records came with them, so
   * that takes {@code republish}.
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
