package dev.reprise.protocol.net;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.exchange.Peer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** One attempt's batches and grants, between this node and the others. */
public final class Exchange implements AutoCloseable {
  private static final int CALLS_AT_ONCE = 8;
  private static final long TICK_NANOS = 2_000_000;
  private static final int MOST_TICKS = 16;
  private static final int NODES_A_TICK = 4;

  private record Address(String node, String name) {}

  private final Transport transport;
  private final String attempt;
  private final Consumer<String> onLoss;
  private final Map<Address, Link.Stream> streams = new HashMap<>();
  private final Set<Link> toCall = new HashSet<>();
  private final Semaphore calls = new Semaphore(CALLS_AT_ONCE);
  private volatile LongSupplier patienceNanos = () -> 0;
  private volatile int peers;
  private volatile boolean lost;
  private boolean closed;

  Exchange(Transport transport, String attempt, Consumer<String> onLoss) {
    this.transport = transport;
    this.attempt = attempt;
    this.onLoss = onLoss;
  }

  /** The attempt's tasks on another node. */
  public Peer peer(Member node) {
    return peer(node, attempt);
  }

  /** The attempt's tasks on a node whose exchange has another name than this one. */
  public synchronized Peer peer(Member node, String name) {
    return closed
        ? Peer.NOWHERE
        : streams.computeIfAbsent(new Address(node.id(), name), _ -> open(node, name));
  }

  private Link.Stream open(Member node, String name) {
    Link link = transport.link(node);
    peers = streams.size() + 1;
    if (isToCall(node)) {
      toCall.add(link);
    }
    return link.open(name, this::lose, () -> tickNanos(peers, patienceNanos.getAsLong()));
  }

  /** One of each two nodes calls, and each calls about half of its peers. */
  private boolean isToCall(Member node) {
    String self = transport.self().id();
    return (self.compareTo(node.id()) < 0) == ((self.hashCode() ^ node.id().hashCode()) % 2 == 0);
  }

  /** Connects ahead to a node that may become a peer. It is no loss if that fails. */
  public void expect(Member node) {
    if (isToCall(node)) {
      transport.link(node).call();
    }
  }

  /** Drops what is queued for the peers with other names, and no longer minds losing them. */
  public synchronized void keepOnly(Set<String> names) {
    for (Address address : List.copyOf(streams.keySet())) {
      if (!names.contains(address.name)) {
        Objects.requireNonNull(streams.remove(address)).close();
      }
    }
    peers = streams.size();
  }

  /**
   * How long frames may wait for a fuller packet. With many peers that is longer, so that a node
   * sends no more packets in all. Records that have the patience wait up to four times as long.
   */
  static long tickNanos(int peers, long patienceNanos) {
    int ticks = Math.clamp(Integer.highestOneBit((peers + 1) / NODES_A_TICK), 1, MOST_TICKS);
    long tick = ticks * TICK_NANOS;
    return tick * Math.clamp(Long.highestOneBit(patienceNanos / tick), 1, 4);
  }

  private void lose(String why) {
    lost = true;
    calls.release(CALLS_AT_ONCE);
    onLoss.accept(why);
  }

  /**
   * Makes this node's share of the calls to its peers, and returns when all are answered or a loss
   * is reported. Once every node has returned, each two are connected. It calls only a few at once,
   * because handshakes share a thread with the messages that show a node to be alive.
   */
  public void connect() throws InterruptedException {
    List<Link> links;
    synchronized (this) {
      links = new ArrayList<>(toCall);
    }
    Collections.shuffle(links); // Or all would call the same node first.
    for (Link link : links) {
      calls.acquire();
      if (lost) {
        return;
      }
      link.call();
      link.whenSettled(calls::release);
    }
    if (!lost) {
      calls.acquire(CALLS_AT_ONCE);
    }
  }

  /** Names this node's tasks. No other node may start its own until this has returned. */
  public synchronized void receiveInto(Peer tasks) {
    if (!closed) {
      transport.register(attempt, tasks);
    }
  }

  /** Lets batches wait for fuller packets for up to so long. It must be quick, and never block. */
  public void lingerWithin(LongSupplier nanos) {
    patienceNanos = nanos;
  }

  /** Drops all that is queued, and all that arrives later. */
  @Override
  public synchronized void close() {
    closed = true;
    transport.unregister(attempt);
    streams.values().forEach(Link.Stream::close);
  }
}
