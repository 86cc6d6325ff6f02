package dev.reprise.kafka;

import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/**
 * Reads the batches of an output's partitions, committed or not, so that another writer's open
 * transaction holds nothing up.
 */
final class ReadBack {
  /** The last that names a topic. */
  private static final short VERSION = 12;

  private static final int MAX_BYTES = 2 << 20;
  private static final int WAIT_MILLIS = 20;

  /** Most often all that is wanted is the next batch or so. */
  private static final int LEAST_BYTES = 4 << 10;

  /** Takes one partition's batches in order. */
  interface Reader {
    /** The offset to read next. */
    long position();

    void take(RecordBatch batch);

    /** Whether the rest of the partition can tell it nothing more. */
    boolean ended();
  }

  /** Learns what a reader would, without reading other writers' batches. */
  interface Fallback {
    /** Returns those of the partitions that need not be read any further. */
    Set<TopicPartition> settle(Set<TopicPartition> partitions) throws IOException;
  }

  /** What became of a record's transaction. */
  enum Fate {
    COMMITTED,
    ABORTED,
    /** An earlier transaction is open, a quota held the fetch back, or the record has gone. */
    UNKNOWN
  }

  private record Fetched(Map<TopicPartition, PartitionData> partitions, boolean throttled) {}

  private final BrokerClient brokerClient;
  private final Map<TopicPartition, Topics.Place> places;

  ReadBack(BrokerClient brokerClient, Map<TopicPartition, Topics.Place> places) {
    this.brokerClient = brokerClient;
    this.places = places;
  }

  /** Reads each partition until its reader has ended, or to where the partition ended at first. */
  void read(Map<TopicPartition, ? extends Reader> readers) throws IOException {
    read(readers, _ -> Set.of());
  }

  /**
   * Reads each partition, but turns to the fallback whenever a quota holds a fetch back. A broker
   * never sends a batch that is larger than the quota's whole window, and another writer's may be.
   */
  void read(Map<TopicPartition, ? extends Reader> readers, Fallback fallback) throws IOException {
    Map<TopicPartition, Reader> left = new HashMap<>(readers);
    left.values().removeIf(Reader::ended);
    boolean throttled = isThrottled(left.keySet());
    Map<TopicPartition, Long> stops = new HashMap<>();
    for (int bytes = LEAST_BYTES; !left.isEmpty(); ) {
      for (; throttled; throttled = isThrottled(left.keySet())) {
        left.keySet().removeAll(fallback.settle(Set.copyOf(left.keySet())));
        if (left.isEmpty()) {
          return;
        }
      }
      Map<TopicPartition, Long> positions = new HashMap<>();
      left.forEach((partition, reader) -> positions.put(partition, reader.position()));
      Fetched fetched = fetch(positions, bytes, READ_UNCOMMITTED);
      throttled = fetched.throttled;
      boolean moved = false;
      for (var each : fetched.partitions.entrySet()) {
        Reader reader = Objects.requireNonNull(left.get(each.getKey()));
        long stop = stops.computeIfAbsent(each.getKey(), _ -> each.getValue().highWatermark());
        for (RecordBatch batch : batchesOf(each.getKey(), each.getValue())) {
          if (!reader.ended()) {
            batch.ensureValid();
            reader.take(batch);
            moved = true;
          }
        }
        if (reader.ended() || reader.position() >= stop) {
          left.remove(each.getKey());
          moved = true;
        }
      }
      if (!moved && !throttled) {
        throw new IOException("can't read to the end of " + left.keySet());
      }
      // A broker sends nothing for a fetch that would pass a quota, so a smaller one goes sooner.
      bytes = Math.clamp(throttled ? bytes / 8 : 8L * bytes, LEAST_BYTES, MAX_BYTES);
    }
  }

  /** Fetches only the batch of a producer's record, as a consumer of committed records would. */
  Fate fate(TopicPartition partition, long producerId, long offset) throws IOException {
    PartitionData data =
        fetch(Map.of(partition, offset), 1, READ_COMMITTED).partitions.get(partition);
    if (data == null) {
      return Fate.UNKNOWN;
    }
    var batches = batchesOf(partition, data).iterator();
    RecordBatch batch = batches.hasNext() ? batches.next() : null;
    if (batch == null || batch.baseOffset() > offset || Objects.equals(batch.countOrNull(), 0)) {
      return Fate.UNKNOWN;
    }
    var aborted = data.abortedTransactions();
    return aborted != null
            && aborted.stream()
                .anyMatch(it -> it.producerId() == producerId && it.firstOffset() <= offset)
        ? Fate.ABORTED
        : Fate.COMMITTED;
  }

  private static Iterable<? extends RecordBatch> batchesOf(
      TopicPartition partition, PartitionData data) throws IOException {
    Errors error = Errors.forCode(data.errorCode());
    if (error != Errors.NONE) {
      throw new IOException("reading back " + partition, error.exception());
    }
    return FetchResponse.recordsOrFail(data).batches();
  }

  /** Lets the limit see how much of a transaction one fetch brings, if it wants to. */
  void tryOut(BatchLimit limit, TopicPartition partition, Transactions.Span written)
      throws IOException {
    int bytes = limit.trialBytes(written.bytes());
    if (bytes > 0 && !isThrottled(Set.of(partition))) {
      Fetched fetched = fetch(Map.of(partition, written.first()), bytes, READ_UNCOMMITTED);
      PartitionData data = fetched.partitions.get(partition);
      limit.tried(data == null ? 0 : FetchResponse.recordsSize(data), fetched.throttled);
    }
  }

  private boolean isThrottled(Set<TopicPartition> partitions) throws IOException {
    for (TopicPartition partition : partitions) {
      if (brokerClient.isThrottled(Topics.leader(partition, places))) {
        return true;
      }
    }
    return false;
  }

  private Fetched fetch(Map<TopicPartition, Long> positions, int bytes, IsolationLevel isolation)
      throws IOException {
    Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> byLeader = new HashMap<>();
    for (var each : positions.entrySet()) {
      byLeader
          .computeIfAbsent(Topics.leader(each.getKey(), places), _ -> new LinkedHashMap<>())
          .put(
              each.getKey(),
              new FetchRequest.PartitionData(
                  Uuid.ZERO_UUID,
                  each.getValue(),
                  FetchRequest.INVALID_LOG_START_OFFSET,
                  bytes,
                  Optional.empty()));
    }
    Map<Node, FetchRequest.Builder> requests = new HashMap<>();
    byLeader.forEach((leader, from) ->
        requests.put(
            leader,
            FetchRequest.Builder.forConsumer(VERSION, WAIT_MILLIS, 1, from)
                .isolationLevel(isolation)
                .setMaxBytes(Math.max(bytes, MAX_BYTES))));
    Map<TopicPartition, PartitionData> fetched = new HashMap<>();
    boolean throttled = false;
    for (AbstractResponse answer : brokerClient.ask(requests)) {
      throttled |= answer.throttleTimeMs() > 0;
      fetched.putAll(((FetchResponse) answer).responseData(Map.of(), VERSION));
    }
    return new Fetched(fetched, throttled);
  }
}
