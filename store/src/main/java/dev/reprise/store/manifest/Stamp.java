package dev.reprise.store.manifest;

import dev.reprise.store.Store;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Names one commit of one pipeline. Stamps are kept outside the store, in the places of outputs and
 * on nodes' disks, so they outlast a restore. A store that meets a stamp which it did not commit
 * has lost history.
 *
 * @param family as {@link Ancestry#familyOf} gives it
 * @param output the one that was given the epoch, or {@link #NO_OUTPUT}
 * @param timeline as {@link Pedigree#timeline} was when the stamp was left
 * @param token that of the epoch's attempt; null if release 0.4.0 or earlier committed it
 * @param committedMillis 0 in a mark of release 0.2.0. It is only ever tested for equality
 * @param attempt the number of the epoch's attempt, or 0 if it is not known
 */
public record Stamp(
    String family,
    String pipeline,
    String output,
    String timeline,
    long epoch,
    @Nullable String token,
    long committedMillis,
    long attempt) {
  /** Stands for the output in a stamp that came with no records. */
  public static final String NO_OUTPUT = "";

  /** For a commit whose attempt is not known. */
  public Stamp(
      String family,
      String pipeline,
      String output,
      String timeline,
      long epoch,
      @Nullable String token,
      long committedMillis) {
    this(family, pipeline, output, timeline, epoch, token, committedMillis, 0);
  }

  public static Stamp of(Store store, History history, Epoch epoch) throws IOException {
    Submission submission = history.version().submission();
    return new Stamp(
        Ancestry.familyOf(store, submission),
        submission.name(),
        NO_OUTPUT,
        history.pedigree().timeline(),
        epoch.number(),
        epoch.token(),
        epoch.commitMillis(),
        epoch.attempt());
  }

  public Stamp forOutput(String name) {
    return new Stamp(family, pipeline, name, timeline, epoch, token, committedMillis, attempt);
  }

  /** Whether records may have come with it. */
  public boolean hasOutput() {
    return !output.equals(NO_OUTPUT);
  }

  /** Whether its pipeline's history has this commit. The history must be the newer of the two. */
  public boolean isOf(History history) {
    if (epoch > history.pedigree().lastEpochOf(timeline)) {
      return false;
    }
    // Nothing is delivered to a place before its stamps are checked, so an epoch that has expired
    // is known by how far the deliveries got.
    return history
        .epoch(epoch)
        .map(own ->
            Objects.equals(own.token(), token)
                && (committedMillis == 0 || own.commitMillis() == committedMillis))
        .orElse(
            epoch <= (hasOutput() ? history.deliveries().of(output).epoch() : history.lastEpoch()));
  }
}
