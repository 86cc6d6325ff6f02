package dev.reprise.cluster.node;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.net.Exchange;
import dev.reprise.protocol.net.Transport;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.Neighbours;
import dev.reprise.runtime.exchange.Peer;
import dev.reprise.store.manifest.Gate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** One deployment's connections to the other nodes of its attempt. */
final class SeatConnections implements Neighbours {
  final Exchange exchange;

  private final Assignment assignment;
  private final List<Integer> places;
  private final Map<Integer, Member> nodes;
  private final int seat;

  SeatConnections(
      Transport transport,
      Assignment assignment,
      Map<Integer, Member> nodes,
      List<Integer> places,
      Consumer<String> onLoss) {
    this.assignment = assignment;
    this.places = places;
    this.nodes = new ConcurrentHashMap<>(nodes);
    this.seat =
        nodes.entrySet().stream()
            .filter(it -> it.getValue().id().equals(transport.self().id()))
            .mapToInt(Map.Entry::getKey)
            .max()
            .orElseThrow();
    this.exchange = transport.exchange(nameOf(seat), onLoss);
  }

  /** What was sent to a node before it left the attempt must not reach it once it is back. */
  private String nameOf(int itsSeat) {
    String attempt = assignment.submission().name() + "/" + assignment.attempt();
    return !Gate.MOVES.isOpenAt(assignment.level()) ? attempt : attempt + "/" + itsSeat;
  }

  /** Blocks until it is connected to its peers. A node with no tasks has none yet. */
  void connect() throws InterruptedException {
    exchange.connect();
    nodes.forEach(this::expect);
  }

  /** As {@link dev.reprise.protocol.NodeShare#meet}. */
  void meet(Map<Integer, Member> present) {
    present.forEach((itsSeat, node) -> {
      if (nodes.put(itsSeat, node) == null) {
        expect(itsSeat, node);
      }
    });
  }

  private void expect(int itsSeat, Member node) {
    if (itsSeat != seat) {
      exchange.expect(node);
    }
  }

  @Override
  public int seat() {
    return seat;
  }

  @Override
  public List<Integer> places() {
    return places;
  }

  @Override
  public Peer in(int other) {
    Member node = Objects.requireNonNull(nodes.get(other), "a barrier names an unknown seat");
    return exchange.peer(node, nameOf(other));
  }

  @Override
  public void keepOnly(Set<Integer> seats) {
    exchange.keepOnly(seats.stream().map(this::nameOf).collect(Collectors.toSet()));
  }
}
