package dev.reprise.faults.kafka;

import static dev.reprise.faults.kafka.Rig.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.apache.kafka.common.requests.TransactionResult.ABORT;
import static org.apache.kafka.common.requests.TransactionResult.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Sink;
import dev.reprise.kafka.KafkaConnector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The sink, when real brokers end a transaction differently in different partitions. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class TornIT {
  private static final String UP = "brokers";
  private static final int RECORDS = 2000;
  private static final int MIDWAY = 1500;

  @TempDir static Path dir;
  private static Brokers brokers;
  private static Kafka kafka;

  @BeforeAll
  static void start() throws Exception {
    brokers = new Brokers(dir, 2, Brokers.Controller.APART);
    kafka = new Kafka(brokers);
    // Kafka makes its own topics when they are first asked for.
    kafka.admin().fenceProducers(List.of("first")).all().get();
    kafka.admin().listConsumerGroupOffsets("first").all().get();
  }

  @AfterAll
  static void stop() {
    kafka.close();
    brokers.close();
  }

  private static String key(int number) {
    return "k" + number % 50;
  }

  private interface Step {
    void run() throws Exception;
  }

  /** A topic of three partitions, whose epochs are runs of numbers. */
  private static final class Output {
    final String topic;
    final String id;
    private final IntFunction<String> keys;
    Instant committed = Instant.now();
    private final List<String> notes = new CopyOnWriteArrayList<>();
    int lastRecordBytes = 100;
    int stepAt = MIDWAY;
    Sink.Commits commits = (_, _) -> {};

    Output(String topic, IntFunction<String> keys) throws Exception {
      this.topic = topic;
      this.keys = keys;
      id = "reprise-test-" + topic + "-0";
      kafka.create(topic, 3);
    }

    TopicPartition partition(int number) {
      return new TopicPartition(topic, number);
    }

    /** Gives a new sink the epoch, and takes a step while its transaction is open. */
    void publish(int epoch, Step midway) throws IOException {
      var part =
          new Sink.Part() {
            @Override
            public String name() {
              return "part";
            }

            @Override
            public int task() {
              return 0;
            }

            @Override
            public long records() {
              return RECORDS;
            }

            @Override
            public void noteBegun(String place) {
              notes.add(epoch + " " + place);
            }

            @Override
            public boolean wasBegun(String place) {
              return notes.contains(epoch + " " + place);
            }

            @Override
            public void readInto(Sink.Receiver receiver) throws IOException {
              for (int i = 0; i < RECORDS; i++) {
                if (i == stepAt) {
                  take(midway);
                }
                int n = (epoch - 1) * RECORDS + i;
                byte[] key = keys.apply(n) == null ? null : keys.apply(n).getBytes(UTF_8);
                receiver.accept(
                    "" + n,
                    new Message(
                        key, new byte[i == RECORDS - 1 ? lastRecordBytes : 100], List.of(), -1));
              }
            }
          };
      try (Sink sink = open()) {
        sink.publish(new Sink.Output("test", epoch, committed, List.of(part), commits));
      }
    }

    Sink open() throws IOException {
      return new KafkaConnector()
          .sink(
              new Address(
                  brokers.address() + "/" + topic, Map.of("batch.size", "16000"), "p", topic));
    }

    private static void take(Step step) throws IOException {
      try {
        step.run();
      } catch (IOException e) {
        throw e;
      } catch (Exception e) {
        throw new AssertionError(e);
      }
    }

    void publish(int epoch) throws IOException {
      publish(epoch, () -> {});
    }

    /** Tries again, as a leader does, since Kafka is still moving partitions. */
    void publishInTime(int epoch) throws Exception {
      eventually(() -> catchIOException(() -> publish(epoch)) == null);
    }

    /** The leader dies after the step. */
    void dieIn(int epoch, Step step) {
      Step last =
          () -> {
            step.run();
            throw new IOException("killed");
          };
      assertThatThrownBy(() -> publish(epoch, last)).hasRootCauseMessage("killed");
    }

    Meddler meddler() throws Exception {
      return new Meddler(kafka.admin(), id);
    }

    void end(int partition, TransactionResult result) throws Exception {
      assertThat(meddler().end(partition(partition), result)).isEqualTo(Errors.NONE);
    }

    void fence() throws Exception {
      kafka.admin().fenceProducers(List.of(id)).all().get();
    }

    /** The sink's committed records, in order, by partition and key. */
    Map<String, List<Integer>> byKey() {
      return kafka.records(topic).stream()
          .filter(record -> record.headers().lastHeader("reprise-id") != null)
          .collect(
              groupingBy(
                  record -> record.partition() + Arrays.toString(record.key()),
                  mapping(record -> Integer.parseInt(Kafka.id(record)), toList())));
    }

    List<Integer> numbers() {
      return byKey().values().stream().flatMap(List::stream).sorted().toList();
    }

    void assertHolds(int epochs) {
      assertThat(numbers().size()).isEqualTo(epochs * RECORDS);
      assertThat(numbers()).isEqualTo(IntStream.range(0, epochs * RECORDS).boxed().toList());
      byKey().values().forEach(ofOneKey -> assertThat(ofOneKey).isSorted());
    }

    void deleteRecords() throws Exception {
      var all = RecordsToDelete.beforeOffset(-1);
      var each = Map.of(partition(0), all, partition(1), all, partition(2), all);
      kafka.admin().deleteRecords(each).all().get();
    }

    List<String> groups() throws Exception {
      var all = kafka.admin().listGroups().all().get().stream().map(GroupListing::groupId);
      return all.filter(group -> group.startsWith("reprise-test-" + topic + "-")).toList();
    }

    void assertRefuses(int epoch, String reason) {
      List<Integer> before = numbers();
      assertThatThrownBy(() -> publish(epoch))
          .rootCause()
          .hasMessageContainingAll(reason, "--group " + id, "--reset-offsets");
      assertThat(numbers()).isEqualTo(before);
    }

    /** What the refusal's command does, but to every group. */
    void reset() throws Exception {
      var any = new OffsetAndMetadata(1000);
      var each = Map.of(partition(0), any, partition(1), any, partition(2), any);
      for (String group : groups()) {
        kafka.admin().alterConsumerGroupOffsets(group, each).all().get();
      }
    }
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void whatOnlySomePartitionsCommittedIsNotSentAgain() throws Exception {
    for (var out : List.of(new Output("keyed", TornIT::key), new Output("keyless", _ -> null))) {
      out.publish(1);
      out.dieIn(2, () -> out.end(0, COMMIT));
      out.fence();
      assertThat(out.numbers().size()).isGreaterThan(RECORDS);
      kafka.admin().createPartitions(Map.of(out.topic, NewPartitions.increaseTo(5))).all().get();
      out.dieIn(2, () -> out.end(1, COMMIT));
      out.publish(2);
      out.publishInTime(3);
      out.assertHolds(3);
    }
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void whatOnePartitionAbortedIsSentAgainThoughTheCoordinatorWouldCommit() throws Exception {
    var out = new Output("aborted", TornIT::key);
    var _ = catchIOException(() -> out.publish(1, () -> out.end(1, ABORT)));
    out.publish(1);
    out.dieIn(
        2,
        () -> {
          out.end(2, ABORT);
          out.meddler().commit();
        });
    out.publish(2);
    out.assertHolds(2);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void otherWritersAreNeitherCountedNorWaitedFor() throws Exception {
    var out = new Output("shared", TornIT::key);
    try (var other = kafka.producer(Map.of("transactional.id", "other"))) {
      Step write =
          () -> {
            for (int partition = 0; partition < 3; partition++) {
              other.send(new ProducerRecord<>("shared", partition, "k", "x".repeat(90_000))).get();
            }
          };
      other.initTransactions();
      other.beginTransaction();
      write.run();
      out.publish(1, write);
      out.dieIn(
          2,
          () -> {
            write.run();
            out.end(1, COMMIT);
          });
      out.publish(2, write);
      other.commitTransaction();
      other.beginTransaction();
      write.run(); // It waits for the commit to reach every partition.
      other.abortTransaction();
    }
    out.assertHolds(2);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void whatCompactionHasRemovedSinceIsNotSentAgain() throws Exception {
    var out = new Output("compact", TornIT::key);
    out.dieIn(1, () -> out.end(0, COMMIT));
    out.fence();
    List<Integer> seen = new ArrayList<>(out.numbers());
    configure(
        "compact",
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    try (var other = kafka.producer(Map.of())) {
      // Until the aborted records are gone, and all but the last committed one of each key.
      eventually(() -> {
        for (int partition = 0; partition < 3; partition++) {
          var _ = other.send(new ProducerRecord<>("compact", partition, "roll", ""));
        }
        List<String> left = new ArrayList<>();
        kafka.read("compact", false, record -> left.add(new String(record.key(), UTF_8)));
        left.removeIf("roll"::equals);
        return left.size() == seen.stream().map(TornIT::key).distinct().count();
      });
    }
    configure("compact", Map.of("cleanup.policy", "delete", "segment.ms", "1000000"));
    List<Integer> compacted = out.numbers();
    seen.removeAll(compacted);
    assertThat(seen).isNotEmpty();

    out.publish(1);
    seen.addAll(out.numbers());
    assertThat(seen.stream().sorted()).isEqualTo(IntStream.range(0, RECORDS).boxed().toList());
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aRecordThatIsRefusedAgainAndAgainLeavesFewAbortedCopiesOfTheOthers() throws Exception {
    var out = new Output("refusing", TornIT::key);
    out.lastRecordBytes = 2 << 20;
    for (int tries = 0; tries < 8; tries++) {
      assertThatThrownBy(() -> out.publish(1)).hasMessageContaining("max.message.bytes");
    }
    var written = new AtomicInteger();
    kafka.read("refusing", false, _ -> written.incrementAndGet());
    assertThat(written.get()).as("the first try's, and the rest's").isLessThan(3 * RECORDS);

    configure("refusing", Map.of("max.message.bytes", "" + (4 << 20)));
    out.publishInTime(1);
    out.assertHolds(1);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anEpochWithWhichAnotherNameTookOverIsCheckedAndNotSkipped() throws Exception {
    var out = new Output("handed", TornIT::key);
    try (Sink sink = out.open()) {
      sink.handOver(new Sink.Output("test", 9, Instant.ofEpochMilli(77), List.of()));
    }
    List<String> checked = new CopyOnWriteArrayList<>();
    out.commits = (epoch, time) -> checked.add(epoch + " at " + time.toEpochMilli());
    out.publish(1);
    assertThat(checked).containsExactly("9 at 77");
    out.assertHolds(1);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aMarkerThatIsGoneIsMissedWhateverTheLeadersClockSaid() throws Exception {
    var out = new Output("fast", TornIT::key);
    out.committed = Instant.now().plus(Duration.ofDays(1));
    out.publish(1);
    kafka.admin().deleteConsumerGroups(out.groups()).all().get();
    out.assertRefuses(1, "may have expired");
  }

  /**
   * Leaves Kafka as a broker whose clock is days ahead does: the topic has records, and neither a
   * marker nor the lane's producer is known, though the epoch is young.
   */
  private static Output begunAndForgotten(String topic) throws Exception {
    var out = new Output(topic, TornIT::key);
    try (var other = kafka.producer(Map.of())) {
      other.send(new ProducerRecord<>(topic, "x")).get();
    }
    out.stepAt = 0;
    out.dieIn(1, () -> {});
    kafka.admin().deleteConsumerGroups(out.groups()).all().get();
    return out;
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aMarkerThatIsGoneIsMissedWhateverTheBrokersClockSaid() throws Exception {
    var out = begunAndForgotten("ahead");
    out.assertRefuses(1, "may have expired");
    out.reset();
    out.publish(1);
    out.assertHolds(1);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anEarlierEpochsMarkerIsNotMissed() throws Exception {
    var out = begunAndForgotten("quiet");
    out.publish(2);
    assertThat(out.numbers()).hasSize(RECORDS);
  }

  private static void configure(String topic, Map<String, String> settings) throws Exception {
    var changes =
        settings.entrySet().stream()
            .map(each -> new ConfigEntry(each.getKey(), each.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    var owner = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    kafka.admin().incrementalAlterConfigs(Map.of(owner, changes)).all().get();
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void retentionStopsOnlyAnEpochThatItHasMadeUnknowable() throws Exception {
    var out = new Output("short", TornIT::key);
    out.publish(1);
    out.deleteRecords();
    out.publish(1);
    assertThat(out.numbers()).isEmpty();

    out.dieIn(2, () -> out.end(0, COMMIT));
    out.fence();
    out.deleteRecords();
    out.assertRefuses(2, "has deleted what would show it");
    out.reset();
    out.publish(2);
    assertThat(out.numbers()).hasSize(RECORDS);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aMarkerThatIsGoneStopsAnEpochThatMayHaveBeenPublished() throws Exception {
    var out = new Output("expired", TornIT::key);
    out.committed = Instant.now().minus(Duration.ofDays(8));
    out.publish(1); // Nothing can have been published to an empty topic.
    Instant longAgo = out.committed;
    out.committed = Instant.now();
    kafka.admin().deleteConsumerGroups(out.groups()).all().get();
    out.assertRefuses(1, "may have expired");

    // By then Kafka has forgotten the producer too, and the topic might be anyone's.
    var late = new Output("forgotten", TornIT::key);
    try (var other = kafka.producer(Map.of())) {
      other.send(new ProducerRecord<>("forgotten", "x")).get();
    }
    late.committed = longAgo;
    late.assertRefuses(1, "may have expired");
    late.committed = Instant.now();
    late.assertRefuses(1, "may have expired");
    late.reset();
    late.publish(1);
    late.assertHolds(1);
  }

  /** Kafka 4.4 takes a partition with no leader for a deleted one, and ends nothing there. */
  @Test
  @ResourceLock(UP)
  void transactionsThatKafkaLeavesOpenForGoodAreEnded() throws Exception {
    var committed = new Output("hung-commit", TornIT::key);
    var aborted = new Output("hung-abort", TornIT::key);
    var marked = new Output("hung-marker", TornIT::key);
    marked.publish(1);
    Map<TopicPartition, Integer> homes = new HashMap<>();
    for (int number = 0; number < 3; number++) {
      homes.put(committed.partition(number), number == 1 ? 2 : 1);
      homes.put(aborted.partition(number), number == 1 ? 2 : 1);
    }
    for (int number = 0; number < 2; number++) {
      homes.put(new TopicPartition("__transaction_state", number), 1);
      homes.put(new TopicPartition("__consumer_offsets", number), 2);
    }
    move(homes);

    var commit = new AtomicReference<Meddler>();
    committed.dieIn(1, () -> commit.set(committed.meddler()));
    aborted.dieIn(1, () -> {});
    var dying = kafka.producer(Map.of("transactional.id", marked.id));
    dying.initTransactions();
    dying.beginTransaction();
    dying.sendOffsetsToTransaction(
        Map.of(marked.partition(0), new OffsetAndMetadata(9)), group(marked.id));
    dying.close(Duration.ZERO);
    brokers.kill(1);
    eventually(() -> answer(kafka.admin().describeCluster().nodes()).size() == 1);
    commit.get().commit();
    aborted.fence();
    marked.fence();
    brokers.start();

    for (var out : List.of(committed, aborted)) {
      var hung = out.partition(1);
      eventually(() -> answer(kafka.admin().describeCluster().nodes()).size() == 2);
      assertThat(
              kafka
                  .admin()
                  .describeProducers(List.of(hung))
                  .all()
                  .get()
                  .get(hung)
                  .activeProducers())
          .as("Kafka has left it open")
          .anyMatch(state -> state.currentTransactionStartOffset().isPresent());
      out.publishInTime(1);
      out.publishInTime(2);
      out.assertHolds(2);
    }
    marked.publishInTime(1);
    marked.publishInTime(2);
    marked.assertHolds(2);
  }

  @SuppressWarnings("removal") // The other way needs a consumer that has joined.
  private static ConsumerGroupMetadata group(String id) {
    return new ConsumerGroupMetadata(id);
  }

  /** Leaves each partition with one replica, on that broker. */
  private static void move(Map<TopicPartition, Integer> homes) throws Exception {
    Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
    homes.forEach((partition, broker) ->
        moves.put(partition, Optional.of(new NewPartitionReassignment(List.of(broker)))));
    kafka.admin().alterPartitionReassignments(moves).all().get();
    eventually(() -> answer(kafka.admin().listPartitionReassignments().reassignments()).isEmpty());
    // Each broker hears of it in its own time, and before it hears of a later topic.
    kafka.create("moved", 2);
  }

  private static <T> T answer(KafkaFuture<T> question) {
    return question.toCompletionStage().toCompletableFuture().join();
  }
}
