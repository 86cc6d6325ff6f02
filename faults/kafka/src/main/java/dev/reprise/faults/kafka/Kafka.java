package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.faults.rig.Wait;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** The broker as an outsider sees it, through stock clients and none of Reprise's code. */
public final class Kafka implements AutoCloseable {
  private final Map<String, Object> settings;
  private final Admin admin;
  private final short replicas;

  /** Returns once every broker is up. */
  public Kafka(Brokers broker) throws ExecutionException, InterruptedException {
    replicas = (short) broker.count();
    settings = Map.of("bootstrap.servers", broker.address(), "enable.metrics.push", false);
    admin = Admin.create(settings);
    var patiently = new DescribeClusterOptions().timeoutMs(180_000);
    while (admin.describeCluster(patiently).nodes().get().size() < replicas) {
      Thread.sleep(20);
    }
  }

  public Admin admin() {
    return admin;
  }

  public void create(String topic, int partitions) throws ExecutionException, InterruptedException {
    create(new NewTopic(topic, partitions, replicas));
  }

  public void create(NewTopic topic) throws ExecutionException, InterruptedException {
    admin.createTopics(List.of(topic)).all().get();
    awaitLeaders(topic.name(), topic.numPartitions());
  }

  /** Gives a topic so many partitions in all. */
  public void grow(String topic, int partitions) throws ExecutionException, InterruptedException {
    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(partitions))).all().get();
    awaitMetadata();
  }

  /**
   * Returns once every broker has acted on the changes so far, such as to settings, quotas and
   * passwords. A broker takes changes in order, but within one batch it acts on topics first. So
   * this waits for two new topics, the second of which is in a later batch.
   */
  public void awaitMetadata() throws ExecutionException, InterruptedException {
    for (int i = 0; i < 2; i++) {
      create("barrier-" + UUID.randomUUID(), replicas);
    }
  }

  /** Returns once every coordinator answers. Kafka makes their topics when it is first asked. */
  public void awaitCoordinators() throws IOException, InterruptedException {
    for (int partition = 0; partition < replicas; partition++) {
      String id = "probe-" + partition; // Their hash codes are consecutive.
      if (!Wait.until(
          Duration.ofMinutes(3),
          () ->
              succeeds(admin.fenceProducers(List.of(id)).all())
                  && succeeds(admin.listConsumerGroupOffsets(id).all()))) {
        throw new IOException(id + " has no coordinator");
      }
    }
  }

  private static boolean succeeds(KafkaFuture<?> call) throws InterruptedException {
    try {
      call.get();
      return true;
    } catch (ExecutionException _) {
      return false;
    }
  }

  /**
   * A batch sent before its partition has a leader can be overtaken by the next, and is then lost.
   */
  private void awaitLeaders(String topic, int partitions) throws InterruptedException {
    Map<TopicPartition, OffsetSpec> ends = new HashMap<>();
    for (int partition = 0; partition < partitions; partition++) {
      ends.put(new TopicPartition(topic, partition), OffsetSpec.latest());
    }
    while (!succeeds(admin.listOffsets(ends).all())) {
      Thread.sleep(20);
    }
  }

  /** Gives a client a quota, such as {@code consumer_byte_rate}. */
  public void limit(String clientId, String quota, double rate)
      throws ExecutionException, InterruptedException {
    var client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, clientId));
    var change =
        new ClientQuotaAlteration(client, List.of(new ClientQuotaAlteration.Op(quota, rate)));
    admin.alterClientQuotas(List.of(change)).all().get();
    awaitMetadata();
  }

  public Producer<String, String> producer(Map<String, Object> more) {
    return new KafkaProducer<>(with(more), new StringSerializer(), new StringSerializer());
  }

  private Map<String, Object> with(Map<String, Object> more) {
    Map<String, Object> all = new HashMap<>(settings);
    all.putAll(more);
    return all;
  }

  /** Reads all that is in a topic, or only what is committed. */
  public void read(String topic, boolean committed, Consumer<ConsumerRecord<byte[], byte[]>> each) {
    Map<String, Object> more =
        Map.of(
            "isolation.level",
            committed ? "read_committed" : "read_uncommitted",
            "auto.offset.reset",
            "earliest",
            "fetch.max.wait.ms",
            10);
    var bytes = new ByteArrayDeserializer();
    try (var consumer = new KafkaConsumer<>(with(more), bytes, bytes)) {
      var partitions =
          consumer.partitionsFor(topic).stream()
              .map(partition -> new TopicPartition(topic, partition.partition()))
              .toList();
      consumer.assign(partitions);
      var ends = consumer.endOffsets(partitions).entrySet();
      while (ends.stream().anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        consumer.poll(Duration.ofMillis(100)).forEach(each);
      }
    }
  }

  /** A topic's committed records. */
  public List<ConsumerRecord<byte[], byte[]>> records(String topic) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    read(topic, true, records::add);
    return records;
  }

  public static String id(ConsumerRecord<?, ?> record) {
    return new String(record.headers().lastHeader("reprise-id").value(), UTF_8);
  }

  /** Whether any holds records, and not only offsets. False too if a broker does not say. */
  public boolean hasOpenTransaction() throws InterruptedException {
    var open = new ListTransactionsOptions().filterStates(List.of(TransactionState.ONGOING));
    try {
      var listed = admin.listTransactions(open.timeoutMs(1000)).all().get();
      var ids = listed.stream().map(TransactionListing::transactionalId).toList();
      var soon = new DescribeTransactionsOptions().timeoutMs(1000);
      return admin.describeTransactions(ids, soon).all().get().values().stream()
          .flatMap(each -> each.topicPartitions().stream())
          .anyMatch(partition -> !partition.topic().startsWith("__"));
    } catch (ExecutionException e) {
      return false;
    }
  }

  /** Tells whether any consumer group whose name matches has changed its offsets since now. */
  public Callable<Boolean> whenAGroupMoves(String names)
      throws ExecutionException, InterruptedException {
    Map<String, ListConsumerGroupOffsetsSpec> groups = new HashMap<>();
    admin.listGroups().all().get().stream()
        .filter(group -> group.groupId().matches(names))
        .forEach(group -> groups.put(group.groupId(), new ListConsumerGroupOffsetsSpec()));
    var before = admin.listConsumerGroupOffsets(groups).all().get();
    return () -> !admin.listConsumerGroupOffsets(groups).all().get().equals(before);
  }

  /** Whether every partition has all its replicas in step. False too if a broker does not say. */
  public boolean isInSync() throws InterruptedException {
    try {
      var names = admin.listTopics(new ListTopicsOptions().listInternal(true)).names().get();
      return admin.describeTopics(names).allTopicNames().get().values().stream()
          .flatMap(topic -> topic.partitions().stream())
          .allMatch(partition -> partition.isr().size() == replicas);
    } catch (ExecutionException e) {
      return false;
    }
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }
}
