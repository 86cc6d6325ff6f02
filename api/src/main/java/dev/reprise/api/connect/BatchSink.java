package dev.reprise.api.connect;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sink that takes many epochs in one commit of its own, as a table in a data lake must. It says
 * which epoch it has, and Reprise checks that and gives it only what follows. It runs on the
 * leader, and does not slow the pipeline's other outputs.
 */
public interface BatchSink extends Sink {
  /** An epoch, as {@link Output} names it. */
  record PublishedEpoch(long epoch, Instant committed) {}

  /**
   * Says that {@link #publishAll} has added nothing, because only writing showed that some keys
   * name one row. {@link #storedKeys} now says so, and Reprise puts the epochs in order again.
   */
  final class KeysMerged extends IOException {
    private static final long serialVersionUID = 1;

    public KeysMerged() {
      super("some of the epochs' keys have turned out to name one row");
    }
  }

  /** The last epoch of that {@link Output#publisher} which is durable here, or null if none is. */
  @Nullable PublishedEpoch lastPublished(String publisher) throws IOException;

  /**
   * Adds these epochs and notes the last of them, in one atomic step. Another node may be doing the
   * same, so it must add nothing and throw unless {@link #lastPublished} is still {@code after}.
   *
   * @param outputs in order. Epochs that have no records for this sink are left out, but for the
   *     first of a fork, a step back or a restore. That may have no parts, and must still be noted
   */
  void publishAll(@Nullable PublishedEpoch after, List<Output> outputs) throws IOException;

  /** How long to gather epochs between two calls while the pipeline runs, up to ten minutes. */
  default Duration interval() {
    return Duration.ZERO;
  }

  /** All the steps for one epoch, as for a test. Reprise does not call it. */
  @Override
  default void publish(Output output) throws IOException {
    PublishedEpoch last = lastPublished(output.publisher());
    if (last == null || last.epoch() < output.epoch()) {
      publishAll(last, List.of(output));
    }
  }
}
