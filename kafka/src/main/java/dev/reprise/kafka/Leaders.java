package dev.reprise.kafka;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** Asks the replicas of a source's partitions who leads them, each once a second. */
final class Leaders implements AutoCloseable {
  private static final long ASK_NANOS = 1_000_000_000;
  private static final long POLL_NANOS = 10_000_000;
  private static final long SETTLE_NANOS = 20_000_000_000L;

  /** An offset, and a leader epoch that lasted at least until then, or a negative one. */
  record Offset(long offset, int leaderEpoch) {}

  private final Settings settings;
  private final Topics topics;
  private final BrokerClient client;
  private final LeaderViews views = new LeaderViews();
  private final Map<Integer, Long> askedAt = new HashMap<>();
  private long polledAt = System.nanoTime() - POLL_NANOS;

  private @Nullable CompletableFuture<Set<String>> needingOneReplica;
  private long settingsAskedAt = System.nanoTime() - ASK_NANOS;

  Leaders(Settings settings, Topics topics) {
    this.topics = topics;
    this.settings = settings;
    this.client = new BrokerClient(settings);
  }

  LeaderViews.@Nullable Leader of(TopicPartition partition, long now) {
    return views.of(partition, now);
  }

  /** Never waits. */
  void poll(Map<TopicPartition, Topics.Place> places, Collection<TopicPartition> wanted, long now)
      throws IOException {
    if (now - polledAt >= POLL_NANOS) {
      poll(places, wanted, now, 0);
    }
  }

  private void poll(
      Map<TopicPartition, Topics.Place> places,
      Collection<TopicPartition> wanted,
      long now,
      long waitMillis)
      throws IOException {
    polledAt = now;
    pollSettings(now);
    Map<Integer, Node> whom = new HashMap<>();
    for (TopicPartition partition : wanted) {
      Node said = requireNonNull(places.get(partition)).leader();
      if (said != null) {
        whom.putIfAbsent(said.id(), said);
      }
      views.witnessesOf(partition).forEach(replica -> whom.putIfAbsent(replica.id(), replica));
    }
    whom.keySet().removeIf(id -> now - askedAt.getOrDefault(id, now - ASK_NANOS) < ASK_NANOS);
    for (Node broker : whom.values()) {
      if (client.ready(broker)) {
        askedAt.put(broker.id(), now);
        client.send(broker, new MetadataRequest.Builder(settings.topics, false));
      }
    }
    if (waitMillis == 0 && whom.isEmpty() && !client.awaitsAnswers()) {
      return;
    }
    for (ClientResponse answer : client.poll(waitMillis)) {
      if (answer.responseBody() instanceof MetadataResponse said) {
        int broker = Integer.parseInt(answer.destination());
        views.take(broker, said, places, requireNonNull(askedAt.get(broker)));
      }
    }
  }

  /** The topics' settings matter only while a leader is alone in sync. */
  private void pollSettings(long now) {
    if (needingOneReplica != null && needingOneReplica.isDone()) {
      views.needOneReplica(needingOneReplica.join());
      needingOneReplica = null;
    }
    if (needingOneReplica == null && now - settingsAskedAt >= ASK_NANOS) {
      settingsAskedAt = now;
      needingOneReplica =
          views.hasLoneLeader()
              ? topics.needingOneReplica()
              : CompletableFuture.completedFuture(Set.of());
    }
  }

  /**
   * Asks confirmed leaders for offsets, and leaves out a partition that has no such offset.
   *
   * @param timestamp a time, or one of the special values of {@link ListOffsetsRequest}
   */
  Map<TopicPartition, Offset> offsets(Map<TopicPartition, Topics.Place> places, long timestamp)
      throws IOException {
    Map<TopicPartition, Offset> offsets = new HashMap<>();
    Set<TopicPartition> left = new HashSet<>(places.keySet());
    long start = System.nanoTime();
    IOException failure = null;
    // The other client's connections are taken up with the questions about leaders.
    try (var asker = new BrokerClient(settings)) {
      for (long now = start; !left.isEmpty(); now = System.nanoTime()) {
        if (now - start > SETTLE_NANOS) {
          throw new IOException(
              "%s has no leader that answers, and that another of its replicas names"
                  .formatted(left.iterator().next()),
              failure);
        }
        poll(places, left, now, 20);
        List<ListOffsetsResponse> answers = new ArrayList<>();
        try {
          asker
              .ask(questions(left, timestamp, now))
              .forEach(it -> answers.add((ListOffsetsResponse) it));
        } catch (IOException e) {
          failure = e;
        }
        for (ListOffsetsResponse answer : answers) {
          take(answer, left, offsets);
        }
      }
    }
    return offsets;
  }

  private Map<Node, ListOffsetsRequest.Builder> questions(
      Set<TopicPartition> partitions, long timestamp, long now) {
    Map<Node, Map<TopicPartition, ListOffsetsPartition>> wanted = new HashMap<>();
    for (TopicPartition partition : partitions) {
      LeaderViews.Leader leader = views.of(partition, now);
      if (leader != null && leader.confirmed()) {
        var question =
            new ListOffsetsPartition()
                .setPartitionIndex(partition.partition())
                .setCurrentLeaderEpoch(leader.epoch())
                .setTimestamp(timestamp);
        wanted.computeIfAbsent(leader.node(), _ -> new HashMap<>()).put(partition, question);
      }
    }
    Map<Node, ListOffsetsRequest.Builder> questions = new HashMap<>();
    wanted.forEach((leader, some) ->
        questions.put(
            leader,
            ListOffsetsRequest.Builder.forConsumer(true, READ_UNCOMMITTED)
                .setTargetTimes(ListOffsetsRequest.toListOffsetsTopics(some))
                .setTimeoutMs(client.timeoutMillis)));
    return questions;
  }

  private static void take(
      ListOffsetsResponse answer, Set<TopicPartition> left, Map<TopicPartition, Offset> offsets)
      throws IOException {
    for (var topic : answer.topics()) {
      for (var each : topic.partitions()) {
        var partition = new TopicPartition(topic.name(), each.partitionIndex());
        Errors error = Errors.forCode(each.errorCode());
        if (error == Errors.NONE) {
          left.remove(partition);
          if (each.offset() >= 0) {
            offsets.put(partition, new Offset(each.offset(), each.leaderEpoch()));
          }
        } else if (!(error.exception() instanceof RetriableException)) {
          throw new IOException("asking for the offsets of " + partition, error.exception());
        }
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
