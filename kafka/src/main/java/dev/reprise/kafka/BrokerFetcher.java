package dev.reprise.kafka;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;

/** Fetches batches for a task's partitions from their leaders. It runs on the task's thread. */
final class BrokerFetcher implements AutoCloseable {
  /** However many partitions are quiet, the connections are polled for them no more often. */
  private static final long QUIET_POLL_NANOS = 1_000_000;

  private static final int QUIET_WAIT_MILLIS = 200;

  /** A fetch that waits on quiet partitions holds up the next one for those with a backlog. */
  private static final int BUSY_WAIT_MILLIS = 5;

  /**
   * What a task fetches ahead in all, unless it has so many partitions that each gets the least.
   */
  private static final int AHEAD_BYTES = 4 << 20;

  private static final int LEAST_PARTITION_BYTES = 256 << 10;
  private static final int MOST_PARTITION_BYTES = 1 << 20;

  private record Asked(long nanos, Map<TopicPartition, PartitionReader> readers) {}

  final FetchBuffer fetchBuffer = new FetchBuffer(LEAST_PARTITION_BYTES);

  private final BrokerClient brokerClient;
  private final IsolationLevel isolation;
  private final int quietWaitMillis;
  private final int busyWaitMillis;
  private final int maxBytes;
  private final int leastPartitionBytes;
  private final int mostPartitionBytes;
  private int maxPartitionBytes;
  private final List<PartitionReader> readers = new ArrayList<>();

  /** By the broker's id. */
  private final Map<String, Asked> asked = new HashMap<>();

  private long polledAt = System.nanoTime();

  BrokerFetcher(Settings settings, IsolationLevel isolation) {
    this.isolation = isolation;
    this.quietWaitMillis = settings.number("fetch.max.wait.ms", QUIET_WAIT_MILLIS);
    this.busyWaitMillis = settings.number("fetch.max.wait.ms", BUSY_WAIT_MILLIS);
    this.maxBytes = settings.number("fetch.max.bytes", 2 << 20);
    this.leastPartitionBytes = settings.number("max.partition.fetch.bytes", LEAST_PARTITION_BYTES);
    this.mostPartitionBytes = settings.number("max.partition.fetch.bytes", MOST_PARTITION_BYTES);
    this.brokerClient = new BrokerClient(settings);
  }

  void add(PartitionReader reader) {
    readers.add(reader);
    maxPartitionBytes =
        Math.clamp(AHEAD_BYTES / readers.size(), leastPartitionBytes, mostPartitionBytes);
    fetchBuffer.resize(maxPartitionBytes);
  }

  Optional<String> holdUp(long now) {
    return readers.stream().flatMap(reader -> reader.holdUp(now).stream()).min(String::compareTo);
  }

  /** Takes what has arrived, and asks for more of each partition that has little in hand. */
  void poll(Leaders leaders, boolean wait, long now) throws IOException {
    if (!wait && now - polledAt < QUIET_POLL_NANOS) {
      return;
    }
    polledAt = now;
    ask(leaders, now);
    take(brokerClient.poll(wait ? BUSY_WAIT_MILLIS : 0), now);
    if (ask(leaders, now)) {
      take(brokerClient.poll(0), now);
    }
  }

  private boolean ask(Leaders leaders, long now) {
    // A batch beyond the limits comes only for the first partition that has any, so they take
    // turns.
    readers.sort(Comparator.comparingLong(reader -> reader.fetchedAt() - now));
    Map<Node, Map<TopicPartition, PartitionReader>> wanted = new HashMap<>();
    for (PartitionReader reader : readers) {
      reader.leader = leaders.of(reader.partition, now);
      Node leader = reader.leader == null ? null : reader.leader.node();
      if (leader != null && !asked.containsKey(leader.idString()) && reader.mayAsk(now)) {
        wanted.computeIfAbsent(leader, _ -> new LinkedHashMap<>()).put(reader.partition, reader);
      }
    }
    wanted.keySet().removeIf(leader -> !brokerClient.ready(leader));
    wanted.forEach((leader, some) -> ask(leader, some, now));
    return !wanted.isEmpty();
  }

  private void ask(Node leader, Map<TopicPartition, PartitionReader> some, long now) {
    Map<TopicPartition, FetchRequest.PartitionData> from = new LinkedHashMap<>();
    some.forEach(
        (partition, reader) -> from.put(partition, reader.ask(maxPartitionBytes, quietWaitMillis)));
    boolean named = some.values().stream().anyMatch(each -> each.topicId.equals(Uuid.ZERO_UUID));
    short version = named ? 12 : ApiKeys.FETCH.latestVersion(false);
    int wait = some.size() == readers.size() ? quietWaitMillis : busyWaitMillis;
    brokerClient.send(
        leader,
        FetchRequest.Builder.forConsumer(version, wait, 1, from)
            .isolationLevel(isolation)
            .setMaxBytes(maxBytes));
    asked.put(leader.idString(), new Asked(now, some));
  }

  private void take(List<ClientResponse> answers, long now) throws IOException {
    for (ClientResponse answer : answers) {
      Asked question = Objects.requireNonNull(asked.remove(answer.destination()));
      if (answer.responseBody() instanceof FetchResponse fetched) {
        Map<Uuid, String> names = new HashMap<>();
        question.readers.forEach((place, reader) -> names.put(reader.topicId, place.topic()));
        for (var each :
            fetched.responseData(names, answer.requestHeader().apiVersion()).entrySet()) {
          Objects.requireNonNull(question.readers.remove(each.getKey()))
              .answered(each.getValue(), isolation, question.nanos, now);
        }
      }
      question.readers.values().forEach(reader -> reader.unanswered(now));
    }
  }

  @Override
  public void close() {
    brokerClient.close();
    readers.forEach(PartitionReader::close);
  }
}
