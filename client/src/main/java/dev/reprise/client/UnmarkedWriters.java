package dev.reprise.client;

import dev.reprise.connect.OutputUrl;
import dev.reprise.store.Damaged;
import dev.reprise.store.Location;
import dev.reprise.store.NotPermitted;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Ancestry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Who of a pipeline's family has written at least once, and where. Such rows come with no mark and
 * before any commit, so neither a place's marks nor the captures show them all. Only the store
 * knows: the family's line has every fork, and a fork's manifest has its URLs.
 *
 * @param own the pipeline's at-least-once places
 * @param others those of the forks that are no part of its past
 * @param unknown those of these forks whose places the store can't give in full
 * @param forgotten those of the unknown of which it has nothing else either
 */
record UnmarkedWriters(
    List<Location> own, List<Location> others, List<String> unknown, List<String> forgotten) {
  static UnmarkedWriters of(Store store, History history) throws IOException {
    Submission submission = history.version().submission();
    var found =
        new UnmarkedWriters(
            atOnce(history), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    try {
      for (var fork : ForkClaim.firstRequests(store, submission).entrySet()) {
        if (!Ancestry.leadsTo(fork.getKey(), submission)) {
          found.add(store, history, fork.getKey(), fork.getValue());
        }
      }
    } catch (NotPermitted | Damaged _) {
      found.unknown.add("a fork that can't be read");
    }
    return found;
  }

  private void add(Store store, History origin, String fork, String request) throws IOException {
    History its = new Manifest(store, fork).read();
    if (its.state() == History.State.ABSENT) {
      unknown.add(fork);
      forgotten.add(fork);
    } else if (!endedBefore(its, origin)) {
      others.addAll(atOnce(its));
      // Its first versions have expired, or it has the name of an earlier fork.
      if (!its.versions().getFirst().request().equals(request)) {
        unknown.add(fork);
      }
    }
  }

  /** What such a fork left was there at every epoch that the pipeline can go back to. */
  private static boolean endedBefore(History fork, History origin) {
    return fork.ended()
        && origin.epochs().stream().limit(1).anyMatch(it -> fork.endMillis() < it.startMillis());
  }

  private static List<Location> atOnce(History history) {
    return history.versions().stream()
        .flatMap(it -> it.submission().outputs().values().stream())
        .filter(it -> OutputUrl.parse(it).atOnce())
        .map(OutputPlaces::locate)
        .toList();
  }
}
