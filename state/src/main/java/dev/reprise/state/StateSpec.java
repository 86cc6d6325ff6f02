package dev.reprise.state;

import dev.reprise.state.run.HashRange;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.upload.EpochPacks;
import dev.reprise.store.upload.Uploads;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one task's state starts from, and where its changes go.
 *
 * @param runs newest first
 * @param uploads must write to the engine's store, since spilled state is read back from there
 * @param nameInEpoch gives a fresh object name at each call, from any thread
 * @param packs what a barrier's small runs go to, or null to give each run its own object
 * @param lag how far the runs that captures read may fall behind the task's merges
 */
public record StateSpec(
    int keyGroups,
    int firstKeyGroup,
    int lastKeyGroup,
    List<Run> runs,
    Uploads uploads,
    LongFunction<String> nameInEpoch,
    @Nullable EpochPacks packs,
    Lag lag) {

  /** For how long captures may read a merge's inputs in place of its output. */
  @FunctionalInterface
  public interface Lag {
    Lag NONE = () -> 0;

    int SINCE_LEVEL = 7;

    long millis();

    /**
     * The oldest capture keeps up to that much of earlier flushes, which no expiry frees. So it is
     * a small part of the retention, and none where captures must keep to a budget or the store has
     * been full.
     */
    static Lag of(Submission submission, int level, BooleanSupplier storeWasFull) {
      Retention retention = submission.retention();
      return level < SINCE_LEVEL
              || submission.capture().isEmpty()
              || retention.budgetBytes() != Retention.NO_BUDGET
          ? NONE
          : () -> storeWasFull.getAsBoolean() ? 0 : retention.millis() / 8;
    }
  }

  public StateSpec(
      int keyGroups,
      int firstKeyGroup,
      int lastKeyGroup,
      List<Run> runs,
      Uploads uploads,
      LongFunction<String> nameInEpoch,
      @Nullable EpochPacks packs) {
    this(keyGroups, firstKeyGroup, lastKeyGroup, runs, uploads, nameInEpoch, packs, Lag.NONE);
  }

  public StateSpec(
      int keyGroups,
      int firstKeyGroup,
      int lastKeyGroup,
      List<Run> runs,
      Uploads uploads,
      LongFunction<String> nameInEpoch) {
    this(keyGroups, firstKeyGroup, lastKeyGroup, runs, uploads, nameInEpoch, null);
  }

  HashRange range() {
    return HashRange.ofGroups(firstKeyGroup, lastKeyGroup, keyGroups);
  }
}
