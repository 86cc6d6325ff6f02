package dev.reprise.api.connect;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BatchSink} whose records need not pass through the leader. Each node writes its own
 * tasks' records where no reader sees them yet, and the leader makes them all visible in one
 * commit.
 */
public interface PreparingSink extends BatchSink {
  /**
   * Writes some tasks' parts of these epochs, and returns once that is durable. The same parts may
   * be prepared again, on any node and at any time, and only one result is committed. So each call
   * must write under new names.
   *
   * @param outputs in order. One call has all the parts of a {@link Part#task}, in every epoch
   * @return what {@link #commit} needs, such as a list of files. It must be under 16 MiB
   */
  byte[] prepare(List<Output> outputs) throws IOException;

  /**
   * As {@link #publishAll}, but it need not read the parts.
   *
   * @param prepared the results of calls to {@link #prepare} that had each part exactly once
   */
  void commit(@Nullable PublishedEpoch after, List<Output> outputs, List<byte[]> prepared)
      throws IOException;

  /**
   * Whether the nodes may share these epochs out. If not, the leader prepares them in one call, as
   * is needed to find each key's last row: a key may come from another task in the next epoch. It
   * does so anyway if several tasks wrote one key in an epoch.
   */
  default boolean preparesInParallel(List<Output> outputs) {
    return true;
  }

  /** Both steps in one place. */
  @Override
  default void publishAll(@Nullable PublishedEpoch after, List<Output> outputs) throws IOException {
    commit(after, outputs, List.of(prepare(outputs)));
  }
}
