package dev.reprise.cluster.net;

import dev.reprise.cluster.control.Member;
import dev.reprise.engine.exchange.Batch;
import dev.reprise.engine.exchange.Peer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** One attempt's batches and grants, between this node and the others. */
public final class Exchange implements AutoCloseable {
  /** Takes the frames of an attempt that is over. */
  static final Peer NOWHERE =
      new Peer() {
        @Override
        public void deliver(int task, int channel, Batch batch) {}

        @Override
        public void grant(int task, int route, int bytes, long consumerWatermark) {}
      };

  private final Transport transport;
  private final String attempt;
  private final Consumer<String> onLoss;
  private final Map<String, Link.Stream> streams = new HashMap<>();
  private boolean closed;

  Exchange(Transport transport, String attempt, Consumer<String> onLoss) {
    this.transport = transport;
    this.attempt = attempt;
    this.onLoss = onLoss;
  }

  /** The attempt's tasks on another node. */
  public synchronized Peer peer(Member node) {
    return closed ? NOWHERE : streams.computeIfAbsent(node.id(), _ -> open(node));
  }

  private Link.Stream open(Member node) {
    Link link = transport.link(node);
    Link.Stream stream = link.open(attempt, onLoss);
    // Both nodes get here at about the same time. One calls now, and the other only if it has
    // something to send before that call arrives, so that they end up with one connection.
    if (transport.self().id().compareTo(node.id()) < 0) {
      link.call();
    }
    return stream;
  }

  /** Names this node's tasks. No other node may start its own until this has returned. */
  public synchronized void receiveInto(Peer tasks) {
    if (!closed) {
      transport.register(attempt, tasks);
    }
  }

  /** Drops all that is queued, and all that arrives later. */
  @Override
  public synchronized void close() {
    closed = true;
    transport.unregister(attempt);
    streams.values().forEach(Link.Stream::close);
  }
}
