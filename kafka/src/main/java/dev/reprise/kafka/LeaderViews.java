package dev.reprise.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Who leads each partition, by what several brokers say. A broker that has lost its controller goes
 * on calling itself the leader after another has taken over. So the highest leader epoch counts,
 * and a leader's word on where the partition ends holds only while another replica names it too.
 *
 * <p>A leader that is alone in sync can be deposed too. While fewer replicas are in sync than
 * {@code min.insync.replicas}, the controller may elect one of those that left last (KIP-966). Such
 * a leader needs the word of any other broker.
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

  private Set<String> needingOneReplica = Set.of();

  /** Says which topics are known to have a {@code min.insync.replicas} of 1. */
  void needOneReplica(Set<String> topics) {
    needingOneReplica = topics;
  }

  /** Whether any partition has several replicas, of which no other than its leader is in sync. */
  boolean hasLoneLeader() {
    return views.values().stream().anyMatch(view -> isAlone(view.said));
  }

  private static boolean isAlone(PartitionMetadata said) {
    return said.inSyncReplicaIds.size() <= 1 && said.replicaIds.size() > 1;
  }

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
    boolean witness =
        said.leaderId.orElse(broker) != broker
            && (isAlone(said) || said.inSyncReplicaIds.contains(broker));
    boolean unrivalled =
        said.replicaIds.size() <= 1 || (isAlone(said) && needingOneReplica.contains(said.topic()));
    if (witness || unrivalled || epoch(said) < 0) {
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

  /** The brokers whose word on the partition's leader counts, as far as they are known. */
  List<Node> witnessesOf(TopicPartition partition) {
    View view = views.get(partition);
    if (view != null && isAlone(view.said)) {
      return List.copyOf(brokers.values());
    }
    return view == null
        ? List.of()
        : view.said.replicaIds.stream().filter(brokers::containsKey).map(brokers::get).toList();
  }
}
