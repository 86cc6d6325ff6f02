package dev.reprise.kafka;

import static org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType.GROUP;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.IllegalGenerationException;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData.SyncGroupRequestAssignment;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.utils.Utils;

/**
 * The only member of an input's consumer group. Every leader joins under the same static instance
 * id, and so replaces the member before it. The broker refuses a replaced member's commits from
 * then on, even once the group is empty again.
 */
final class GroupMember {
  /** It is also the name of the assignment protocol, which no ordinary consumer shares. */
  static final String INSTANCE_ID = "reprise";

  /** A commit counts as a heartbeat. Between epochs, {@link GroupWriter} repeats the last. */
  private static final int SESSION_MILLIS = 45_000;

  private final BrokerClient client;
  private final String group;
  private final Node coordinator;
  private final String memberId;
  private final int generation;

  /** Joins the group, and assigns itself the partitions so that Kafka's tools show their reader. */
  GroupMember(BrokerClient client, Node anyBroker, String group, List<TopicPartition> partitions)
      throws IOException {
    this.client = client;
    this.group = group;
    coordinator = client.coordinator(GROUP, group, anyBroker);
    var topics =
        new Subscription(partitions.stream().map(TopicPartition::topic).distinct().toList());
    var join =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setGroupInstanceId(INSTANCE_ID)
            .setSessionTimeoutMs(SESSION_MILLIS)
            .setRebalanceTimeoutMs(client.timeoutMillis)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE);
    join.protocols()
        .add(
            new JoinGroupRequestProtocol()
                .setName(INSTANCE_ID)
                .setMetadata(Utils.toArray(ConsumerProtocol.serializeSubscription(topics))));
    var joined = (JoinGroupResponse) client.call(coordinator, new JoinGroupRequest.Builder(join));
    memberId = joined.data().memberId();
    generation = joined.data().generationId();
    byte[] all = Utils.toArray(ConsumerProtocol.serializeAssignment(new Assignment(partitions)));
    var sync =
        new SyncGroupRequestData()
            .setGroupId(group)
            .setGroupInstanceId(INSTANCE_ID)
            .setMemberId(memberId)
            .setGenerationId(generation)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setProtocolName(INSTANCE_ID)
            .setAssignments(
                List.of(new SyncGroupRequestAssignment().setMemberId(memberId).setAssignment(all)));
    client.call(coordinator, new SyncGroupRequest.Builder(sync));
  }

  /** Whether an error says only that the member has expired or been replaced. */
  static boolean hasLapsed(ApiException error) {
    return error instanceof FencedInstanceIdException
        || error instanceof UnknownMemberIdException
        || error instanceof IllegalGenerationException
        || error instanceof RebalanceInProgressException
        || error instanceof GroupIdNotFoundException;
  }

  void commit(Map<TopicPartition, OffsetAndMetadata> offsets) throws IOException {
    var request =
        new OffsetCommitRequestData()
            .setGroupId(group)
            .setGroupInstanceId(INSTANCE_ID)
            .setMemberId(memberId)
            .setGenerationIdOrMemberEpoch(generation);
    client.commitOffsets(coordinator, request, offsets);
  }

  void leave() throws IOException {
    var self = new MemberIdentity().setMemberId(memberId).setGroupInstanceId(INSTANCE_ID);
    try {
      client.call(coordinator, new LeaveGroupRequest.Builder(group, List.of(self)));
    } catch (ApiException e) {
      if (!hasLapsed(e)) {
        throw e;
      }
    }
  }
}
