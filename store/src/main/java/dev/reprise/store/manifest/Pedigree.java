package dev.reprise.store.manifest;

import dev.reprise.store.StoreHome;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What tells a pipeline's history from the others that copies of its store may have.
 *
 * @param homes where it may run, as {@link StoreHome} gives them. There is none until a release
 *     after 0.4.0 has led it
 * @param token that of the newest attempt
 * @param restores oldest first. Each ends one timeline and begins another
 */
public record Pedigree(List<String> homes, @Nullable String token, List<Restore> restores) {
  public static final Pedigree NONE = new Pedigree(List.of(), null, List.of());

  /** The timeline of a pipeline that has never been restored. */
  public static final String FIRST_TIMELINE = "";

  /**
   * What an operator agreed to in one restore.
   *
   * @param timeline a random name for the history from here on
   * @param afterEpoch the last epoch of the timeline before
   * @param afterAttempt the new timeline numbers its attempts above this
   * @param lost the stamps of other histories that the restore found
   * @param accepted those of them in spite of which a place may be written to
   * @param republished the outputs that start afresh under names of this timeline's own
   * @param unproven the URLs of such places of a pipeline that had ended, for its forks to decide
   *     on
   */
  public record Restore(
      String timeline,
      long afterEpoch,
      long afterAttempt,
      List<Stamp> lost,
      List<Stamp> accepted,
      List<String> republished,
      List<String> unproven) {}

  public String timeline() {
    return restores.isEmpty() ? FIRST_TIMELINE : restores.getLast().timeline;
  }

  public boolean isCopyAt(String home) {
    return homes.isEmpty() ? StoreHome.isAbandoned(home) : !homes.contains(home);
  }

  /** The timeline that last republished an output, whose name sets its notes apart; or null. */
  public @Nullable String republisher(String output) {
    return restores.reversed().stream()
        .filter(it -> it.republished.contains(output))
        .map(Restore::timeline)
        .findFirst()
        .orElse(null);
  }

  /** A record's id holds its attempt, so this skips those that a lost history may have had. */
  long attemptAfter(long last) {
    return 1 + Math.max(last, restores.isEmpty() ? 0 : restores.getLast().afterAttempt);
  }

  /** Whether a restore has left that timeline or found it lost, and so answered for all of it. */
  boolean hasLeft(String timeline) {
    boolean foundLost =
        restores.stream()
            .flatMap(it -> it.lost.stream())
            .anyMatch(stamp -> stamp.timeline().equals(timeline));
    return !timeline.equals(timeline()) && (lastEpochOf(timeline) >= 0 || foundLost);
  }

  /** The last epoch that this history can have from a timeline, or -1 if it was never on it. */
  long lastEpochOf(String timeline) {
    String current = FIRST_TIMELINE;
    for (Restore restore : restores) {
      if (current.equals(timeline)) {
        return restore.afterEpoch;
      }
      current = restore.timeline;
    }
    return current.equals(timeline) ? Long.MAX_VALUE : -1;
  }

  Pedigree withToken(@Nullable String drawn) {
    return new Pedigree(homes, drawn, restores);
  }

  Pedigree housedAt(List<String> places) {
    return new Pedigree(places, token, restores);
  }

  Pedigree after(Restore restore) {
    return new Pedigree(
        homes, token, Stream.concat(restores.stream(), Stream.of(restore)).toList());
  }
}
