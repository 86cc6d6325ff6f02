package dev.reprise.store.manifest;

import dev.reprise.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Where a fork comes from.
 *
 * @param family as {@link #familyOf} gave it for its parent
 * @param ancestors the names of its parent, that one's parent, and so on
 * @param repeated the stamps of other histories' output that it was allowed to write over
 * @param partedMillis when its parent had last committed, or had ended, as it was forked. It is 0
 *     if release 0.7.0 or an earlier one forked it
 */
public record Ancestry(
    String family, List<String> ancestors, List<Stamp> repeated, long partedMillis) {
  /**
   * Each fork numbers its attempts in a later block of so many. A pipeline that did nothing but
   * crash would take a year to use one up.
   */
  public static final long ATTEMPTS_A_FORK = 1_000_000;

  private static final String NAMESAKES = ".namesakes";

  /** Stands for every family, in a question about a place's marks. */
  public static final String EVERY_FAMILY = ".every";

  /**
   * With {@code republish}, the fork may repeat all that its parent's restores found lost.
   *
   * @param relatives the stamps of relatives that it may repeat too
   */
  public static Ancestry ofFork(
      Store store, History parent, boolean republish, List<Stamp> relatives) throws IOException {
    Submission submission = parent.version().submission();
    List<String> ancestors = new ArrayList<>(List.of(submission.name()));
    List<Stamp> repeated = new ArrayList<>(relatives);
    if (submission.ancestry() != null) {
      ancestors.addAll(submission.ancestry().ancestors);
      repeated.addAll(submission.ancestry().repeated);
    }
    for (Pedigree.Restore restore : parent.pedigree().restores()) {
      repeated.addAll(republish ? restore.lost() : restore.accepted());
    }
    long latest = parent.epoch(parent.lastEpoch()).map(Epoch::commitMillis).orElse(0L);
    return new Ancestry(
        familyOf(store, submission),
        ancestors,
        repeated.stream().distinct().toList(),
        Math.max(latest, parent.endMillis()));
  }

  /** Whether a relative of that name is this pipeline, or one that it descends from. */
  public static boolean leadsTo(String relative, Submission submission) {
    return relative.equals(submission.name())
        || (submission.ancestry() != null && submission.ancestry().ancestors.contains(relative));
  }

  /**
   * Whether a stamp of the family shows a write that is no part of this pipeline's past: neither it
   * nor an ancestor left it before they parted, and none of them took the place over from whoever
   * did.
   */
  public static boolean isOfAnotherFork(Stamp stamp, Submission submission) {
    Ancestry own = submission.ancestry();
    boolean itself = stamp.pipeline().equals(submission.name());
    if (own == null || itself) {
      return !itself;
    }
    boolean beside =
        stamp.hasOutput() && own.partedMillis > 0 && stamp.committedMillis() > own.partedMillis;
    return (beside || !own.ancestors.contains(stamp.pipeline())) && !own.repeated.contains(stamp);
  }

  /** Stands for all the families whose first pipelines had the name that this one's had. */
  public static String namesakesOf(Submission submission) {
    return Objects.requireNonNullElse(submission.family(), submission.name()) + NAMESAKES;
  }

  /** {@code wanted} is a family, {@link #EVERY_FAMILY}, or what {@link #namesakesOf} gave. */
  public static boolean isAmong(String family, String wanted) {
    return wanted.endsWith(NAMESAKES)
        ? family.startsWith(wanted.substring(0, wanted.length() - NAMESAKES.length()) + "-")
        : family.equals(wanted) || wanted.equals(EVERY_FAMILY);
  }

  /** An id that a submitted pipeline shares with its forks and their forks, and with no other. */
  public static String familyOf(Store store, Submission submission) throws IOException {
    return submission.ancestry() != null
        ? submission.ancestry().family
        : submission.uniqueName(store);
  }
}
