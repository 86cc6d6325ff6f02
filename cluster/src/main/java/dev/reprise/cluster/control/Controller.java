package dev.reprise.cluster.control;

import static dev.reprise.cluster.control.Context.SILENCE_MILLIS;

import dev.reprise.cluster.control.Message.Heartbeat;
import dev.reprise.cluster.control.Message.Orders;
import dev.reprise.cluster.control.Message.Roster;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.Manifest;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows the live nodes, and keeps one leader appointed for each pipeline in the store.
 *
 * <p>It stores nothing. A new controller first gathers heartbeats and adopts the leaders that they
 * name, so that a change of controller disturbs no pipeline.
 */
final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
  private static final long GATHER_MILLIS = 2_000;

  /** How long a majority that has gone gets to elect a controller of its own. */
  private static final long SECESSION_MILLIS = 4_000;

  private static final long DISCOVER_MILLIS = 10_000;

  /** A roster goes to every node, so a larger cluster gets one less often. */
  private static final long ROSTER_MILLIS_PER_NODE = 5;

  private static final class Node {
    final Map<String, Fence> appointed = new TreeMap<>();
    final Member member;
    Heartbeat last;
    long heardAt;
    boolean reconnecting;

    Node(Member member, Heartbeat first) {
      this.member = member;
      last = first;
    }

    /** A pipeline that it has yet to start is counted as a few tasks. */
    long load() {
      return last.tasks() + 4L * appointed.size() - 3L * last.leading().size();
    }
  }

  private record Appointment(@Nullable Node leader, Fence fence) {}

  private final Context context;
  private final long term;
  private final Runnable progressed;
  private final Map<Member, Node> nodes = new LinkedHashMap<>();
  private final Map<String, Appointment> pipelines = new TreeMap<>();
  private final Set<String> vacant = new LinkedHashSet<>();
  private final Deque<Long> departedAt = new ArrayDeque<>();
  private final Set<Member> awaited;
  private final boolean inherited;
  private final long electedAt;
  private @Nullable Roster roster;
  private boolean rosterStale = true;
  private long rosterAt;
  private long sequence;
  private long discoveredAt = -1;
  private boolean discovering;

  private long storeFullUntil;
  private boolean stopped;

  /**
   * @param unseated the controller before it, which is not waited for
   * @param progressed runs when a request that had to wait may now have an answer
   */
  Controller(Context context, long term, @Nullable Member unseated, Runnable progressed) {
    this.context = context;
    this.term = term;
    this.progressed = progressed;
    electedAt = context.now();
    awaited = new LinkedHashSet<>(context.roster().members());
    inherited = !awaited.isEmpty();
    awaited.add(context.self);
    awaited.forEach(member -> context.env.send(member, orders(null)));
    awaited.remove(unseated);
    discover();
  }

  void stop() {
    stopped = true;
  }

  /** Whether it has heard from the cluster and begun to appoint leaders. */
  boolean ready() {
    return roster != null;
  }

  Reply overview() {
    Map<String, Member> leaders = new TreeMap<>();
    nodes.forEach((member, node) -> node.appointed.keySet().forEach(p -> leaders.put(p, member)));
    return new Reply.Cluster(context.self, List.copyOf(nodes.keySet()), leaders);
  }

  /** Where a request belongs, or null if that is not known yet. */
  @Nullable Reply route(Request.OfPipeline request, long askedAt) {
    if (request instanceof Request.Submit) {
      add(request.pipeline());
      step();
    }
    Appointment appointment = pipelines.get(request.pipeline());
    if (appointment != null) {
      Node leader = appointment.leader;
      return leader == null || leader.member.equals(context.self)
          ? null
          : new Reply.Redirect(leader.member);
    } else if (discoveredAt >= askedAt) {
      return new Reply.Unknown();
    }
    discover();
    return null;
  }

  void tick() {
    nodes.values().stream()
        .filter(node -> context.now() - node.heardAt > SILENCE_MILLIS)
        .toList()
        .forEach(node -> remove(node.member, "has gone silent"));
    if (discoveredAt < 0 || context.now() - discoveredAt > DISCOVER_MILLIS) {
      discover();
    }
    step();
  }

  /** One connection may close by accident, so a node is dead only if the next fails too. */
  void disconnected(Member peer) {
    Node node = nodes.get(peer);
    if (node != null && !node.reconnecting) {
      node.reconnecting = true;
      context.env.send(peer, orders(null));
    } else {
      remove(peer, "closed its connection");
      step();
    }
  }

  void receive(Member from, Heartbeat beat) {
    if (beat.storeFull()) {
      storeFullUntil = context.now() + 2 * Context.BEAT_MILLIS;
    }
    if (context.cutOffFromStore(beat.storeSilentMillis())) {
      remove(from, "can't reach the store");
    } else if (beat.term() == term && beat.silentMillis() < SILENCE_MILLIS) {
      admit(from, beat);
    }
    step();
    context.env.send(from, orders(from, beat));
  }

  private void admit(Member member, Heartbeat beat) {
    if (!nodes.containsKey(member)) {
      LOG.info("{} joined", member);
      rosterStale = true;
    }
    Node node = nodes.computeIfAbsent(member, _ -> new Node(member, beat));
    node.last = beat;
    node.reconnecting = false;
    // A node that can't hear the controller is of no use, however well it is heard.
    node.heardAt = context.now() - Math.max(0, beat.silentMillis() - Context.BEAT_MILLIS);
    awaited.remove(member);
    beat.leading()
        .forEach((pipeline, fence) -> {
          if (fence.outranks(fence(pipeline))) {
            appoint(pipeline, node, fence);
          }
        });
    beat.deposed()
        .forEach((pipeline, fence) -> {
          Fence held = node.appointed.get(pipeline);
          if (held != null && !held.outranks(fence)) {
            appoint(pipeline, null, held);
          }
        });
  }

  private void remove(Member member, String why) {
    awaited.remove(member);
    Node node = nodes.remove(member);
    if (node != null) {
      LOG.warn("{} {}, and is out of the cluster", member, why);
      rosterStale = true;
      departedAt.add(context.now());
      new TreeMap<>(node.appointed).forEach((pipeline, fence) -> appoint(pipeline, null, fence));
    }
  }

  private void step() {
    boolean gathered =
        context.now() - electedAt >= GATHER_MILLIS
            || (awaited.isEmpty() && (inherited || pipelines.isEmpty()));
    if (nodes.isEmpty() || !(ready() || (gathered && discoveredAt >= 0))) {
      return;
    }
    if ((rosterStale || !vacant.isEmpty()) && outnumbered()) {
      return;
    }
    Set<Node> toTell = new LinkedHashSet<>();
    if (rosterStale
        && (roster == null
            || !vacant.isEmpty()
            || context.now() - rosterAt >= ROSTER_MILLIS_PER_NODE * nodes.size())) {
      roster = new Roster(term, ++sequence, List.copyOf(nodes.keySet()));
      rosterStale = false;
      rosterAt = context.now();
      toTell.addAll(nodes.values());
    }
    fillVacancies(toTell);
    toTell.forEach(node -> context.env.send(node.member, orders(node.member, node.last)));
  }

  /**
   * Whether most nodes have just gone or are going. Then this one is more likely to be the one cut
   * off, and by taking their pipelines it would only fence healthy leaders.
   */
  private boolean outnumbered() {
    long now = context.now();
    departedAt.removeIf(time -> now - time > SECESSION_MILLIS);
    long quiet =
        nodes.values().stream()
            .filter(node -> node.reconnecting || now - node.heardAt > SILENCE_MILLIS / 2)
            .count();
    return !departedAt.isEmpty()
        && 2 * (quiet + departedAt.size()) > nodes.size() + departedAt.size();
  }

  private void fillVacancies(Set<Node> toTell) {
    for (String pipeline : List.copyOf(vacant)) {
      Node leader = Collections.min(nodes.values(), Comparator.comparingLong(Node::load));
      appoint(pipeline, leader, new Fence(term, ++sequence));
      toTell.add(leader);
    }
  }

  private void appoint(String pipeline, @Nullable Node leader, Fence fence) {
    Appointment before = pipelines.put(pipeline, new Appointment(leader, fence));
    if (before != null && before.leader != null) {
      before.leader.appointed.remove(pipeline);
    }
    if (leader == null) {
      vacant.add(pipeline);
    } else {
      vacant.remove(pipeline);
      leader.appointed.put(pipeline, fence);
    }
  }

  private void add(String pipeline) {
    if (!pipelines.containsKey(pipeline)) {
      appoint(pipeline, null, Fence.NONE);
    }
  }

  private Fence fence(String pipeline) {
    Appointment known = pipelines.get(pipeline);
    return known == null ? Fence.NONE : known.fence;
  }

  private Orders orders(@Nullable Roster news) {
    return new Orders(term, news, Map.of(), Map.of(), context.now() < storeFullUntil);
  }

  private Orders orders(Member member, Heartbeat beat) {
    Map<String, Fence> lead = new TreeMap<>();
    Node node = nodes.get(member);
    if (node != null) {
      lead.putAll(node.appointed);
      lead.entrySet().removeAll(beat.leading().entrySet());
    }
    Map<String, Fence> drop = new TreeMap<>();
    beat.leading()
        .forEach((pipeline, held) -> {
          if (fence(pipeline).outranks(held)) {
            drop.put(pipeline, fence(pipeline));
          }
        });
    Roster news = roster != null && roster.version() != beat.roster() ? roster : null;
    return new Orders(term, news, lead, drop, context.now() < storeFullUntil);
  }

  /** Finds the pipelines that nobody leads, such as all of them after the cluster was down. */
  private void discover() {
    if (discovering) {
      return;
    }
    discovering = true;
    long begunAt = context.now();
    Store store = context.env.store();
    context.env.io(
        () -> Manifest.pipelines(store),
        names -> {
          discovering = false;
          discoveredAt = begunAt;
          if (!stopped) {
            names.forEach(this::add);
            step();
            progressed.run();
          }
        },
        _ -> discovering = false);
  }
}
