package dev.reprise.connect.sink;

import dev.reprise.store.manifest.Footprint;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** What a leader gives one output's committed parts to, an epoch at a time. */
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

  /** Has a folder remember a commit, whether or not that has records for it. */
  default void note(Footprint commit) throws IOException {}

  /** Says that no further epoch will come. It may follow the close. */
  default void clear() throws IOException {}
}
