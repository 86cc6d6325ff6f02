package dev.reprise.connect.sink;

import dev.reprise.api.connect.BatchSink;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Footprint;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader gives one output's committed parts to, in order. */
public interface PartSink extends Closeable {
  /** Does ahead of time whatever the first epoch would otherwise wait for. */
  default void prepare() throws IOException {}

  /** Whether the place remembers which commits were published there. */
  boolean keepsMarks();

  /** What the place remembers of a family's commits. */
  List<Footprint> footprints(String family) throws IOException;

  /**
   * As {@link dev.reprise.api.connect.Sink#publish}. A place that keeps marks gets the footprint
   * first.
   */
  void publish(CommittedParts output, Footprint commit, PublishingNodes publishers)
      throws IOException;

  /** For how long the last call of {@link #publish} went on after its records could be read. */
  default long tidyingMillis() {
    return 0;
  }

  /** Null unless it takes many epochs at once, and then as {@link BatchSink#interval}. */
  default @Nullable Duration batchInterval() {
    return null;
  }

  /** For one that takes many epochs at once. {@code commit} is that of the last. */
  default void publishAll(List<CommittedParts> epochs, Footprint commit, PublishingNodes publishers)
      throws IOException {
    throw new UnsupportedOperationException("it takes one epoch at a time");
  }

  /**
   * For an epoch with no records: throws {@link LostEpoch} if the place says that it lacks an
   * earlier one.
   */
  default void checkKept(CommittedParts next) throws IOException {}

  /**
   * Throws {@link LostEpoch} if the place says that it lacks what an epoch builds on.
   *
   * @param committedUrl the output's URL as that epoch committed
   */
  default void checkHas(
      CommittedParts next, String committedUrl, List<Amendment.Prerequisite> needed)
      throws IOException {}

  /**
   * * Has a place that keeps marks remember a commit that {@code output} is about to get, whether
   * or not that has records for the place.
   */
  default void note(Footprint commit, String output) throws IOException {}

  /** Says that no further epoch will come. It may follow the close. */
  default void clear() throws IOException {}
}
