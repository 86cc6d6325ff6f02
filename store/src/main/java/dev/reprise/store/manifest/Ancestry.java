package dev.reprise.store.manifest;

import dev.reprise.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a fork comes from.
 *
 * @param family as {@link #familyOf} gave it for its parent
 * @param ancestors the names of its parent, that one's parent, and so on
 * @param repeated the stamps of lost output that it is allowed to repeat
 */
public record Ancestry(String family, List<String> ancestors, List<Stamp> repeated) {
  /** With {@code republish}, the fork may repeat all that its parent's restores found lost. */
  public static Ancestry ofFork(Store store, History parent, boolean republish) throws IOException {
    Submission submission = parent.version().submission();
    List<String> ancestors = new ArrayList<>(List.of(submission.name()));
    List<Stamp> repeated = new ArrayList<>();
    if (submission.ancestry() != null) {
      ancestors.addAll(submission.ancestry().ancestors);
      repeated.addAll(submission.ancestry().repeated);
    }
    for (Pedigree.Restore restore : parent.pedigree().restores()) {
      repeated.addAll(republish ? restore.lost() : restore.accepted());
    }
    return new Ancestry(familyOf(store, submission), ancestors, repeated);
  }

  /** An id that a submitted pipeline shares with its forks and their forks, and with no other. */
  public static String familyOf(Store store, Submission submission) throws IOException {
    return submission.ancestry() != null
        ? submission.ancestry().family
        : submission.uniqueName(store);
  }
}
