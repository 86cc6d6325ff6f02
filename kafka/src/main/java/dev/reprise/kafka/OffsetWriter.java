package dev.reprise.kafka;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes a task's offsets to its group, unless a successor seems to have gone further. A task that
 * has been replaced can still hear of one commit, so a second shows that it has no successor. Its
 * first offsets are always written, as its pipeline may have stepped back.
 */
final class OffsetWriter {
  private final Supplier<CompletionStage<Map<TopicPartition, OffsetAndMetadata>>> read;
  private final Function<Map<TopicPartition, OffsetAndMetadata>, CompletionStage<Void>> write;

  /** Null if the next are to be written whatever the group has. */
  private volatile @Nullable Map<TopicPartition, OffsetAndMetadata> written;

  OffsetWriter(
      Supplier<CompletionStage<Map<TopicPartition, OffsetAndMetadata>>> read,
      Function<Map<TopicPartition, OffsetAndMetadata>, CompletionStage<Void>> write) {
    this.read = read;
    this.write = write;
  }

  /** The call before must have ended. */
  CompletionStage<Void> write(Map<TopicPartition, OffsetAndMetadata> offsets) {
    Map<TopicPartition, OffsetAndMetadata> own = written;
    if (own == null) {
      return send(offsets);
    }
    return read.get()
        .thenCompose(group -> {
          if (group.entrySet().stream()
              .noneMatch(at -> isBeyond(at, offsets) && isBeyond(at, own))) {
            return send(offsets);
          }
          written = null;
          return CompletableFuture.completedFuture(null);
        });
  }

  private CompletionStage<Void> send(Map<TopicPartition, OffsetAndMetadata> offsets) {
    return write.apply(offsets).thenRun(() -> written = offsets);
  }

  private static boolean isBeyond(
      Map.Entry<TopicPartition, OffsetAndMetadata> at,
      Map<TopicPartition, OffsetAndMetadata> others) {
    OffsetAndMetadata other = others.get(at.getKey());
    return other != null && at.getValue().offset() > other.offset();
  }
}
