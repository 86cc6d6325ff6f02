package dev.reprise.kafka;

import static org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType.GROUP;
import static org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType.TRANSACTION;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.UnstableOffsetCommitException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * One transactional producer of one topic, on the first version of Kafka's protocol for them.
 *
 * <p>It waits for each answer before its next step, and never repeats a request whose outcome is
 * unknown. Any failure ends it for good, and its successor's fence aborts what it left open. So no
 * request of one transaction can arrive during the next.
 */
final class Transactions {
  private final BrokerClient brokerClient;
  private final String topic;
  private final Compression compression;
  private final Node coordinator;
  private final Node groupCoordinator;
  final String id;
  private final Duration timeout;

  // Only this class sets them. They change between transactions.
  long producerId = RecordBatch.NO_PRODUCER_ID;
  short producerEpoch = RecordBatch.NO_PRODUCER_EPOCH;

  /**
   * Where a transaction's records are in a partition.
   *
   * @param first the offset of the first
   * @param end the offset after the last
   * @param records how many there are, since other writers' may lie between them
   * @param bytes their size as sent
   */
  record Span(long first, long end, long records, long bytes) {}

  /** Those of the open transaction. */
  private final Map<TopicPartition, Span> written = new HashMap<>();

  private final Set<TopicPartition> joined = new HashSet<>();
  private final Map<Integer, Integer> sequences = new HashMap<>();

  /** Fences every earlier producer with this id, and returns once its transaction has ended. */
  Transactions(
      BrokerClient brokerClient,
      String id,
      String topic,
      Node anyBroker,
      Duration timeout,
      Compression compression)
      throws IOException {
    this.brokerClient = brokerClient;
    this.id = id;
    this.topic = topic;
    this.timeout = timeout;
    this.compression = compression;
    coordinator = brokerClient.coordinator(TRANSACTION, id, anyBroker);
    groupCoordinator = brokerClient.coordinator(GROUP, id, anyBroker);
    takeNextEpoch();
  }

  /**
   * Follows a commit that every partition is known to have. A late copy of its marker would tear
   * the next transaction, unless that has a higher producer epoch.
   */
  void raiseEpoch() throws IOException {
    long idBefore = producerId;
    int expected = producerEpoch + 1;
    takeNextEpoch();
    sequences.clear();
    // Kafka gives a new id once the epochs run out, but also to a producer that it has forgotten.
    if (expected < Short.MAX_VALUE && (producerId != idBefore || producerEpoch != expected)) {
      throw new IOException("another producer may have had " + id + " since its last commit");
    }
  }

  /** Once the producer has an epoch, this fails if another has fenced it. */
  private void takeNextEpoch() throws IOException {
    var fence =
        new InitProducerIdRequestData()
            .setProducerId(producerId)
            .setProducerEpoch(producerEpoch)
            .setTransactionalId(id)
            .setTransactionTimeoutMs((int) timeout.toMillis());
    var given =
        (InitProducerIdResponse)
            brokerClient.call(coordinator, new InitProducerIdRequest.Builder(fence));
    producerId = given.data().producerId();
    producerEpoch = given.data().producerEpoch();
  }

  Map<TopicPartition, Span> written() {
    return Map.copyOf(written);
  }

  /** Makes the transaction's end, whichever it is, reach these partitions. */
  void join(List<TopicPartition> partitions) throws IOException {
    if (joined.addAll(partitions)) {
      brokerClient.call(
          coordinator,
          AddPartitionsToTxnRequest.Builder.forClient(id, producerId, producerEpoch, partitions));
    }
  }

  /** Makes the transaction's end reach the offsets of the group that has this producer's id. */
  void joinGroup() throws IOException {
    brokerClient.call(
        coordinator,
        new AddOffsetsToTxnRequest.Builder(
            new AddOffsetsToTxnRequestData()
                .setTransactionalId(id)
                .setProducerId(producerId)
                .setProducerEpoch(producerEpoch)
                .setGroupId(id)));
  }

  /**
   * Adds these partitions' batches to the transaction, which it opens if need be.
   *
   * @return whether a broker throttled it
   */
  boolean send(Map<Integer, ProducerBatch> batches, Map<TopicPartition, Topics.Place> places)
      throws IOException {
    join(batches.keySet().stream().map(number -> new TopicPartition(topic, number)).toList());
    Map<Integer, Integer> counts = new HashMap<>();
    Map<Integer, Integer> sizes = new HashMap<>();
    Map<Node, TopicProduceData> byLeader = new HashMap<>();
    for (var batch : batches.entrySet()) {
      var partition = new TopicPartition(topic, batch.getKey());
      Node leader = Topics.leader(partition, places);
      int sequence = sequences.getOrDefault(batch.getKey(), 0);
      int count = batch.getValue().records();
      counts.put(batch.getKey(), count);
      sequences.put(batch.getKey(), DefaultRecordBatch.incrementSequence(sequence, count));
      var records = batch.getValue().take(producerId, producerEpoch, sequence, compression);
      sizes.put(batch.getKey(), records.sizeInBytes());
      byLeader
          .computeIfAbsent(leader, _ -> new TopicProduceData().setName(topic))
          .partitionData()
          .add(new PartitionProduceData().setIndex(batch.getKey()).setRecords(records));
    }
    Map<Node, ProduceRequest.Builder> requests = new HashMap<>();
    byLeader.forEach((leader, data) -> {
      var request =
          new ProduceRequestData()
              .setTransactionalId(id)
              .setAcks((short) -1)
              .setTimeoutMs(brokerClient.timeoutMillis);
      request.topicData().add(data);
      requests.put(leader, ProduceRequest.builder(request, /* useTransactionV1Version= */ true));
    });
    boolean throttled = false;
    for (AbstractResponse answer : brokerClient.ask(requests)) {
      throttled |= answer.throttleTimeMs() > 0;
      explainRefusal((ProduceResponse) answer);
      BrokerClient.errorIn(answer).maybeThrow();
      for (var topicAnswer : ((ProduceResponse) answer).data().responses()) {
        for (var each : topicAnswer.partitionResponses()) {
          int count = Objects.requireNonNull(counts.get(each.index()));
          long end = each.baseOffset() + count;
          written.merge(
              new TopicPartition(topic, each.index()),
              new Span(
                  each.baseOffset(), end, count, Objects.requireNonNull(sizes.get(each.index()))),
              (earlier, last) ->
                  new Span(
                      earlier.first, end, earlier.records + count, earlier.bytes + last.bytes));
        }
      }
    }
    return throttled;
  }

  /**
   * The group's offsets in the topic's first so many partitions, unless a transaction that has not
   * ended could change one. Releases up to 0.4.0 wrote them in transactions.
   */
  Optional<Map<Integer, OffsetAndMetadata>> settledOffsets(int partitions) throws IOException {
    var some =
        new OffsetFetchRequestTopics()
            .setName(topic)
            .setPartitionIndexes(IntStream.range(0, partitions).boxed().toList());
    var question = new OffsetFetchRequestData().setRequireStable(true);
    question.groups().add(new OffsetFetchRequestGroup().setGroupId(id).setTopics(List.of(some)));
    OffsetFetchResponse answer;
    try {
      answer =
          (OffsetFetchResponse)
              brokerClient.call(
                  groupCoordinator, OffsetFetchRequest.Builder.forTopicNames(question, true));
    } catch (UnstableOffsetCommitException _) {
      return Optional.empty();
    }
    Map<Integer, OffsetAndMetadata> offsets = new HashMap<>();
    for (var topicAnswer : answer.group(id).topics()) {
      for (var each : topicAnswer.partitions()) {
        if (each.committedOffset() >= 0) {
          offsets.put(
              each.partitionIndex(),
              new OffsetAndMetadata(each.committedOffset(), each.metadata()));
        }
      }
    }
    return Optional.of(offsets);
  }

  /** Writes offsets of the group at once, outside any transaction. */
  void setOffsets(Map<Integer, OffsetAndMetadata> offsets) throws IOException {
    Map<TopicPartition, OffsetAndMetadata> named = new HashMap<>();
    offsets.forEach((number, at) -> named.put(new TopicPartition(topic, number), at));
    brokerClient.commitOffsets(
        groupCoordinator, new OffsetCommitRequestData().setGroupId(id), named);
  }

  /** Returns once the coordinator says that every partition has been told, which may be untrue. */
  void commit() throws IOException {
    var end =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(producerEpoch)
            .setCommitted(true);
    brokerClient.call(coordinator, new EndTxnRequest.Builder(end, false));
    // The first answer says that it is decided. The second waits until consumers can see it.
    brokerClient.call(coordinator, new EndTxnRequest.Builder(end, false));
    written.clear();
    joined.clear();
  }

  /** An error's code says only that a record is not valid. The broker's words say why. */
  private static void explainRefusal(ProduceResponse answer) {
    for (var topicAnswer : answer.data().responses()) {
      for (var each : topicAnswer.partitionResponses()) {
        Errors error = Errors.forCode(each.errorCode());
        if (error != Errors.NONE && !each.recordErrors().isEmpty()) {
          throw error.exception(each.recordErrors().getFirst().batchIndexErrorMessage());
        }
      }
    }
  }
}
