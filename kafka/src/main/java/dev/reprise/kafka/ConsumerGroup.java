package dev.reprise.kafka;

import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads an input's {@link GroupState}, and writes a job's end to it. */
final class ConsumerGroup {
  private static final Logger LOG = LoggerFactory.getLogger(ConsumerGroup.class);

  private final Topics topics;
  final String name;
  private final String ends;

  /** An ACL may allow the group alone, and a broker logs each request that it denies. */
  private volatile boolean endsDenied;

  ConsumerGroup(Topics topics, String name) {
    this.topics = topics;
    this.name = name;
    ends = name + ".reprise-end";
  }

  CompletionStage<GroupState> ask() {
    return askEnds()
        .thenCompose(last ->
            topics
                .askOffsetsOf(name)
                .toCompletionStage()
                .thenApply(at -> new GroupState(at, last)));
  }

  private CompletionStage<Map<TopicPartition, OffsetAndMetadata>> askEnds() {
    if (endsDenied) {
      return CompletableFuture.completedFuture(Map.of());
    }
    return topics
        .askOffsetsOf(ends)
        .toCompletionStage()
        .exceptionallyCompose(failure -> {
          Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
          endsDenied = cause instanceof GroupAuthorizationException;
          return endsDenied ? askEnds() : CompletableFuture.failedFuture(failure);
        });
  }

  GroupState read() throws IOException {
    return topics.await(ask());
  }

  /** Where the next job starts, once no open transaction could change that. */
  Map<TopicPartition, OffsetAndMetadata> stablePositions(Collection<TopicPartition> partitions)
      throws IOException {
    return new GroupState(topics.stableOffsetsOf(name, partitions), topics.await(askEnds()))
        .positions();
  }

  /**
   * Notes a job's end, and brings the group up to it. Each write follows a read of its own, so if
   * one of them is held up until a later job has ended, the other group still has that job's end.
   */
  void end(Map<TopicPartition, OffsetAndMetadata> last, GroupState known) throws IOException {
    try {
      write(ends, reaching(last, known.offsets()), known.generation() + 1);
    } catch (IOException e) {
      if (e.getCause() == null || !isRefusal(e.getCause())) {
        throw e;
      }
      LOG.warn("Kafka refused the group {}, so a late write could move {} back", ends, name);
    }
    write(name, reaching(last, topics.offsetsOf(name)), 0);
  }

  /** Leaves out partitions in which the group is further on. */
  private static Map<TopicPartition, OffsetAndMetadata> reaching(
      Map<TopicPartition, OffsetAndMetadata> last, Map<TopicPartition, OffsetAndMetadata> group) {
    Map<TopicPartition, OffsetAndMetadata> left = new HashMap<>(last);
    left.entrySet()
        .removeIf(
            at -> group.getOrDefault(at.getKey(), at.getValue()).offset() > at.getValue().offset());
    return left;
  }

  private void write(String group, Map<TopicPartition, OffsetAndMetadata> offsets, long generation)
      throws IOException {
    if (!offsets.isEmpty()) {
      offsets.replaceAll((_, at) -> GroupState.stamped(at, generation));
      topics.await(topics.setOffsets(group, offsets));
    }
  }

  /** Whether asking again would not help. A login may fail only because its issuer is down. */
  static boolean isRefusal(Throwable cause) {
    return cause instanceof UnknownTopicOrPartitionException
        || (cause instanceof ApiException
            && !(cause instanceof RetriableException || cause instanceof AuthenticationException));
  }
}
