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
      Fetched fetched = fetch(left, bytes);
      boolean moved = false;
      for (var each : fetched.partitions.entrySet()) {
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

  private Fetched fetch(Map<TopicPartition, ProducerTrail> trails, int bytes) throws IOException {
    Map<Node, Map<TopicPartition, FetchRequest.PartitionData>> byLeader = new HashMap<>();
    for (var each : trails.entrySet()) {
      byLeader
          .computeIfAbsent(Topics.leader(each.getKey(), places), _ -> new LinkedHashMap<>())
          .put(
              each.getKey(),
              new FetchRequest.PartitionData(
                  Uuid.ZERO_UUID,
                  each.getValue().position(),
                  FetchRequest.INVALID_LOG_START_OFFSET,
                  bytes,
                  Optional.empty()));
    }
    Map<Node, FetchRequest.Builder> requests = new HashMap<>();
    byLeader.forEach((leader, from) ->
        requests.put(
            leader,
            FetchRequest.Builder.forConsumer(VERSION, WAIT_MILLIS, 1, from)
                .setMaxBytes(MAX_BYTES)));
    Map<TopicPartition, PartitionData> fetched = new HashMap<>();
    boolean throttled = false;
    for (AbstractResponse answer : brokerClient.ask(requests)) {
      throttled |= answer.throttleTimeMs() > 0;
      fetched.putAll(((FetchResponse) answer).responseData(Map.of(), VERSION));
    }
    for (var each : fetched.entrySet()) {
      Errors error = Errors.forCode(each.getValue().errorCode());
      if (error != Errors.NONE) {
        throw new IOException("reading back " + each.getKey(), error.exception());
      }
    }
    return new Fetched(fetched, throttled);
  }
}
