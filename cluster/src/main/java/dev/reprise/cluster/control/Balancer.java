package dev.reprise.cluster.control;

import dev.reprise.cluster.leader.Weight;
import dev.reprise.protocol.ControlMessage.Demand;
import dev.reprise.protocol.ControlMessage.Move;
import dev.reprise.protocol.ControlMessage.SlowNode;
import dev.reprise.protocol.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controller's picture of what each node carries, and the moves that would even it out.
 *
 * <p>A move restarts its pipeline, so only a clear gain is worth one, few are made at a time, and a
 * pipeline that has moved is then left alone for a while.
 */
final class Balancer {
  private static final Logger LOG = LoggerFactory.getLogger(Balancer.class);

  /** With this many pipelines running, small ones keep to one node, and barriers are staggered. */
  private static final int CROWD = 8;

  private static final long MOVE_MILLIS = 60_000;
  private static final long BOOKING_MILLIS = 5_000;
  private static final long REST_MILLIS = 300_000;
  private static final int NODES_A_MOVE = 20;
  private static final int MOST_BUSY = 16;

  /** A node is heavy above this many times the mean load, and light below that many. */
  private static final double HEAVY = 1.25;

  private static final double LIGHT = 0.5;

  /** A node with less than this load for each core is none the worse for being heavy. */
  private static final double STRAINED = 0.5;

  /** The least share of the heavier node's load that evening out must be able to take off it. */
  private static final double GAIN = 0.2;

  private record Ordered(Move move, long at) {}

  private record Booking(List<String> nodes, long at) {}

  private record Share(String pipeline, double load) {}

  private final Map<String, Demand> demands = new TreeMap<>();
  private final Map<String, Ordered> moves = new TreeMap<>();
  private final Map<String, Booking> bookings = new HashMap<>();
  private final Map<String, Long> movedAt = new HashMap<>();

  /** In cores, by address. */
  private final Map<String, Double> loads = new HashMap<>();

  private List<String> busy = List.of();

  /** {@code demand} is null for a pipeline that has ended. */
  void reported(String pipeline, @Nullable Demand demand) {
    // A new leader reports only its own node until it has placed the tasks.
    if (demand != null && demand.loads().size() > 1) {
      bookings.remove(pipeline);
    }
    if (!bookings.containsKey(pipeline)) {
      weigh(pipeline, demand);
    }
  }

  /** Books the least loaded nodes for a new pipeline, so that the next one gets others. */
  void book(String pipeline, int width, Member leader, List<Member> nodes, long now) {
    Map<String, Double> shares = new TreeMap<>();
    nodes.stream()
        .sorted(
            Comparator.comparing((Member node) -> !node.equals(leader))
                .thenComparingDouble(this::load))
        .limit(width)
        .forEach(node -> shares.put(node.address(), Weight.LEAST_LOAD));
    weigh(pipeline, new Demand(shares, false));
    bookings.put(pipeline, new Booking(List.copyOf(shares.keySet()), now));
  }

  @Nullable List<String> booked(String pipeline) {
    Booking booking = bookings.get(pipeline);
    return booking == null ? null : booking.nodes;
  }

  private void weigh(String pipeline, @Nullable Demand demand) {
    Demand before = demand == null ? demands.remove(pipeline) : demands.put(pipeline, demand);
    if (before != null) {
      before.loads().forEach((node, load) -> loads.merge(node, -load, Double::sum));
    }
    if (demand != null) {
      demand.loads().forEach((node, load) -> loads.merge(node, load, Double::sum));
    }
    Ordered ordered = moves.get(pipeline);
    if (ordered != null && (demand == null || !demand.loads().containsKey(ordered.move.from()))) {
      moves.remove(pipeline);
    }
  }

  /** Counts a pipeline against its new leader's node, until that reports where it runs. */
  void appointed(String pipeline, Member leader, @Nullable Member before) {
    Demand last = demands.get(pipeline);
    Map<String, Double> shares = new TreeMap<>(last == null ? Map.of() : last.loads());
    Double inherited = before == null ? null : shares.remove(before.address());
    shares.merge(leader.address(), inherited == null ? Weight.LEAST_LOAD : inherited, Double::sum);
    Ordered ordered = moves.get(pipeline);
    weigh(pipeline, new Demand(shares, false, null, false, slowNodes(pipeline)));
    if (ordered != null) {
      moves.put(pipeline, ordered); // The new leader must still leave the old one's node out.
    }
  }

  boolean crowded() {
    return demands.size() >= CROWD;
  }

  /** The addresses of the nodes that leaders should place tasks on last. */
  List<String> busy() {
    return busy;
  }

  @Nullable Move move(String pipeline) {
    Ordered ordered = moves.get(pipeline);
    return ordered == null ? null : ordered.move;
  }

  /** The address of the node that has most reason to lead the pipeline next, if it is known. */
  @Nullable String successor(String pipeline) {
    Demand demand = demands.get(pipeline);
    return demand == null ? null : demand.successor();
  }

  /** The nodes that the pipeline's leader last said it had left out, if any. */
  @Nullable List<SlowNode> slowNodes(String pipeline) {
    Demand demand = demands.get(pipeline);
    return demand == null ? null : demand.slow();
  }

  boolean isTooSlow(String pipeline, Member node) {
    Demand demand = demands.get(pipeline);
    return demand != null && demand.leavesOut(node);
  }

  private boolean isMoving(String pipeline) {
    Demand demand = demands.get(pipeline);
    return demand != null && demand.moving();
  }

  /** What the node carries for each of its cores. */
  double load(Member node) {
    return Math.max(0, loads.getOrDefault(node.address(), 0.0)) / node.cores();
  }

  /** Orders the next few moves among {@code nodes}, if it {@code mayMove} any. */
  void balance(Collection<Member> nodes, boolean mayMove, long now) {
    moves
        .entrySet()
        .removeIf(move -> now - move.getValue().at > MOVE_MILLIS && !isMoving(move.getKey()));
    bookings.values().removeIf(booking -> now - booking.at > BOOKING_MILLIS);
    movedAt.values().removeIf(at -> now - at > REST_MILLIS);
    loads.clear();
    Map<String, List<Share>> movable = new HashMap<>();
    demands.forEach((pipeline, demand) ->
        demand
            .loads()
            .forEach((node, load) -> {
              loads.merge(node, load, Double::sum);
              if (demand.measured() && !movedAt.containsKey(pipeline)) {
                movable
                    .computeIfAbsent(node, _ -> new ArrayList<>())
                    .add(new Share(pipeline, load));
              }
            }));
    Map<Member, Double> load = new LinkedHashMap<>();
    nodes.forEach(node -> load.put(node, load(node)));
    double mean = load.values().stream().mapToDouble(each -> each).average().orElse(0);
    List<Member> heaviestFirst = new ArrayList<>(nodes);
    heaviestFirst.sort(Comparator.comparingDouble(node -> -load.getOrDefault(node, 0.0)));
    busy =
        heaviestFirst.stream()
            .takeWhile(node -> load(node) > HEAVY * mean)
            .limit(MOST_BUSY)
            .map(Member::address)
            .toList();
    // A node's load is out of date until its move is over.
    for (Ordered ordered : moves.values()) {
      heaviestFirst.removeIf(
          node -> node.address().equals(ordered.move.from()) || node.equals(ordered.move.to()));
    }
    int most = Math.max(1, nodes.size() / NODES_A_MOVE);
    while (mayMove && heaviestFirst.size() > 1 && moves.size() < most) {
      Member heavy = heaviestFirst.removeFirst();
      Member light = heaviestFirst.getLast();
      boolean uneven = load(heavy) > HEAVY * mean && load(heavy) > STRAINED;
      boolean unused = load(light) < LIGHT * mean && (crowded() || load(heavy) > STRAINED);
      if (!uneven && !unused) {
        return;
      }
      Share share = choose(movable.getOrDefault(heavy.address(), List.of()), heavy, light);
      if (share != null) {
        LOG.info("Moving {} from {} to {}, to even out their load", share.pipeline, heavy, light);
        moves.put(share.pipeline, new Ordered(new Move(heavy.address(), light), now));
        movedAt.put(share.pipeline, now);
        heaviestFirst.removeLast();
      }
    }
  }

  /** The share whose move leaves the two nodes most even, if moves can gain enough at all. */
  private @Nullable Share choose(List<Share> shares, Member heavy, Member light) {
    List<Share> fitting =
        shares.stream()
            .filter(share -> !movedAt.containsKey(share.pipeline))
            .filter(share -> load(light) + share.load / light.cores() <= (1 - GAIN) * load(heavy))
            .filter(share -> !runsOn(share.pipeline, light) && !isTooSlow(share.pipeline, light))
            .toList();
    if (fitting.stream().mapToDouble(Share::load).sum() / heavy.cores() < GAIN * load(heavy)) {
      return null;
    }
    return fitting.stream()
        .min(
            Comparator.comparingDouble(share ->
                Math.max(
                    load(heavy) - share.load / heavy.cores(),
                    load(light) + share.load / light.cores())))
        .orElse(null);
  }

  private boolean runsOn(String pipeline, Member node) {
    Demand demand = demands.get(pipeline);
    return demand != null && demand.loads().containsKey(node.address());
  }
}
