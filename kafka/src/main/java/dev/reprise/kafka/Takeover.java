package dev.reprise.kafka;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.reprise.api.connect.Sink;
import dev.reprise.kafka.Intent.Progress;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds out, for a producer that has just fenced a lane's earlier ones, how much of an epoch they
 * got into each partition. None of them sent a record without an {@link Intent}, so only the last
 * intent is in question. Each partition answers for itself, since Kafka can commit a transaction in
 * some, and abort it or leave it open in the others.
 */
final class Takeover {
  /** Stands in a group that was reset before the question, so that only a new reset answers it. */
  private static final String UNANSWERED = "lost";

  sealed interface Outcome {}

  /** How many of the epoch's records are in each of the partitions that it is spread over. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Held(long[] records) implements Outcome {}

  /** The lane has begun a later epoch, so this one is whole. */
  record Overtaken() implements Outcome {}

  /**
   * A coordinator has forgotten a transaction that may still be open somewhere. Those places are
   * now in this producer's transaction, so the next fence aborts whatever the lane has open there.
   */
  record FenceAgain() implements Outcome {}

  private final Transactions producer;
  private final Topics topics;
  private final ReadBack readBack;
  private final IntentLog intents;
  private final Sink.Output output;
  private final List<TopicPartition> partitions;
  private final String topic;
  private Map<Integer, OffsetAndMetadata> group = Map.of();

  Takeover(
      Transactions producer,
      Topics topics,
      ReadBack readBack,
      IntentLog intents,
      Sink.Output output,
      List<TopicPartition> partitions) {
    this.producer = producer;
    this.topics = topics;
    this.readBack = readBack;
    this.intents = intents;
    this.output = output;
    this.partitions = partitions;
    topic = partitions.getFirst().topic();
  }

  Outcome run() throws IOException {
    var stored = producer.settledOffsets(partitions.size());
    if (stored.isEmpty()) {
      producer.joinGroup();
      return new FenceAgain();
    }
    group = stored.get();
    var hanging = topics.producer(producer.producerId, partitions);
    hanging.values().removeIf(state -> state.currentTransactionStartOffset().isEmpty());
    if (!hanging.isEmpty()) {
      producer.join(List.copyOf(hanging.keySet()));
      return new FenceAgain();
    }
    intents.load();
    Intent copy = Intent.fromOffsets(group, producer.id);
    if (copy != null) {
      output.commits().check(copy.epoch(), copy.committed());
      if (copy.epoch() > output.epoch()) {
        return new Overtaken();
      }
      adoptIfNewer(copy);
    }
    Intent last = intents.last();
    if (last != null) {
      return judge(last);
    }
    long[] nothing = new long[partitions.size()];
    if (output.parts().getFirst().predatesIntents() && (copy == null || copy.markerLost())) {
      if (!new RecordSearch(topics, readBack).provesAbsent(output.parts(), partitions)) {
        ask("an earlier release kept that in the group's offsets, which may have expired");
        intents.loseMarker();
      }
      intents.settle(producer, nothing);
    }
    return new Held(nothing);
  }

  /** The store lacks an earlier release's marker, and an intent that came after its backup. */
  private void adoptIfNewer(Intent copy) throws IOException {
    Intent last = intents.last();
    if (copy.epoch() == output.epoch() && (last == null || copy.number() > last.number())) {
      // A coordinator that has been deposed unawares can give old offsets, but can take none.
      producer.setOffsets(group);
      intents.record(copy);
    }
  }

  private Outcome judge(Intent last) throws IOException {
    long[] held = last.partitions().stream().mapToLong(Progress::held).toArray();
    if (held.length > partitions.size()) {
      throw new IOException(topic + " had " + held.length + " partitions");
    }
    if (last.isSettled()) {
      return new Held(held);
    }
    Map<TopicPartition, ProducerTrail> trails = follow(last);
    List<TopicPartition> unended =
        trails.entrySet().stream()
            .filter(it -> !it.getValue().ended())
            .map(Map.Entry::getKey)
            .toList();
    if (!unended.isEmpty()) {
      producer.join(unended);
      return new FenceAgain();
    }
    var unsure = new TreeSet<Integer>();
    trails.forEach((partition, trail) -> {
      held[partition.partition()] += trail.committed();
      if (trail.unsure()) {
        unsure.add(partition.partition());
      }
    });
    if (!unsure.isEmpty()) {
      long[] all = LanePartitioner.count(producer.id, output, held.length);
      unsure.removeIf(partition -> held[partition] == all[partition]);
    }
    if (!unsure.isEmpty()) {
      ask("partition " + unsure.first() + " has deleted what would show it");
    }
    intents.settle(producer, held);
    return new Held(held);
  }

  private Map<TopicPartition, ProducerTrail> follow(Intent last) throws IOException {
    Map<TopicPartition, ProducerTrail> trails = new HashMap<>();
    for (int number = 0; number < last.partitions().size(); number++) {
      if (last.partitions().get(number).open() != 0) {
        trails.put(partitions.get(number), new ProducerTrail(last, number, producer.producerId));
      }
    }
    var starts = topics.offsets(trails.keySet(), OffsetSpec.earliest(), READ_UNCOMMITTED);
    var ends = topics.offsets(trails.keySet(), OffsetSpec.latest(), READ_UNCOMMITTED);
    trails.forEach((partition, trail) ->
        trail.confineTo(
            requireNonNull(starts.get(partition)), requireNonNull(ends.get(partition))));
    readBack.read(trails);
    return trails;
  }

  /** Throws until an operator has allowed a repeat, by resetting the group after the question. */
  private void ask(String reason) throws IOException {
    OffsetAndMetadata first = group.get(0);
    if (first != null && first.metadata().isEmpty()) {
      if (intents.wasAsked()) {
        return;
      }
      producer.setOffsets(Map.of(0, new OffsetAndMetadata(output.epoch(), UNANSWERED)));
    }
    intents.noteAsked();
    throw new IOException(
        ("can't tell how much of epoch %d is in %s, because %s. To publish it anyway, which may"
                + " repeat records, run kafka-consumer-groups.sh --bootstrap-server %s --group %s"
                + " --topic %s --reset-offsets --to-latest --execute")
            .formatted(output.epoch(), topic, reason, topics.brokers(), producer.id, topic));
  }
}
