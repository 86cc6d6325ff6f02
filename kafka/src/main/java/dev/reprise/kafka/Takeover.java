package dev.reprise.kafka;

import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;
import static org.apache.kafka.common.config.ConfigResource.Type.BROKER;
import static org.apache.kafka.common.config.ConfigResource.Type.TOPIC;

import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Fences a lane's earlier producers, and finds out how much of an epoch they got into each
 * partition. It believes the partitions alone: Kafka can commit a transaction in some, and abort it
 * or leave it open in the others.
 */
final class Takeover {
  /** How far the clocks of a leader and a broker may differ, where that can't be avoided. */
  private static final Duration SKEW = Duration.ofHours(1);

  /** How long a broker remembers a producer, unless it is told otherwise. */
  private static final Duration USUAL_MEMORY = Duration.ofDays(1);

  /** Marks an epoch that was refused for want of a marker, as the signs of that may not last. */
  private static final String LOST = "lost";

  /**
   * The new producer, and what it found.
   *
   * @param held for each partition that the epoch is spread over, how many of its records are
   *     there; null if a later epoch has begun, so that all are
   * @param unsure the partitions that may once have held more
   * @param begun whether an earlier producer began the epoch
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Found(Transactions producer, long @Nullable [] held, Set<Integer> unsure, boolean begun) {}

  private final BrokerClient brokerClient;
  private final Topics topics;
  private final Lane.Options options;
  private final String id;
  private final Sink.Output output;
  private final Map<TopicPartition, Topics.Place> places;
  private final List<TopicPartition> partitions;
  private final String topic;
  private final Node broker;
  private boolean swept;

  Takeover(
      BrokerClient brokerClient,
      Topics topics,
      Lane.Options options,
      String id,
      Sink.Output output,
      Map<TopicPartition, Topics.Place> places)
      throws IOException {
    this.brokerClient = brokerClient;
    this.topics = topics;
    this.options = options;
    this.id = id;
    this.output = output;
    this.places = places;
    partitions = List.copyOf(places.keySet());
    topic = partitions.getFirst().topic();
    broker = Topics.leader(partitions.getFirst(), places);
  }

  Found run() throws IOException {
    for (int tries = 0; tries < 4; tries++) {
      var producer =
          new Transactions(
              brokerClient, id, topic, broker, options.transactionTimeout(), options.compression());
      Found found = look(producer);
      if (found != null) {
        return found;
      }
    }
    throw new IOException(
        "a transaction of %s has not ended. If that lasts, see kafka-transactions.sh find-hanging"
            .formatted(id));
  }

  /**
   * Returns null if it needs another fence first. A coordinator may have forgotten a transaction
   * that is still open somewhere, or may yet commit one that its successor aborts. So those places
   * are put in a new transaction, which the next fence aborts. That ends whatever the lane has open
   * there, and makes them refuse all that comes from its earlier producers, commits included.
   */
  private @Nullable Found look(Transactions producer) throws IOException {
    Map<Integer, OffsetAndMetadata> stored =
        producer.settledOffsets(partitions.size()).orElse(null);
    if (stored == null) {
      producer.joinGroup();
      return null;
    }
    var nothing = new Found(producer, new long[partitions.size()], Set.of(), false);
    OffsetAndMetadata first = stored.get(0);
    if (first == null || first.metadata().equals(LOST)) {
      if ((first != null && first.offset() >= output.epoch()) || mayHaveBegun(producer)) {
        producer.sendOffsets(
            Map.of(partitions.getFirst(), new OffsetAndMetadata(output.epoch(), LOST)));
        producer.commit();
        throw refusal("the group's offsets may have expired or been deleted");
      }
      return nothing;
    }
    if (first.metadata().isEmpty()) { // It was reset, as a refusal suggests.
      return nothing;
    }
    EpochMarker marker = EpochMarker.of(first, id);
    output.commits().check(marker.epoch(), marker.committed());
    if (marker.epoch() != output.epoch()) {
      return marker.epoch() < output.epoch() ? nothing : new Found(producer, null, Set.of(), true);
    }
    if (marker.partitions() > partitions.size()) {
      throw new IOException(topic + " had " + marker.partitions() + " partitions");
    }
    Map<TopicPartition, EpochMarker> markers = new HashMap<>();
    for (TopicPartition partition : partitions.subList(0, marker.partitions())) {
      OffsetAndMetadata each = stored.get(partition.partition());
      if (each == null || each.metadata().isEmpty()) {
        throw refusal("the group's offset for " + partition + " was deleted or reset");
      }
      markers.put(partition, EpochMarker.of(each, id));
    }
    Found found = swept ? count(producer, markers, Instant.ofEpochMilli(marker.millis())) : null;
    if (found == null) {
      producer.join(List.copyOf(markers.keySet()));
      swept = true;
    }
    return found;
  }

  /** Returns null unless every partition shows a fence. */
  private @Nullable Found count(
      Transactions producer, Map<TopicPartition, EpochMarker> markers, Instant begun)
      throws IOException {
    var starts = topics.offsets(markers.keySet(), OffsetSpec.earliest(), READ_UNCOMMITTED);
    var ends = topics.offsets(markers.keySet(), OffsetSpec.latest(), READ_UNCOMMITTED);
    Duration commitsStay = topics.least(TOPIC, topic, "delete.retention.ms").orElse(Duration.ZERO);
    boolean commitsMayBeGone = olderThan(begun, commitsStay);
    Map<TopicPartition, ProducerTrail> trails = new HashMap<>();
    markers.forEach((partition, marker) -> {
      var trail = new ProducerTrail(marker, producer.producerId, commitsMayBeGone);
      long within =
          Math.min(
              Math.max(marker.offset(), Objects.requireNonNull(starts.get(partition))),
              Objects.requireNonNull(ends.get(partition)));
      if (within != marker.offset()) {
        trail.jumpTo(within);
      }
      trails.put(partition, trail);
    });
    new ReadBack(brokerClient, places).read(trails, ProducerTrail::fenced);
    if (!trails.values().stream().allMatch(ProducerTrail::fenced)) {
      return null;
    }
    long[] held = new long[markers.size()];
    Set<Integer> unsure = new HashSet<>();
    for (var each : trails.entrySet()) {
      ProducerTrail trail = each.getValue();
      if (trail.broken()) {
        throw refusal(each.getKey() + " has aborted some of its records and committed later ones");
      }
      int number = each.getKey().partition();
      held[number] = Objects.requireNonNull(markers.get(each.getKey())).held() + trail.committed();
      if (trail.unsure()) {
        unsure.add(number);
      }
    }
    return new Found(producer, held, unsure, true);
  }

  /**
   * A lane that has no marker is new, or was quiet until the marker expired, or has lost one that
   * it needs. In the last case the store has its note, whatever Kafka has forgotten. Release 0.3.0
   * made none, and a full or restored store may lack it. So it also counts that the partitions know
   * the producer, or that the epoch is old enough for them to have forgotten.
   */
  private boolean mayHaveBegun(Transactions producer) throws IOException {
    if (!topics.producer(producer.producerId, partitions).isEmpty()) {
      return true;
    }
    Duration memory =
        topics
            .least(
                BROKER,
                broker.idString(),
                "producer.id.expiration.ms",
                "transactional.id.expiration.ms")
            .orElse(USUAL_MEMORY);
    return (output.parts().getFirst().wasBegun(place(id, places))
            || olderThan(output.committed(), memory))
        && topics.offsets(partitions, OffsetSpec.latest(), READ_UNCOMMITTED).values().stream()
            .anyMatch(end -> end > 0);
  }

  /** Where a lane writes, as its notes name it. A topic that is made again is another place. */
  static String place(String id, Map<TopicPartition, Topics.Place> places) {
    var first = places.entrySet().iterator().next();
    return id + " " + first.getKey().topic() + " " + first.getValue().topicId();
  }

  /** Errs towards yes. */
  private static boolean olderThan(Instant time, Duration age) {
    Duration margin = SKEW.compareTo(age.dividedBy(2)) < 0 ? SKEW : age.dividedBy(2);
    return Duration.between(time, Instant.now()).compareTo(age.minus(margin)) >= 0;
  }

  IOException refusal(String reason) {
    return new IOException(
        ("can't tell how much of epoch %d is in %s, because %s. To publish it anyway, which may"
                + " repeat records, run kafka-consumer-groups.sh --group %s --topic %s"
                + " --reset-offsets --to-latest --execute")
            .formatted(output.epoch(), topic, reason, id, topic));
  }
}
