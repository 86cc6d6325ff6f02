package dev.reprise.cluster.simulation;

import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Connections that keep order, as TCP's do. A cut one holds its messages until it heals or resets.
 */
final class Network {
  private record Way(Member from, Member to) {}

  private final Timeline time;
  private final Map<Member, Host> hosts = new HashMap<>();
  private final Map<Way, Deque<ControlMessage>> queues = new LinkedHashMap<>();

  /** By address, so that a cut outlives a restart. */
  private final Set<List<Integer>> cuts = new HashSet<>();

  private final Set<Member> vanished = new HashSet<>();

  /** The share of messages that are lost with no sign. */
  double loss;

  /** The rosters sent to nodes. */
  long rosters;

  /** The nodes that those have named. */
  long rosterNames;

  /** Whether the last barrier that a leader sent holds the next epoch back. */
  boolean barrierHolds;

  Network(Timeline time) {
    this.time = time;
  }

  void attach(Host host) {
    hosts.put(host.member, host);
  }

  void send(Member from, Member to, ControlMessage message) {
    if (message instanceof ControlMessage.Orders orders && orders.roster() != null) {
      rosters++;
      rosterNames += orders.roster().joined().size() + orders.roster().left().size();
    }
    if (message instanceof ControlMessage.Steer steer && steer.barrier() != null) {
      barrierHolds = steer.barrier().holds();
    }
    hosts.get(from).messages++;
    hosts.get(to).messages++;
    var way = new Way(from, to);
    if (from.equals(to) || loss == 0 || !time.chance(loss)) {
      queues.computeIfAbsent(way, _ -> new ArrayDeque<>()).add(message);
      time.after(from.equals(to) ? 0 : time.between(0, 4), () -> deliver(way));
    }
  }

  boolean joined(Member from, Member to) {
    return !cuts.contains(List.of(from.port(), to.port()));
  }

  void cut(Member from, Member to) {
    if (from.port() != to.port()) {
      cuts.add(List.of(from.port(), to.port()));
    }
  }

  /** Ends every cut. Each connection that had stalled either goes on or is reset. */
  void heal() {
    cuts.clear();
    vanished.clear();
    List.copyOf(queues.keySet()).forEach(this::unstall);
  }

  /** Ends the cuts between two nodes alone. */
  void heal(Member one, Member other) {
    for (Way way : List.of(new Way(one, other), new Way(other, one))) {
      cuts.remove(List.of(way.from.port(), way.to.port()));
      unstall(way);
    }
  }

  private void unstall(Way way) {
    int held = queues.containsKey(way) ? queues.get(way).size() : 0;
    if (held > 2 && time.chance(0.5)) {
      reset(way.from, way.to);
    }
    for (int i = 0; i < held; i++) {
      time.after(time.between(0, 300), () -> deliver(way));
    }
  }

  /** Closes a connection, losing what it holds, and tells both ends. */
  void reset(Member one, Member other) {
    if (!one.equals(other)) {
      for (Way way : List.of(new Way(one, other), new Way(other, one))) {
        queues.remove(way);
        Host host = hosts.get(way.from);
        host.after(time.between(0, 4), () -> host.disconnected(way.to));
      }
    }
  }

  /** A dead process's connections close, unless its whole machine went {@code silently}. */
  void died(Member member, boolean silently) {
    if (silently) {
      vanished.add(member);
      return;
    }
    for (Way way : List.copyOf(queues.keySet())) {
      if (way.to.equals(member) && joined(member, way.from)) {
        reset(way.from, member);
      }
    }
  }

  private void deliver(Way way) {
    Deque<ControlMessage> queue = queues.get(way);
    if (queue == null
        || queue.isEmpty()
        || !joined(way.from, way.to)
        || vanished.contains(way.to)) {
      return;
    }
    Host host = hosts.get(way.to);
    if (host.dead()) {
      reset(way.from, way.to);
    } else {
      ControlMessage message = queue.remove();
      host.run(() -> host.receive(way.from, message));
    }
  }
}
