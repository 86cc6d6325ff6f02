package dev.reprise.kafka;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Asks the brokers about a URL's topics. */
final class Topics implements AutoCloseable {
  private final Settings settings;
  private final Admin admin;

  Topics(Settings settings) {
    this.settings = settings;
    this.admin = settings.admin();
  }

  /**
   * Each partition in order, with its topic's id, which a new topic of that name would not have.
   */
  KafkaFuture<Map<TopicPartition, String>> partitions() {
    return admin.describeTopics(settings.topics).allTopicNames().thenApply(this::partitions);
  }

  private Map<TopicPartition, String> partitions(Map<String, TopicDescription> topics) {
    Map<TopicPartition, String> ids = new LinkedHashMap<>();
    for (TopicDescription topic : settings.topics.stream().map(topics::get).toList()) {
      for (int partition = 0; partition < topic.partitions().size(); partition++) {
        ids.put(new TopicPartition(topic.name(), partition), topic.topicId().toString());
      }
    }
    return ids;
  }

  ListOffsetsResult askOffsets(
      Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation) {
    return admin.listOffsets(
        partitions.stream().collect(toMap(partition -> partition, _ -> spec)),
        new ListOffsetsOptions(isolation));
  }

  /** Leaves out a partition that has no such offset. */
  Map<TopicPartition, Long> offsets(
      Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation)
      throws IOException {
    return await(askOffsets(partitions, spec, isolation).all()).entrySet().stream()
        .filter(each -> each.getValue().offset() >= 0)
        .collect(toMap(Map.Entry::getKey, each -> each.getValue().offset()));
  }

  Map<TopicPartition, Long> offsetsOf(String group) throws IOException {
    Map<TopicPartition, Long> offsets = new HashMap<>();
    await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
        .forEach((partition, at) -> {
          if (at != null) {
            offsets.put(partition, at.offset());
          }
        });
    return offsets;
  }

  KafkaFuture<Void> setOffsets(String group, Map<TopicPartition, OffsetAndMetadata> offsets) {
    return admin.alterConsumerGroupOffsets(group, offsets).all();
  }

  <T> T await(KafkaFuture<T> answer) throws IOException {
    try {
      return answer.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      String topics = String.join(" or ", settings.topics);
      throw switch (e.getCause()) {
        case UnknownTopicOrPartitionException _ ->
            new IOException("Kafka at %s has no topic %s".formatted(settings.brokers(), topics));
        case TimeoutException cause ->
            new IOException(
                "Kafka at %s did not answer; check its address and security.protocol"
                    .formatted(settings.brokers()),
                cause);
        case null, default -> new IOException("Kafka at " + settings.brokers(), e.getCause());
      };
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
