package dev.reprise.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Tells a broker that has left its cluster from one that is slow to take a connection. It asks the
 * cluster once a second, and not at all in its first, so a usual request costs nothing.
 */
final class BrokerRoster implements AutoCloseable {
  private static final long INTERVAL_NANOS = 1_000_000_000;

  private final Settings settings;
  private long askedAt = System.nanoTime();
  private @Nullable Admin admin;
  private @Nullable CompletableFuture<Collection<Node>> answer;

  BrokerRoster(Settings settings) {
    this.settings = settings;
  }

  /** Whether the cluster has said that it has no such broker at that address. It never waits. */
  boolean lacks(Node broker) {
    if (answer != null && !answer.isDone()) {
      return false;
    }
    boolean gone =
        answer != null
            && !answer.isCompletedExceptionally()
            && answer.join().stream().noneMatch(it -> isSame(it, broker));
    if (System.nanoTime() - askedAt >= INTERVAL_NANOS) {
      askedAt = System.nanoTime();
      answer = ask();
    }
    return gone;
  }

  private CompletableFuture<Collection<Node>> ask() {
    try {
      admin = admin == null ? settings.admin() : admin;
      return admin.describeCluster().nodes().toCompletionStage().toCompletableFuture();
    } catch (KafkaException e) {
      return CompletableFuture.failedFuture(e); // As when no broker's name can be resolved.
    }
  }

  private static boolean isSame(Node one, Node other) {
    return one.id() == other.id() && one.host().equals(other.host()) && one.port() == other.port();
  }

  @Override
  public void close() {
    if (admin != null) {
      admin.close(Duration.ZERO);
    }
  }
}
