package dev.reprise.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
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
 * Shows {@link ProducerTrail}s the batches of an output's partitions, committed or not, so that
 * another writer's open transaction holds nothing up.
 */
final class ReadBack {
  /** The last that names a topic. */
  private static final short VERSION = 12;

  private static final int MAX_BYTES = 2 << 20;
  private static final int WAIT_MILLIS = 20;

  /** Most often all that is wanted is the next batch or so. */
  private static final int LEAST_BYTES = 4 << 10;

  private record Fetched(Map<TopicPartition, PartitionData> partitions, boolean throttled) {}

  private final BrokerClient brokerClient;
  private final Map<TopicPartition, Topics.Place> places;

  ReadBack(BrokerClient brokerClient, Map<TopicPartition, Topics.Place> places) {
    this.brokerClient = brokerClient;
    this.places = places;
  }

  /** Reads each partition until its trail has had enough, or to where it ended at first. */
  void read(Map<TopicPartition, ProducerTrail> trails, Predicate<ProducerTrail> enough)
      throws IOException {
    Map<TopicPartition, ProducerTrail> left = new HashMap<>(trails);
    Map<TopicPartition, Long> stops = new HashMap<>();
    for (int bytes = LEAST_BYTES; !left.isEmpty(); ) {
      Map<TopicPartition, Long> positions = new HashMap<>();
      left.forEach((partition, trail) -> positions.put(partition, trail.position()));
      Fetched fetched = fetch(positions, bytes);
      boolean moved = false;
      for (var each : fetched.partitions.entrySet()) {
        Errors error = Errors.forCode(each.getValue().errorCode());
        if (error != Errors.NONE) {
          throw new IOException("reading back " + each.getKey(), error.exception());
        }
        ProducerTrail trail = Objects.requireNonNull(left.get(each.getKey()));
        long stop = stops.computeIfAbsent(each.getKey(), _ -> each.getValue().highWatermark());
        for (RecordBatch batch : FetchResponse.recordsOrFail(each.getValue()).batches()) {
          if (!enough.test(trail)) {
            batch.ensureValid();
            trail.take(batch);
            moved = true;
          }
        }
        if (enough.test(trail) || trail.position() >= stop) {
          left.remove(each.getKey());
          moved = true;
        }
      }
      if (!moved && !fetched.throttled) {
        throw new IOException("can't read to the end of " + left.keySet());
      }
      // A broker sends nothing for a fetch that would pass a quota, so a smaller one goes sooner.
      bytes = Math.clamp(fetched.throttled ? bytes / 8 : 8L * bytes, LEAST_BYTES, MAX_BYTES);
    }
  }

  /** Lets the limit see how much of a transaction one fetch brings, if it wants to. */
  void tryOut(BatchLimit limit, TopicPartition partition, Transactions.Span written)
      throws IOException {
    int bytes = limit.trialBytes(written.bytes());
    if (bytes > 0) {
      Fetched fetched = fetch(Map.of(partition, written.first()), bytes);
      PartitionData data = fetched.partitions.get(partition);
      limit.tried(data == null ? 0 : FetchResponse.recordsSize(data), fetched.throttled);
    }
  }

  private Fetched fetch(Map<TopicPartition, Long> positions, int bytes) throws IOException {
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
