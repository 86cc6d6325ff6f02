package dev.reprise.kafka;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Requests to brokers, through the layer beneath Kafka's consumer and producer, which has their
 * connections, TLS, SASL, versions and throttling. Those two keep several objects alive for each
 * record in flight, and collecting them cost more than the pipeline. One thread at a time uses it.
 */
final class BrokerClient implements AutoCloseable {
  private static final long POLL_MILLIS = 50;

  /** Each says that nothing was done, and that it can be shortly. */
  private static final Set<Errors> NOT_YET =
      Set.of(
          Errors.CONCURRENT_TRANSACTIONS,
          Errors.COORDINATOR_LOAD_IN_PROGRESS,
          Errors.COORDINATOR_NOT_AVAILABLE);

  private static final long RETRY_NANOS = 3_000_000;

  private final Metrics metrics = new Metrics();
  private final Settings settings;
  private final NetworkClient client;
  final int timeoutMillis;

  /** A broker can be named as a coordinator a little before it has heard so itself. */
  private long coordinatorIsNewUntil = System.nanoTime();

  BrokerClient(Settings settings) {
    this.settings = settings;
    AdminClientConfig config = settings.connection();
    timeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
            config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
            metrics,
            "reprise",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            1,
            timeoutMillis,
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
  }

  /** Whether a request can go to the broker now. If not, it starts to connect. */
  boolean ready(Node broker) {
    NetworkClientUtils.maybeThrowAuthFailure(client, broker);
    return client.ready(broker, Time.SYSTEM.milliseconds());
  }

  /** The request leaves in the next {@link #poll}, and has one answer, which may be empty. */
  void send(Node broker, AbstractRequest.Builder<?> request) {
    long now = Time.SYSTEM.milliseconds();
    client.send(client.newClientRequest(broker.idString(), request, now, true), now);
  }

  boolean awaitsAnswers() {
    return client.hasInFlightRequests();
  }

  List<ClientResponse> poll(long waitMillis) throws IOException {
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException();
    }
    List<ClientResponse> answers = client.poll(waitMillis, Time.SYSTEM.milliseconds());
    for (ClientResponse answer : answers) {
      if (answer.versionMismatch() != null) {
        throw answer.versionMismatch();
      }
    }
    return answers;
  }

  /**
   * Sends each request once, and waits for all the answers. It connects again until its time is up,
   * unless the broker has left the cluster, so that another has taken over.
   */
  List<AbstractResponse> ask(Map<Node, ? extends AbstractRequest.Builder<?>> requests)
      throws IOException {
    try (var roster = new BrokerRoster(settings)) {
      return ask(requests, roster);
    }
  }

  private List<AbstractResponse> ask(
      Map<Node, ? extends AbstractRequest.Builder<?>> requests, BrokerRoster roster)
      throws IOException {
    Map<Node, AbstractRequest.Builder<?>> unsent = new HashMap<>(requests);
    List<AbstractResponse> answers = new ArrayList<>();
    long start = Time.SYSTEM.hiResClockMs();
    poll(0); // Finds the connections that were closed while idle.
    while (answers.size() < requests.size()) {
      for (Node broker : List.copyOf(unsent.keySet())) {
        if (ready(broker)) {
          send(broker, Objects.requireNonNull(unsent.remove(broker)));
        } else if (isThrottled(broker)) {
          start = Time.SYSTEM.hiResClockMs(); // It has answered, and asked for this wait.
        } else if (Time.SYSTEM.hiResClockMs() - start > timeoutMillis || roster.lacks(broker)) {
          throw new IOException("can't reach the broker " + broker);
        }
      }
      for (ClientResponse answer : poll(POLL_MILLIS)) {
        if (!answer.hasResponse()) {
          throw new IOException("broker " + answer.destination() + " did not answer");
        }
        answers.add(answer.responseBody());
      }
    }
    return answers;
  }

  /** Whether the broker has asked for a wait that is not yet over. */
  boolean isThrottled(Node broker) {
    return client.throttleDelayMs(broker, Time.SYSTEM.milliseconds()) > 0;
  }

  Node coordinator(CoordinatorType type, String id, Node anyBroker) throws IOException {
    var question = new FindCoordinatorRequestData().setKeyType(type.id()).setKey(id);
    var answer =
        (FindCoordinatorResponse) call(anyBroker, new FindCoordinatorRequest.Builder(question));
    var found = answer.coordinators().getFirst();
    coordinatorIsNewUntil = System.nanoTime() + Duration.ofMillis(timeoutMillis).toNanos();
    return new Node(found.nodeId(), found.host(), found.port());
  }

  /** Adds the offsets to a request that names the group and any member, and sends it. */
  void commitOffsets(
      Node coordinator,
      OffsetCommitRequestData request,
      Map<TopicPartition, OffsetAndMetadata> offsets)
      throws IOException {
    Map<String, OffsetCommitRequestTopic> topics = new HashMap<>();
    offsets.forEach((partition, at) ->
        topics
            .computeIfAbsent(
                partition.topic(), name -> new OffsetCommitRequestTopic().setName(name))
            .partitions()
            .add(
                new OffsetCommitRequestPartition()
                    .setPartitionIndex(partition.partition())
                    .setCommittedOffset(at.offset())
                    .setCommittedLeaderEpoch(at.leaderEpoch().orElse(-1))
                    .setCommittedMetadata(at.metadata())));
    call(
        coordinator,
        OffsetCommitRequest.Builder.forTopicNames(request.setTopics(List.copyOf(topics.values()))));
  }

  /** Asks until the broker is ready to act, and throws any error in its answer. */
  AbstractResponse call(Node broker, AbstractRequest.Builder<?> request) throws IOException {
    long deadline = System.nanoTime() + Duration.ofMillis(timeoutMillis).toNanos();
    while (true) {
      AbstractResponse answer = ask(Map.of(broker, request)).getFirst();
      Errors error = errorIn(answer);
      boolean notYet =
          NOT_YET.contains(error)
              || (error == Errors.NOT_COORDINATOR && System.nanoTime() - coordinatorIsNewUntil < 0);
      if (!notYet || System.nanoTime() - deadline > 0) {
        error.maybeThrow();
        return answer;
      }
      LockSupport.parkNanos(RETRY_NANOS);
    }
  }

  /** Where one partition's error stopped the others, it is that one. */
  static Errors errorIn(AbstractResponse answer) {
    Set<Errors> errors = answer.errorCounts().keySet();
    return errors.stream()
        .filter(error -> error != Errors.NONE)
        .reduce((one, other) -> one == Errors.OPERATION_NOT_ATTEMPTED ? other : one)
        .orElse(Errors.NONE);
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
