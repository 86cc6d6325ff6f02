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
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Who of a pipeline's family has written at least once, and where. Such rows come with no mark and
 * before any commit, so neither a place's marks nor the captures show them all. Only the store
 * knows: the family's line has every fork, and a member's manifest has its URLs. An ancestor counts
 * as any other member does, since it may have written on beside its fork.
 *
 * @param own the pipeline's at-least-once places
 * @param others those of the other members, unless they had ended before its first epoch
 * @param unknown those of these members whose places the store can't give in full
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
      Map<String, String> requests = ForkClaim.firstRequests(store, submission);
      Set<String> members = new TreeSet<>(requests.keySet());
      if (submission.family() != null) {
        members.add(submission.family());
      } else {
        // Its first forks are in no line, so nothing names those that have been deleted.
        found.unknown.add("a fork of an old release");
        OutputPlaces.ofRelatives(store, submission.inputs(), history)
            .forEach(it -> members.add(it.pipeline()));
      }
      members.remove(submission.name());
      for (String member : members) {
        found.add(store, history, member, requests.get(member));
      }
    } catch (NotPermitted | Damaged _) {
      found.unknown.add("a fork that can't be read");
    }
    return found;
  }

  private void add(Store store, History origin, String fork, @Nullable String request)
      throws IOException {
    History its = new Manifest(store, fork).read();
    if (its.state() == History.State.ABSENT) {
      unknown.add(fork);
      forgotten.add(fork);
    } else if (!endedBefore(its, origin)) {
      others.addAll(atOnce(its));
      // Its first versions may have expired, or it may have the name of an earlier member.
      if (!its.versions().getFirst().request().equals(request)
          && !beganFamily(store, its, origin)) {
        unknown.add(fork);
      }
    }
  }

  /** No note has the request of the member that was submitted. */
  private static boolean beganFamily(Store store, History member, History origin)
      throws IOException {
    Version first = member.versions().getFirst();
    return first.firstAttempt() == 1
        && first
            .submission()
            .uniqueName(store)
            .equals(Ancestry.familyOf(store, origin.version().submission()));
  }

  /** What such a fork left was there at every epoch that the pipeline can go back to. */
  private static boolean endedBefore(History fork, History origin) {
    return fork.ended()
        && origin.epochs().stream().limit(1).anyMatch(it -> fork.endMillis() < it.startMillis());
  }

  static List<Location> atOnce(History history) {
    return history.versions().stream()
        .flatMap(it -> it.submission().outputs().values().stream())
        .filter(it -> OutputUrl.parse(it).atOnce())
        .map(OutputPlaces::locate)
        .toList();
  }
}
