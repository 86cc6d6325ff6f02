package dev.reprise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;

class LeaderViewsTest {
  private static final Uuid TOPIC = new Uuid(1, 2);
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  private static final List<Node> BROKERS = List.of(new Node(0, "a", 1), new Node(1, "b", 1));

  private final LeaderViews views = new LeaderViews();

  private void say(int broker, int leader, int epoch, Integer... inStep) {
    var partition =
        new MetadataResponsePartition()
            .setLeaderId(leader)
            .setLeaderEpoch(epoch)
            .setReplicaNodes(List.of(0, 1))
            .setIsrNodes(List.of(inStep));
    var topic =
        new MetadataResponseTopic()
            .setName("topic")
            .setTopicId(TOPIC)
            .setPartitions(List.of(partition));
    var answer =
        MetadataResponse.prepareResponse(true, 0, BROKERS, "cluster", 0, List.of(topic), 0);
    views.take(broker, answer, Map.of(PARTITION, new Topics.Place(TOPIC, null)), 0);
  }

  @Test
  void aLeaderIsConfirmedOnlyWhileAnotherReplicaNamesIt() {
    say(0, 0, 3, 0, 1);
    assertThat(views.of(PARTITION, 0).confirmed()).isFalse();
    say(1, 0, 3, 0, 1);
    assertThat(views.of(PARTITION, 0).confirmed()).isTrue();
    assertThat(views.of(PARTITION, 6_000_000_000L).confirmed()).isFalse();
  }

  @Test
  void aLeaderThatIsAloneInSyncCannotConfirmItselfWhileAnotherReplicaMayBeEligible() {
    say(0, 0, 3, 0);
    assertThat(views.of(PARTITION, 0).confirmed()).isFalse();
    say(1, 0, 3, 0);
    assertThat(views.of(PARTITION, 0).confirmed()).isTrue();
  }

  @Test
  void aDeposedLeaderIsNotGoneBackTo() {
    views.needOneReplica(Set.of("topic"));
    say(0, 0, 3, 0, 1);
    say(1, 1, 4, 1);
    say(0, 0, 3, 0, 1);
    assertThat(views.of(PARTITION, 0)).isEqualTo(new LeaderViews.Leader(BROKERS.get(1), 4, true));
  }
}
