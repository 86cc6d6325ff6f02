package dev.reprise.kafka;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;

/** Asks the brokers about a URL's topics. */
final class Topics implements AutoCloseable {
  private static final long STABLE_NANOS = 15_000_000_000L;

  private final Settings settings;
  private final Admin admin;
  private volatile @Nullable String clusterId;

  Topics(Settings settings) {
    this.settings = settings;
    this.admin = settings.admin();
  }

  /**
   * Where a partition is.
   *
   * @param topicId which a new topic of the same name would not have
   */
  record Place(Uuid topicId, @Nullable Node leader) {}

  static Node leader(TopicPartition partition, Map<TopicPartition, Place> places)
      throws IOException {
    Place place = places.get(partition);
    if (place == null || place.leader == null) {
      throw new IOException(partition + " has no leader");
    }
    return place.leader;
  }

  /** Every partition, in order. */
  KafkaFuture<Map<TopicPartition, Place>> partitions() {
    return admin.describeTopics(settings.topics).allTopicNames().thenApply(this::partitions);
  }

  private Map<TopicPartition, Place> partitions(Map<String, TopicDescription> topics) {
    Map<TopicPartition, Place> places = new LinkedHashMap<>();
    for (String name : settings.topics) {
      TopicDescription topic = Objects.requireNonNull(topics.get(name));
      for (TopicPartitionInfo each : topic.partitions()) {
        Node leader = each.leader() == null || each.leader().isEmpty() ? null : each.leader();
        places.put(new TopicPartition(name, each.partition()), new Place(topic.topicId(), leader));
      }
    }
    return places;
  }

  /** Leaves out a partition that has no such offset. */
  Map<TopicPartition, Long> offsets(
      Collection<TopicPartition> partitions, OffsetSpec spec, IsolationLevel isolation)
      throws IOException {
    var question = partitions.stream().collect(toMap(partition -> partition, _ -> spec));
    return await(admin.listOffsets(question, new ListOffsetsOptions(isolation)).all())
        .entrySet()
        .stream()
        .filter(each -> each.getValue().offset() >= 0)
        .collect(toMap(Map.Entry::getKey, each -> each.getValue().offset()));
  }

  String brokers() {
    return settings.brokers();
  }

  /** The groups that this login may see. */
  List<String> groups() throws IOException {
    return await(admin.listGroups().all()).stream().map(GroupListing::groupId).toList();
  }

  Map<TopicPartition, OffsetAndMetadata> offsetsOf(String group) throws IOException {
    var offsets =
        new HashMap<>(await(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata()));
    offsets.values().removeIf(Objects::isNull);
    return offsets;
  }

  /** The offsets that these groups have in a partition. */
  List<OffsetAndMetadata> offsetsIn(TopicPartition partition, List<String> groups)
      throws IOException {
    if (groups.isEmpty()) {
      return List.of();
    }
    var there = new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition));
    return await(
            admin
                .listConsumerGroupOffsets(groups.stream().collect(toMap(it -> it, _ -> there)))
                .all())
        .values()
        .stream()
        .map(it -> it.get(partition))
        .filter(Objects::nonNull)
        .toList();
  }

  boolean hasMembersBesides(String group, String instanceId) throws IOException {
    try {
      return await(admin.describeConsumerGroups(List.of(group)).all()).values().stream()
          .flatMap(described -> described.members().stream())
          .anyMatch(member -> !member.groupInstanceId().equals(Optional.of(instanceId)));
    } catch (IOException e) {
      if (e.getCause() instanceof GroupIdNotFoundException) {
        return false;
      }
      throw e;
    }
  }

  /** It is drawn at random, so that one which can't be reached does not fail every try. */
  Node anyBroker() throws IOException {
    List<Node> brokers = liveBrokers();
    return brokers.get(ThreadLocalRandom.current().nextInt(brokers.size()));
  }

  private List<Node> liveBrokers() throws IOException {
    List<Node> brokers = List.copyOf(await(admin.describeCluster().nodes()));
    if (brokers.isEmpty()) {
      throw new IOException("Kafka at %s has no live broker".formatted(settings.brokers()));
    }
    return brokers;
  }

  /** The topics whose {@code min.insync.replicas} is known to be 1. It never fails. */
  CompletableFuture<Set<String>> needingOneReplica() {
    var all = settings.topics.stream().map(it -> new ConfigResource(ConfigResource.Type.TOPIC, it));
    return admin
        .describeConfigs(all.toList())
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .thenApply(configs ->
            configs.entrySet().stream()
                .filter(it -> needsOneReplica(it.getValue()))
                .map(it -> it.getKey().name())
                .collect(toSet()))
        .exceptionally(_ -> Set.of());
  }

  private static boolean needsOneReplica(Config topic) {
    var least = topic.get("min.insync.replicas");
    return least != null && "1".equals(least.value());
  }

  /** Whether the brokers say that they have no topic for groups' offsets. */
  boolean lacksGroups() {
    try {
      await(admin.describeTopics(List.of("__consumer_offsets")).allTopicNames());
      return false;
    } catch (IOException e) {
      return e.getCause() instanceof UnknownTopicOrPartitionException;
    }
  }

  /** Whether they say that they are enough for that topic's replicas, so that it will be made. */
  boolean canHaveGroups() throws IOException {
    List<Node> brokers = liveBrokers();
    String any = brokers.getFirst().idString();
    return leastNumber(ConfigResource.Type.BROKER, any, "offsets.topic.replication.factor")
        .filter(replicas -> replicas <= brokers.size())
        .isPresent();
  }

  /** A group's offsets in these partitions, once no open transaction could change them. */
  Map<TopicPartition, OffsetAndMetadata> stableOffsetsOf(
      String group, Collection<TopicPartition> partitions) throws IOException {
    var question = Map.of(group, new ListConsumerGroupOffsetsSpec().topicPartitions(partitions));
    var stable = new ListConsumerGroupOffsetsOptions().requireStable(true);
    for (long start = System.nanoTime(); System.nanoTime() - start < STABLE_NANOS; ) {
      // The client leaves out a partition that is not stable, and gives null if it has no offset.
      var offsets =
          new HashMap<>(
              await(
                  admin
                      .listConsumerGroupOffsets(question, stable)
                      .partitionsToOffsetAndMetadata()));
      if (offsets.keySet().containsAll(partitions)) {
        offsets.values().removeIf(Objects::isNull);
        return offsets;
      }
      LockSupport.parkNanos(100_000_000);
    }
    throw new IOException(
        "the offsets of the group %s are part of a transaction that is still open; try again once it has ended"
            .formatted(group));
  }

  /**
   * Whether a transaction starts at a batch of the broker's own, and not at its first record. That
   * is so in Redpanda, which names itself in its cluster's id.
   */
  boolean opensTransactionsWithABatch() throws IOException {
    if (clusterId == null) {
      clusterId = String.valueOf(await(admin.describeCluster().clusterId()));
    }
    return clusterId.startsWith("redpanda.");
  }

  /** What each partition remembers of a producer, if anything. */
  Map<TopicPartition, ProducerState> producer(long id, Collection<TopicPartition> partitions)
      throws IOException {
    Map<TopicPartition, ProducerState> states = new HashMap<>();
    await(admin.describeProducers(partitions).all())
        .forEach((partition, all) ->
            all.activeProducers().stream()
                .filter(state -> state.producerId() == id)
                .forEach(state -> states.put(partition, state)));
    return states;
  }

  /** The least of a topic's or a broker's numeric settings, unless it will not say. */
  Optional<Long> leastNumber(ConfigResource.Type type, String name, String... keys)
      throws IOException {
    return settings(type, name, keys).map(Long::parseLong).min(Comparator.naturalOrder());
  }

  /** The values of those of a topic's or a broker's settings that it will tell. */
  Stream<String> settings(ConfigResource.Type type, String name, String... keys)
      throws IOException {
    var owner = new ConfigResource(type, name);
    Config config;
    try {
      config =
          Objects.requireNonNull(await(admin.describeConfigs(List.of(owner)).all()).get(owner));
    } catch (IOException e) {
      if (e.getCause() instanceof ApiException refusal
          && !(refusal instanceof RetriableException)) {
        return Stream.empty();
      }
      throw e;
    }
    return Stream.of(keys)
        .map(config::get)
        .filter(entry -> entry != null && entry.value() != null)
        .map(ConfigEntry::value);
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
        case UnknownTopicOrPartitionException cause ->
            new IOException(
                "Kafka at %s has no topic %s".formatted(settings.brokers(), topics), cause);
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
