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
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/**
 * One transactional producer of one topic, on the protocol that every broker since 0.11 has.
 *
 * <p>It waits for each answer before its next step, and never repeats a request whose outcome is
 * unknown. Any failure ends it for good, and its successor's fence aborts what it left open. So no
 * request of one transaction can arrive during the next.
 */
final class Transactions implements AutoCloseable {
  /** Each says that nothing was done, and that it can be shortly. */
  private static final Set<Errors> NOT_YET =
      Set.of(
          Errors.CONCURRENT_TRANSACTIONS,
          Errors.COORDINATOR_LOAD_IN_PROGRESS,
          Errors.COORDINATOR_NOT_AVAILABLE);

  private static final long RETRY_NANOS = 3_000_000;

  private final Wire wire;
  private final String id;
  private final String topic;
  private final Compression compression;
  private final Node coordinator;
  private final Node groupCoordinator;
  private final long producerId;
  private final short producerEpoch;

  /** The partitions of the open transaction. */
  private final Set<Integer> joined = new HashSet<>();

  /** Fences every earlier producer with this id, and returns once its transaction has ended. */
  Transactions(
      Settings settings,
      String id,
      String topic,
      Node anyBroker,
      Duration timeout,
      Compression compression)
      throws IOException {
    this.wire = new Wire(settings);
    this.id = id;
    this.topic = topic;
    this.compression = compression;
    try {
      coordinator = find(TRANSACTION, anyBroker);
      groupCoordinator = find(GROUP, anyBroker);
      var fence =
          new InitProducerIdRequestData()
              .setTransactionalId(id)
              .setTransactionTimeoutMs((int) timeout.toMillis());
      var given =
          (InitProducerIdResponse) ask(coordinator, new InitProducerIdRequest.Builder(fence));
      producerId = given.data().producerId();
      producerEpoch = given.data().producerEpoch();
    } catch (IOException | RuntimeException e) {
      wire.close();
      throw e;
    }
  }

  private Node find(CoordinatorType type, Node anyBroker) throws IOException {
    var question = new FindCoordinatorRequestData().setKeyType(type.id()).setKey(id);
    var answer =
        (FindCoordinatorResponse) ask(anyBroker, new FindCoordinatorRequest.Builder(question));
    var found = answer.coordinators().getFirst();
    return new Node(found.nodeId(), found.host(), found.port());
  }

  /** Adds these partitions' batches to the transaction, which it opens if need be. */
  void send(Map<Integer, Batch> batches, Map<TopicPartition, Topics.Place> places)
      throws IOException {
    List<TopicPartition> joining =
        batches.keySet().stream()
            .filter(joined::add)
            .map(p -> new TopicPartition(topic, p))
            .toList();
    if (!joining.isEmpty()) {
      ask(
          coordinator,
          AddPartitionsToTxnRequest.Builder.forClient(id, producerId, producerEpoch, joining));
    }
    Map<Node, TopicProduceData> byLeader = new HashMap<>();
    for (var batch : batches.entrySet()) {
      var partition = new TopicPartition(topic, batch.getKey());
      Node leader = Objects.requireNonNull(places.get(partition)).leader();
      if (leader == null) {
        throw new IOException(partition + " has no leader");
      }
      byLeader
          .computeIfAbsent(leader, _ -> new TopicProduceData().setName(topic))
          .partitionData()
          .add(
              new PartitionProduceData()
                  .setIndex(batch.getKey())
                  .setRecords(batch.getValue().take(producerId, producerEpoch, compression)));
    }
    Map<Node, ProduceRequest.Builder> requests = new HashMap<>();
    byLeader.forEach((leader, data) -> {
      var request =
          new ProduceRequestData()
              .setTransactionalId(id)
              .setAcks((short) -1)
              .setTimeoutMs(wire.timeoutMillis);
      request.topicData().add(data);
      requests.put(leader, ProduceRequest.builder(request, /* useTransactionV1Version= */ true));
    });
    for (AbstractResponse answer : wire.ask(requests)) {
      errorIn(answer).maybeThrow();
    }
  }

  /** Commits what was sent, together with an offset of the group that has this producer's id. */
  void commit(TopicPartition place, OffsetAndMetadata offset) throws IOException {
    ask(
        coordinator,
        new AddOffsetsToTxnRequest.Builder(
            new AddOffsetsToTxnRequestData()
                .setTransactionalId(id)
                .setProducerId(producerId)
                .setProducerEpoch(producerEpoch)
                .setGroupId(id)));
    var offsets =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(producerEpoch)
            .setGroupId(id)
            .setTopics(
                TxnOffsetCommitRequest.getTopics(
                    Map.of(
                        place,
                        new TxnOffsetCommitRequest.CommittedOffset(
                            offset.offset(), offset.metadata(), offset.leaderEpoch()))));
    ask(groupCoordinator, TxnOffsetCommitRequest.Builder.forTopicNames(offsets, false));
    var end =
        new EndTxnRequestData()
            .setTransactionalId(id)
            .setProducerId(producerId)
            .setProducerEpoch(producerEpoch)
            .setCommitted(true);
    ask(coordinator, new EndTxnRequest.Builder(end, false));
    // The first answer says that it is decided. The second waits until consumers can see it.
    ask(coordinator, new EndTxnRequest.Builder(end, false));
    joined.clear();
  }

  private AbstractResponse ask(Node broker, AbstractRequest.Builder<?> request) throws IOException {
    long deadline = System.nanoTime() + Duration.ofMillis(wire.timeoutMillis).toNanos();
    while (true) {
      AbstractResponse answer = wire.ask(Map.of(broker, request)).getFirst();
      Errors error = errorIn(answer);
      if (!NOT_YET.contains(error) || System.nanoTime() - deadline > 0) {
        error.maybeThrow();
        return answer;
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  /** Where one partition's error stopped the others, it is that one. */
  private static Errors errorIn(AbstractResponse answer) {
    Set<Errors> errors = answer.errorCounts().keySet();
    return errors.stream()
        .filter(error -> error != Errors.NONE)
        .reduce((one, other) -> one == Errors.OPERATION_NOT_ATTEMPTED ? other : one)
        .orElse(Errors.NONE);
  }

  @Override
  public void close() {
    wire.close();
  }
}
