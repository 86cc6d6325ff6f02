package dev.reprise.faults.kafka;

import static dev.reprise.faults.kafka.Rig.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.kafka.KafkaConnector;
import java.io.IOException;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TransactionResult;

/** A topic of three partitions whose epochs are runs of numbers, and a store for its sinks. */
final class NumberedOutput {
  static final int RECORDS = 2000;
  private static final int MIDWAY = 1500;

  interface Step {
    Step NONE = () -> {};
    Step DIE =
        () -> {
          throw new IOException("killed");
        };

    void run() throws Exception;
  }

  /** When in a transaction a step is taken. */
  enum Moment {
    /** Some of its records are in Kafka, and more are to come. */
    MIDWAY,
    /** All are, and the sink is about to ask for the commit. */
    AT_COMMIT
  }

  private record Place(int epoch, String name) {}

  private final Brokers brokers;
  private final Kafka kafka;
  private final Map<Place, NavigableMap<Long, String>> intents = new ConcurrentHashMap<>();
  final String topic;
  final String id;
  private final IntFunction<String> keys;
  Instant committed = Instant.now();
  private final List<String> notes = new CopyOnWriteArrayList<>();
  int lastRecordBytes = 100;
  boolean predatesIntents;
  int published;
  private int recordsGiven = RECORDS;
  int stepAt = MIDWAY;
  Sink.Commits commits = (_, _) -> {};

  NumberedOutput(Brokers brokers, Kafka kafka, String topic, IntFunction<String> keys)
      throws Exception {
    this.brokers = brokers;
    this.kafka = kafka;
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
    try (Sink sink = open()) {
      sink.publish(epoch(epoch, midway, Step.NONE));
    }
  }

  /**
   * {@code atCommit} is taken after each transaction's last intent is stored, and before its
   * commit.
   */
  Sink.Output epoch(int epoch, Step midway, Step atCommit) {
    var part =
        new Sink.Part() {
          @Override
          public void recordIntent(String place, long number, String intent) throws IOException {
            if (!intent.equals(intentsOf(place).computeIfAbsent(number, _ -> intent))) {
              throw new IOException("overtaken");
            }
            take(() -> {
              if (hasOpenRecords()) {
                atCommit.run();
              }
            });
          }

          @Override
          public String lastIntent(String place) throws IOException {
            if (epoch <= published) {
              throw new IOException("published");
            }
            return intentsOf(place).isEmpty() ? null : intentsOf(place).lastEntry().getValue();
          }

          private NavigableMap<Long, String> intentsOf(String place) {
            return intents.computeIfAbsent(
                new Place(epoch, place), _ -> new ConcurrentSkipListMap<>());
          }

          @Override
          public boolean predatesIntents() {
            return predatesIntents;
          }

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
            return recordsGiven;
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
            for (int i = 0; i < recordsGiven; i++) {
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
    return new Sink.Output("test", epoch, committed, List.of(part), commits);
  }

  boolean hasOpenRecords() throws Exception {
    var own = kafka.admin().describeTransactions(List.of(id)).description(id).get();
    return own.state() == TransactionState.ONGOING
        && kafka.admin().describeProducers(own.topicPartitions()).all().get().values().stream()
            .flatMap(partition -> partition.activeProducers().stream())
            .filter(state -> state.producerId() == own.producerId())
            .anyMatch(state -> state.currentTransactionStartOffset().isPresent());
  }

  /**
   * Leaves Kafka as release 0.4.0 does once it has committed so many of an epoch's records. Its
   * batches were the same as today's, but its group held a marker of where they begin.
   */
  void beginAsEarlierRelease(int epoch, int records) throws Exception {
    var latest = OffsetSpec.latest();
    var before =
        kafka
            .admin()
            .listOffsets(Map.of(partition(0), latest, partition(1), latest, partition(2), latest))
            .all()
            .get();
    predatesIntents = false;
    recordsGiven = records;
    var writer = new AtomicReference<TransactionDescription>();
    Step noteWriter =
        () -> writer.set(kafka.admin().describeTransactions(List.of(id)).description(id).get());
    try (ParallelSink sink = open()) {
      sink.publishShares(epoch(epoch, Step.NONE, noteWriter));
    }
    recordsGiven = RECORDS;
    predatesIntents = true;
    forgetIntents(epoch);
    TransactionDescription own = writer.get();
    long millis = committed.toEpochMilli();
    String marker =
        "%d 3 %d %d 0 0 %d %d"
            .formatted(epoch, own.producerId(), own.producerEpoch(), millis, millis);
    Map<TopicPartition, OffsetAndMetadata> markers = new HashMap<>();
    before.forEach(
        (partition, at) -> markers.put(partition, new OffsetAndMetadata(at.offset(), marker)));
    kafka.admin().alterConsumerGroupOffsets(id, markers).all().get();
  }

  /** Loses an epoch's intents, as a store does that is restored from a backup. */
  void forgetIntents(int epoch) {
    intents.keySet().removeIf(place -> place.epoch == epoch);
  }

  /** Counts the epochs up to this one as published, and collects their intents. */
  void sweep(int epoch) {
    published = Math.max(published, epoch);
    intents.keySet().removeIf(place -> place.epoch <= published);
  }

  void deleteGroups() throws Exception {
    kafka.admin().deleteConsumerGroups(groups()).all().get();
  }

  ParallelSink open() throws IOException {
    // A sink commits after a tenth of the timeout, which must not come before a test's step.
    var options =
        Map.of(
            "batch.size",
            "16000",
            "transaction.timeout.ms",
            "900000",
            "request.timeout.ms",
            "60000");
    return (ParallelSink)
        new KafkaConnector()
            .sink(new Address(brokers.address() + "/" + topic, options, "p", topic));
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

  /** The node dies as it asks for its first commit, of which Kafka does only the step. */
  void dieIn(int epoch, Step step) throws IOException {
    dieIn(epoch, Moment.AT_COMMIT, step);
  }

  /** The node dies after the step. */
  void dieIn(int epoch, Moment moment, Step step) throws IOException {
    Step last =
        () -> {
          step.run();
          Step.DIE.run();
        };
    Sink.Output output =
        moment == Moment.MIDWAY ? epoch(epoch, last, Step.NONE) : epoch(epoch, Step.NONE, last);
    try (Sink sink = open()) {
      assertThatThrownBy(() -> sink.publish(output)).hasRootCauseMessage("killed");
    }
  }

  void dieMidway(int epoch) throws IOException {
    dieIn(epoch, Moment.MIDWAY, Step.NONE);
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
    kafka.admin().alterConsumerGroupOffsets(id, each).all().get();
    for (String group : groups()) {
      kafka.admin().alterConsumerGroupOffsets(group, each).all().get();
    }
  }
}
