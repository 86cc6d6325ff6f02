package dev.reprise.connect.sink;

import dev.reprise.api.connect.Sink;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** What a leader gives one output's committed parts to, an epoch at a time. */
public interface PartSink extends Closeable {
  /** Does ahead of time whatever the first epoch would otherwise wait for. */
  default void prepare() throws IOException {}

  /** Says how far each followed folder had been read by the end of the epoch that comes next. */
  default void noteRead(@Nullable String sealed) {}

  /** As {@link Sink#publish}. */
  void publish(CommittedParts output, PublishingNodes publishers, Receipt receipt)
      throws IOException;

  /** Deletes what was written ahead for epochs that will never come. It may follow the close. */
  default void clear() throws IOException {}

  /** As {@link Sink#handOver}. */
  void handOver(CommittedParts next) throws IOException;
}
