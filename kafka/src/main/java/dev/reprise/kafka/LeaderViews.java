package dev.reprise.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each partition, by what several brokers say. A broker that has lost its controller goes
 * on calling itself the leader after another has taken over. So the highest leader epoch counts,
 * and a leader's word on where the partition ends holds only while another replica names it too.
 */
final class LeaderViews {
  private static final long CONFIRMED_NANOS = 5_000_000_000L;

  /**
   * A partition's leader.
   *
   * @param epoch negative if the brokers are too old to say
   */
  record Leader(Node node, int epoch, boolean confirmed) {}

  private static final class View {
    PartitionMetadata said;
    @Nullable Long confirmedAt;

    View(PartitionMetadata said) {
      this.said = said;
    }
  }

  private final Map<Integer, Node> brokers = new HashMap<>();
  private final Map<TopicPartition, View> views = new HashMap<>();

  /** Takes what a broker answered to a question that was put at {@code askedAt}. */
  void take(
      int broker, MetadataResponse answer, Map<TopicPartition, Topics.Place> places, long askedAt) {
    brokers.putAll(answer.brokersById());
    for (var topic : answer.topicMetadata()) {
      for (PartitionMetadata said : topic.partitionMetadata()) {
        Topics.Place place = places.get(said.topicPartition);
        if (place != null && place.topicId().equals(topic.topicId())) {
          take(
              broker, answer.hasReliableLeaderEpochs() ? said : said.withoutLeaderEpoch(), askedAt);
        }
      }
    }
  }

  private void take(int broker, PartitionMetadata said, long askedAt) {
    View view = views.computeIfAbsent(said.topicPartition, _ -> new View(said));
    if (epoch(said) < epoch(view.said)) {
      return;
    }
    if (epoch(said) > epoch(view.said)) {
      view.confirmedAt = null;
    }
    // A broker may leave out a leader whose address it lacks.
    if (epoch(said) > epoch(view.said) || epoch(said) < 0 || said.leaderId.isPresent()) {
      view.said = said;
    }
    // Only the controller shrinks the set in step, and elects no one from outside it.
    List<Integer> inStep = said.inSyncReplicaIds;
    boolean other = said.leaderId.orElse(broker) != broker && inStep.contains(broker);
    if (other || inStep.size() <= 1 || epoch(said) < 0) {
      view.confirmedAt = askedAt;
    }
  }

  private static int epoch(PartitionMetadata said) {
    return said.leaderEpoch.orElse(-1);
  }

  @Nullable Leader of(TopicPartition partition, long now) {
    View view = views.get(partition);
    Node node = view == null ? null : view.said.leaderId.map(brokers::get).orElse(null);
    if (view == null || node == null) {
      return null;
    }
    Long at = view.confirmedAt;
    return new Leader(node, epoch(view.said), at != null && now - at < CONFIRMED_NANOS);
  }

  /** The brokers that have a copy of the partition, as far as they are known. */
  List<Node> replicasOf(TopicPartition partition) {
    View view = views.get(partition);
    return view == null
        ? List.of()
        : view.said.replicaIds.stream().filter(brokers::containsKey).map(brokers::get).toList();
  }
}
