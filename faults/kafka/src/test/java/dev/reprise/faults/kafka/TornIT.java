package dev.reprise.faults.kafka;

import static dev.reprise.faults.kafka.NumberedOutput.RECORDS;
import static dev.reprise.faults.kafka.Rig.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.requests.TransactionResult.ABORT;
import static org.apache.kafka.common.requests.TransactionResult.COMMIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.faults.kafka.NumberedOutput.Moment;
import dev.reprise.faults.kafka.NumberedOutput.Step;
import dev.reprise.kafka.KafkaConnector;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The sink, when real brokers end a transaction differently in different partitions. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class TornIT {
  private static final String UP = "brokers";

  @TempDir static Path dir;
  private static Brokers brokers;
  private static Kafka kafka;

  @BeforeAll
  static void start() throws Exception {
    brokers = new Brokers(dir, 2, Brokers.Controller.APART, Brokers.PATIENT);
    kafka = new Kafka(brokers);
    kafka.awaitCoordinators();
  }

  @AfterAll
  static void stop() {
    kafka.close();
    brokers.close();
  }

  private static String key(int number) {
    return "k" + number % 50;
  }

  private static NumberedOutput keyed(String topic) throws Exception {
    return new NumberedOutput(brokers, kafka, topic, TornIT::key);
  }

  @ParameterizedTest
  @EnumSource
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void whatOnlySomePartitionsCommittedIsNotSentAgain(Moment moment) throws Exception {
    for (var out :
        List.of(
            keyed("keyed" + moment),
            new NumberedOutput(brokers, kafka, "keyless" + moment, _ -> null))) {
      out.publish(1);
      out.dieIn(2, moment, () -> out.end(0, COMMIT));
      out.fence();
      assertThat(out.numbers().size()).isGreaterThan(RECORDS);
      kafka.grow(out.topic, 5);
      out.dieIn(2, moment, () -> out.end(1, COMMIT));
      out.publish(2);
      out.publishInTime(3);
      out.assertHolds(3);
    }
  }

  @ParameterizedTest
  @EnumSource
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void whatOnePartitionAbortedIsSentAgainThoughTheCoordinatorWouldCommit(Moment moment)
      throws Exception {
    var out = keyed("aborted" + moment);
    var _ = catchIOException(() -> out.publish(1, () -> out.end(1, ABORT)));
    out.publish(1);
    out.dieIn(
        2,
        moment,
        () -> {
          out.end(2, ABORT);
          out.meddler().commit();
        });
    out.publish(2);
    out.assertHolds(2);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void whatAStrayMarkerCommitsUnderALiveSinkIsNotSentAgain() throws Exception {
    var out = keyed("stray");
    try (Sink sink = out.open()) {
      sink.publish(out.epoch(1, Step.NONE, Step.NONE));
      assertThatThrownBy(() -> sink.publish(out.epoch(2, () -> out.end(0, COMMIT), Step.NONE)))
          .hasStackTraceContaining("did not commit in stray-0");
    }
    out.publish(2);
    out.assertHolds(2);
  }

  /** A coordinator sends a marker again if it gets no answer, and the first may yet arrive. */
  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aLateCopyOfACommitMarkerCommitsNothingOfTheNextTransaction() throws Exception {
    var out = keyed("echoed");
    var earlier = new AtomicReference<Meddler>();
    Step echo = () -> earlier.get().end(out.partition(0), COMMIT);
    try (Sink sink = out.open()) {
      sink.publish(out.epoch(1, Step.NONE, () -> earlier.set(out.meddler())));
      var _ = catchIOException(() -> sink.publish(out.epoch(2, echo, Step.NONE)));
    }
    out.publish(2);
    out.assertHolds(2);
  }

  @ParameterizedTest
  @EnumSource
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void otherWritersAreNeitherCountedNorWaitedFor(Moment moment) throws Exception {
    var out = keyed("shared" + moment);
    try (var other =
        kafka.producer(
            Map.of("transactional.id", "other" + moment, "transaction.timeout.ms", 900_000))) {
      Step write =
          () -> {
            for (int partition = 0; partition < 3; partition++) {
              other.send(new ProducerRecord<>(out.topic, partition, "k", "x".repeat(90_000))).get();
            }
          };
      other.initTransactions();
      other.beginTransaction();
      write.run();
      out.publish(1, write);
      out.dieIn(
          2,
          moment,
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

  @ParameterizedTest
  @EnumSource
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void whatCompactionHasRemovedSinceIsNotSentAgain(Moment moment) throws Exception {
    var out = keyed("compact" + moment);
    out.dieIn(1, moment, () -> out.end(0, COMMIT));
    out.fence();
    List<Integer> seen = new ArrayList<>(out.numbers());
    configure(
        out.topic,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    try (var other = kafka.producer(Map.of())) {
      // Until the aborted records are gone, and all but the last committed one of each key.
      eventually(() -> {
        for (int partition = 0; partition < 3; partition++) {
          var _ = other.send(new ProducerRecord<>(out.topic, partition, "roll", ""));
        }
        List<String> left = new ArrayList<>();
        kafka.read(out.topic, false, record -> left.add(new String(record.key(), UTF_8)));
        left.removeIf("roll"::equals);
        return left.size() == seen.stream().map(TornIT::key).distinct().count();
      });
    }
    configure(out.topic, Map.of("cleanup.policy", "delete", "segment.ms", "1000000"));
    List<Integer> compacted = out.numbers();
    seen.removeAll(compacted);
    assertThat(seen).isNotEmpty();

    if (moment == Moment.MIDWAY) {
      // Aborted records leave the same hole as records that were committed and then compacted.
      out.assertRefuses(1, "has deleted what would show it");
      out.reset();
    }
    out.publish(1);
    seen.addAll(out.numbers());
    assertThat(seen.stream().sorted()).isEqualTo(IntStream.range(0, RECORDS).boxed().toList());
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aRecordThatIsRefusedAgainAndAgainLeavesFewAbortedCopiesOfTheOthers() throws Exception {
    var out = keyed("refusing");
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
  void aTopicKeepsTheLastMarkOfEachOfAFamilysWriters() throws Exception {
    var out = keyed("marked");
    try (Sink sink = out.open()) {
      sink.marks().write("family", "parent", "first");
      sink.marks().write("family", "parent", "second");
      sink.marks().write("family", "fork", "third");
      sink.marks().write("strangers", "parent", "fourth");
    }
    try (Sink sink = out.open()) {
      assertThat(sink.marks().read("family")).containsExactlyInAnyOrder("second", "third");
    }
    out.publish(1);
    out.assertHolds(1);
  }

  @ParameterizedTest
  @EnumSource
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anEpochIsNotRepeatedThoughItsGroupsAreGoneWhateverItsTime(Moment moment) throws Exception {
    for (int days : new int[] {-8, 1}) {
      var out = keyed("days" + days + moment);
      out.committed = Instant.now().plus(Duration.ofDays(days));
      writeAsAnother(out.topic, "x");
      out.publish(1);
      out.deleteGroups();
      out.publish(1);
      out.dieIn(2, moment, () -> out.end(0, COMMIT));
      out.deleteGroups();
      out.publish(2);
      out.assertHolds(2);
    }
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aLateNodeSendsNothingOfAnEpochThatEveryoneHasForgotten() throws Exception {
    var out = keyed("late");
    out.publish(1);
    out.sweep(1);
    out.deleteGroups();
    assertThatThrownBy(() -> out.publish(1)).hasRootCauseMessage("published");
    out.assertHolds(1);
  }

  @ParameterizedTest
  @EnumSource
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aRestoredStoreFindsTheIntentsThatItLacksInKafka(Moment moment) throws Exception {
    var out = keyed("restored" + moment);
    out.dieIn(1, moment, () -> out.end(0, COMMIT));
    out.forgetIntents(1);
    out.publish(1);
    out.assertHolds(1);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anotherWritersBatchThatOutgrowsTheFetchQuotaHoldsNoCommitUp() throws Exception {
    var out = keyed("rationed");
    kafka.limit("reprise-p-rationed", "consumer_byte_rate", 4_000);
    try (Sink sink = out.open()) {
      sink.publish(out.epoch(1, Step.NONE, () -> writeAsAnother(out.topic, "x".repeat(900_000))));
    }
    out.assertHolds(1);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anAbortBehindSuchABatchIsNotTakenForACommit() throws Exception {
    var out = keyed("hidden");
    kafka.limit("reprise-p-hidden", "consumer_byte_rate", 4_000);
    Step tear =
        () -> {
          writeAsAnother(out.topic, "x".repeat(900_000));
          out.end(1, ABORT);
        };
    try (Sink sink = out.open()) {
      assertThatThrownBy(() -> sink.publish(out.epoch(1, Step.NONE, tear)))
          .hasStackTraceContaining("did not commit in hidden-1");
    }
    kafka.limit("reprise-p-hidden", "consumer_byte_rate", 1e9);
    out.publish(1);
    out.assertHolds(1);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aCommitProvesNothingIfAnAbortMayHaveBeenDeletedBeforeIt() throws Exception {
    var out = keyed("trimmed");
    out.dieIn(
        1,
        () -> {
          out.end(1, ABORT);
          var all = Map.of(out.partition(1), RecordsToDelete.beforeOffset(-1));
          kafka.admin().deleteRecords(all).all().get();
          out.meddler().commit();
        });
    out.assertRefuses(1, "partition 1 has deleted what would show it");
    out.reset();
    out.publish(1);
    out.assertHolds(1);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void norDoesItToTheSinkThatAskedForIt() throws Exception {
    var out = keyed("swept");
    Step tear =
        () -> {
          out.end(1, ABORT);
          var all = Map.of(out.partition(1), RecordsToDelete.beforeOffset(-1));
          kafka.admin().deleteRecords(all).all().get();
        };
    try (Sink sink = out.open()) {
      assertThatThrownBy(() -> sink.publish(out.epoch(1, Step.NONE, tear)))
          .isInstanceOf(IOException.class);
    }
    out.assertRefuses(1, "partition 1 has deleted what would show it");
    out.reset();
    out.publish(1);
    out.assertHolds(1);
  }

  private static void writeAsAnother(String topic, String value) throws Exception {
    try (var other = kafka.producer(Map.of())) {
      for (int partition = 0; partition < 3; partition++) {
        other.send(new ProducerRecord<>(topic, partition, "other", value)).get();
      }
    }
  }

  private static void configure(String topic, Map<String, String> settings) throws Exception {
    var changes =
        settings.entrySet().stream()
            .map(each -> new ConfigEntry(each.getKey(), each.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    var owner = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    kafka.admin().incrementalAlterConfigs(Map.of(owner, changes)).all().get();
    kafka.awaitMetadata();
  }

  @ParameterizedTest
  @EnumSource
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void retentionStopsOnlyAnEpochThatItHasMadeUnknowable(Moment moment) throws Exception {
    var out = keyed("short" + moment);
    out.publish(1);
    out.deleteRecords();
    out.publish(1);
    assertThat(out.numbers()).isEmpty();

    out.dieIn(2, moment, () -> out.end(0, COMMIT));
    out.fence();
    out.deleteRecords();
    out.reset(); // It answers no question that has yet to be asked.
    out.assertRefuses(2, "has deleted what would show it");
    out.assertRefuses(2, "has deleted what would show it");
    out.reset();
    out.publish(2);
    assertThat(out.numbers()).hasSize(RECORDS);

    out.dieMidway(3);
    out.stepAt = 0;
    out.dieMidway(3); // It has seen how the first try ended, and has sent nothing itself.
    out.fence();
    out.deleteRecords();
    out.publish(3);
    assertThat(out.numbers()).hasSize(RECORDS);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anEpochOfAnEarlierReleaseGoesOnFromItsMarker() throws Exception {
    var out = keyed("upgraded");
    out.beginAsEarlierRelease(1, 700);
    out.publish(1);
    out.publish(2);
    out.assertHolds(2);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anEarlierReleasesEpochWithNoMarkerIsSentOnlyIfTheTopicNeverHadIt() throws Exception {
    var quiet = keyed("quiet");
    quiet.predatesIntents = true;
    writeAsAnother(quiet.topic, "x");
    quiet.publish(1);
    quiet.assertHolds(1);

    var out = keyed("expired");
    out.beginAsEarlierRelease(1, RECORDS);
    out.beginAsEarlierRelease(2, 700);
    out.deleteGroups();
    out.assertRefuses(1, "may have expired");
    out.deleteRecords();
    out.assertRefuses(1, "may have expired");
    out.reset();
    try (Sink sink = out.open()) {
      sink.publish(out.epoch(1, Step.NONE, Step.NONE));
      assertThatThrownBy(() -> sink.publish(out.epoch(2, Step.NONE, Step.NONE)))
          .hasStackTraceContaining("may have expired");
    }
    out.reset();
    out.publish(2);
    out.assertHolds(2);
  }

  /**
   * Kafka 4.4.0 takes a partition with no leader for a deleted one, and ends nothing there
   * (KAFKA-20734). A broker without that bug ends the transactions late, which must do no harm
   * either.
   */
  @Test
  @ResourceLock(UP)
  void transactionsThatKafkaLeavesOpenForGoodAreEnded() throws Exception {
    var committed = keyed("hung-commit");
    var aborted = keyed("hung-abort");
    var marked = keyed("hung-marker");
    marked.publish(1);
    Map<TopicPartition, Integer> homes = new HashMap<>(groupsOn(2));
    for (int number = 0; number < 3; number++) {
      homes.put(committed.partition(number), number == 1 ? 2 : 1);
      homes.put(aborted.partition(number), number == 1 ? 2 : 1);
    }
    for (int number = 0; number < 2; number++) {
      homes.put(new TopicPartition("__transaction_state", number), 1);
    }
    move(homes);

    var commit = new AtomicReference<Meddler>();
    committed.dieIn(1, () -> commit.set(committed.meddler()));
    aborted.dieMidway(1);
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
    kafka.awaitCoordinators();

    for (var out : List.of(committed, aborted)) {
      var hung = out.partition(1);
      eventually(() -> answer(kafka.admin().describeCluster().nodes()).size() == 2);
      if (brokersLeaveTransactionsOpen()) {
        var producers = kafka.admin().describeProducers(List.of(hung)).partitionResult(hung).get();
        assertThat(producers.activeProducers())
            .as("Kafka has left it open")
            .anyMatch(state -> state.currentTransactionStartOffset().isPresent());
      }
      out.publishInTime(1);
      out.publishInTime(2);
      out.assertHolds(2);
    }
    marked.publishInTime(1);
    marked.publishInTime(2);
    marked.assertHolds(2);
  }

  @Test
  @ResourceLock(UP)
  void anInputsGroupIsSettledThoughItsCoordinatorHasMoved() throws Exception {
    kafka.create("followed", 1);
    var options = Map.of("group", "follower", "request.timeout.ms", "30000");
    var address = new Address(brokers.address() + "/followed", options, "test", "in");
    try (var writer = new KafkaConnector().cursorWriter(address)) {
      move(groupsOn(1));
      writer.committed(Map.of("followed-0", new Cursor(3, "")), () -> {});
      move(groupsOn(2));
      writer.settle(Map.of("followed-0", new Cursor(5, "")), () -> {});
    }
    var offsets =
        kafka.admin().listConsumerGroupOffsets("follower").partitionsToOffsetAndMetadata();
    assertThat(offsets.get().values()).singleElement().matches(at -> at.offset() == 5);
  }

  private static Map<TopicPartition, Integer> groupsOn(int broker) {
    String topic = "__consumer_offsets";
    return Map.of(new TopicPartition(topic, 0), broker, new TopicPartition(topic, 1), broker);
  }

  private static boolean brokersLeaveTransactionsOpen() throws IOException {
    return Brokers.classPath().contains("kafka_2.13-4.4.0.jar");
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
    kafka.awaitMetadata();
    kafka.awaitCoordinators();
  }

  private static <T> T answer(KafkaFuture<T> question) {
    return question.toCompletionStage().toCompletableFuture().join();
  }
}
