package dev.reprise.kafka;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a consumer group the offsets of commits: one call at a time, and always the newest. */
final class GroupOffsets {
  private static final Logger LOG = LoggerFactory.getLogger(GroupOffsets.class);

  /** Less than a node gives its tasks to stop. */
  private static final long CLOSING_MILLIS = 2_500;

  private final Function<Map<TopicPartition, OffsetAndMetadata>, CompletionStage<Void>> group;
  private final AtomicReference<@Nullable Map<TopicPartition, OffsetAndMetadata>> unsent =
      new AtomicReference<>();
  private CompletableFuture<Void> told = CompletableFuture.completedFuture(null);
  private volatile boolean failing;

  GroupOffsets(Function<Map<TopicPartition, OffsetAndMetadata>, CompletionStage<Void>> group) {
    this.group = group;
  }

  void tell(Map<TopicPartition, OffsetAndMetadata> offsets) {
    if (unsent.getAndSet(offsets) == null) {
      told =
          told.thenCompose(_ -> group.apply(Objects.requireNonNull(unsent.getAndSet(null))))
              .handle((_, failure) -> {
                if (failure != null && !failing) {
                  LOG.warn(
                      "Offsets were not committed to the consumer group, so it shows too much lag:"
                          + " {}",
                      Objects.requireNonNullElse(failure.getCause(), failure).getClass());
                }
                failing = failure != null;
                return null;
              });
    }
  }

  /**
   * Waits a little for the last offsets to arrive, since another run may start from them. A call
   * that takes longer goes on, and only its end runs {@code then}.
   */
  void finish(Runnable then) {
    told = told.thenRun(then);
    try {
      told.get(CLOSING_MILLIS, TimeUnit.MILLISECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.warn("The last offsets have not yet reached the consumer group");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
