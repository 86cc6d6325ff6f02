package dev.reprise.cluster.control;

import static dev.reprise.protocol.Context.SILENCE_MILLIS;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Advice;
import dev.reprise.protocol.ControlMessage.Heartbeat;
import dev.reprise.protocol.ControlMessage.Move;
import dev.reprise.protocol.ControlMessage.Orders;
import dev.reprise.protocol.ControlMessage.SlowNode;
import dev.reprise.protocol.FailureDetector;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Placement;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Rest;
import dev.reprise.protocol.Roster;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.Manifest;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Knows the live nodes, and keeps one leader appointed for each pipeline in the store that does not
 * {@link Rest}.
 *
 * <p>It stores nothing. A new controller first gathers heartbeats and adopts the leaders that they
 * name, so that a change of controller disturbs no pipeline.
 */
final class Controller {
  private static final Logger LOG = LoggerFactory.getLogger(Controller.class);

  /** It gathers until no node has joined for this long, or for the longest at most. */
  private static final long GATHER_MILLIS = 2_000;

  private static final long LONGEST_GATHER_MILLIS = 30_000;
  private static final long BALANCE_MILLIS = 2_000;

  private static final long DISCOVER_MILLIS = 10_000;

  /**
   * How long a drain waits for a node that has just left. TCP backs off during a cut, so a node may
   * be given up after its link has been mended, and be heard only seconds later.
   */
  private static final long RETURN_MILLIS = 2 * SILENCE_MILLIS;

  /** A roster goes to every node, so a larger cluster gets one less often. */
  private static final long ROSTER_MILLIS_PER_NODE = 5;

  private static final class Node {
    final Map<String, Fence> appointed = new TreeMap<>();
    final Member member;
    final long joinedAt;
    Heartbeat last;
    boolean reconnecting;

    /** The version of the roster that it has, or will once it has read what it was sent. */
    long roster;

    Node(Member member, Heartbeat first, long joinedAt) {
      this.member = member;
      this.joinedAt = joinedAt;
      last = first;
    }

    /** The pipelines whose leader there has yet to write to the manifest, by its last word. */
    List<String> arriving() {
      return last.leadership() == null ? List.of() : last.leadership().arriving();
    }
  }

  /** {@code last} is the node of the latest leader, even if that has gone. */
  private record Appointment(@Nullable Node leader, Fence fence, @Nullable Member last) {}

  private final Context context;
  private final long term;
  private final int level;
  private final Runnable progressed;
  private final Map<Member, Node> nodes = new LinkedHashMap<>();
  private final Map<String, Appointment> pipelines = new TreeMap<>();

  /** Of the submitted pipelines that have yet to get a leader. */
  private final Map<String, Integer> widths = new TreeMap<>();

  private final Set<String> vacant = new LinkedHashSet<>();
  private final Map<String, Rest> resting = new TreeMap<>();
  private final Set<String> witnesses = new LinkedHashSet<>();
  private final CutOffCheck cutOffCheck = new CutOffCheck();

  /** By address, when each node that has lately left was last a member. */
  private final Map<String, Long> leftAt = new TreeMap<>();

  private final FailureDetector detector;
  private final Set<Member> awaited;
  private final boolean inherited;
  private final long electedAt;
  private final Rosters rosters;
  private final NodeHealth health;
  private final Balancer balancer = new Balancer();
  private final CaptureAccount account;
  private long joinedAt;
  private long balancedAt;

  /** A node that was given up and is back may finish old writes, which a leader must then sweep. */
  private long returnedWritesLandBy = Long.MAX_VALUE;

  private boolean rosterStale = true;
  private long rosterAt;
  private long sequence;
  private long appointingUntil;
  private long discoveredAt = -1;
  private boolean discovering;

  private long storeFullUntil;
  private long recordsWaitUntil;
  private boolean stopped;

  /**
   * @param unseated the controller before it, which is not waited for
   * @param progressed runs when a request that had to wait may now have an answer
   */
  Controller(
      Context context, long term, int level, @Nullable Member unseated, Runnable progressed) {
    this.context = context;
    this.term = term;
    this.level = level;
    this.progressed = progressed;
    detector = new FailureDetector(context);
    electedAt = context.now();
    joinedAt = electedAt;
    account = new CaptureAccount(electedAt);
    rosters = new Rosters(term, context.roster());
    health = new NodeHealth(term, context.roster().sick(), context.patience);
    awaited = new LinkedHashSet<>(context.roster().members());
    inherited = !awaited.isEmpty();
    awaited.forEach(member -> leftAt.put(member.address(), electedAt));
    awaited.add(context.self);
    awaited.forEach(member -> context.env.send(member, summons()));
    awaited.remove(unseated);
    discover();
  }

  void stop() {
    stopped = true;
  }

  /** Whether it has heard from the cluster and begun to appoint leaders. */
  boolean ready() {
    return rosters.anyIssued();
  }

  /**
   * Whether it can say which nodes the cluster has. While it may itself have been cut off, it acts
   * on no node's departure, and neither may a command.
   */
  boolean knowsTheNodes() {
    return ready() && !cutOffCheck.holds(context.now());
  }

  boolean isStranded() {
    return cutOffCheck.isStranded(nodes.size(), context.storeSilentMillis());
  }

  /**
   * Whether a leader may have yet to take office. The next controller would replace it needlessly.
   */
  boolean isAppointing() {
    return context.now() < appointingUntil || !vacant.isEmpty();
  }

  List<Member> members() {
    return List.copyOf(nodes.keySet());
  }

  Reply overview() {
    Map<String, Member> leaders = new TreeMap<>();
    nodes.forEach((member, node) -> node.appointed.keySet().forEach(p -> leaders.put(p, member)));
    resting.keySet().forEach(pipeline -> leaders.put(pipeline, context.self));
    Map<String, Double> loads = new TreeMap<>();
    nodes.keySet().forEach(member -> loads.put(member.id(), balancer.load(member)));
    Map<String, String> sick = new TreeMap<>();
    health.sick().forEach((id, sickness) -> sick.put(id, sickness.why()));
    Map<String, Integer> newestLevels = new TreeMap<>();
    nodes.forEach((member, node) -> newestLevels.put(member.id(), node.last.newestLevel()));
    return new Reply.Cluster(
        context.self,
        members(),
        leaders,
        loads,
        draining(),
        sick,
        List.copyOf(resting.keySet()),
        level,
        newestLevels,
        List.copyOf(vacant));
  }

  /** Why the cluster can't go to that feature level, or null. */
  @Nullable String refusalToRaise(int wanted) {
    List<Member> behind =
        nodes.values().stream()
            .filter(node -> node.last.newestLevel() < wanted)
            .map(node -> node.member)
            .toList();
    return behind.isEmpty() && wanted <= context.level.supported().newest()
        ? null
        : "the release on %s does not support feature level %d; upgrade every node first"
            .formatted(behind.isEmpty() ? context.self : behind, wanted);
  }

  @Nullable Member leaderOf(String pipeline) {
    Appointment appointment = pipelines.get(pipeline);
    return appointment == null || appointment.leader == null ? null : appointment.leader.member;
  }

  /** Where a drain belongs, or null while its node may be about to come back. */
  @Nullable Reply route(Request.Drain request) {
    for (Member node : nodes.keySet()) {
      if (node.address().equals(request.address())) {
        return new Reply.Redirect(node);
      }
    }
    return leftAt.containsKey(request.address())
        ? null
        : new Reply.Refused(
            "no node is at '%s'; `reprise nodes` lists them. One that is only cut off or paused stays drained if it was, so run this again when it is back"
                .formatted(request.address()));
  }

  /** Where a request belongs, or null if that is not known yet. */
  @Nullable Reply route(Request.OfPipeline request, long askedAt) {
    Rest rest = resting.get(request.pipeline());
    if (rest != null && (request instanceof Request.Status || request instanceof Request.Await)) {
      return new Reply.Done(rest.status());
    } else if (rest != null) {
      appoint(request.pipeline(), null, rest.fence());
      step();
    }
    if (request instanceof Request.Submit submit) {
      if (!pipelines.containsKey(submit.pipeline()) || vacant.contains(submit.pipeline())) {
        widths.put(submit.pipeline(), submit.plan().operators().getFirst().parallelism());
      }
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
    detector.gone().forEach(node -> remove(node, "has gone silent"));
    leftAt.values().removeIf(time -> context.now() - time > RETURN_MILLIS);
    if (discoveredAt < 0 || context.now() - discoveredAt > DISCOVER_MILLIS) {
      discover();
    }
    if (ready()) {
      account.tick(context.now(), context.now() < recordsWaitUntil);
      health.tick(context.now()).stream()
          .map(member -> Objects.requireNonNull(nodes.get(member)))
          .forEach(node -> context.env.send(node.member, orders(node.member, node.last)));
      rosterStale |= !health.sick().equals(rosters.newest().sick());
    }
    step();
    countQuiet();
    if (context.storeSilentMillis() <= Context.SHORT_SILENCE_MILLIS) {
      cutOffCheck.reachedTheStore(nodes.size());
    }
    if (ready() && context.now() - balancedAt >= BALANCE_MILLIS) {
      balancedAt = context.now();
      wakeThoseDue();
      balancer.balance(
          takingWork().stream()
              .filter(node -> balancedAt - node.joinedAt >= Placement.PROBATION_MILLIS)
              .map(node -> node.member)
              .toList(),
          !health.isStoreAiling(),
          balancedAt);
    }
  }

  private void wakeThoseDue() {
    long now = context.env.wallMillis();
    boolean full = context.now() < storeFullUntil;
    boolean someoneReturned = context.now() >= returnedWritesLandBy;
    returnedWritesLandBy = someoneReturned ? Long.MAX_VALUE : returnedWritesLandBy;
    for (Rest rest : List.copyOf(resting.values())) {
      if (now + (someoneReturned ? Rest.LATE_WRITE_MILLIS : 0) >= rest.untilMillis()
          || (full && rest.status().captureBytes() > 0)) {
        appoint(rest.status().name(), null, rest.fence());
      }
    }
  }

  /** One connection may close by accident, so a node is dead only if the next fails too. */
  void disconnected(Member peer) {
    Node node = nodes.get(peer);
    if (node != null && !node.reconnecting) {
      node.reconnecting = true;
      context.env.send(peer, summons());
    } else {
      remove(peer, "closed its connection");
      step();
    }
  }

  /** Gives up a leader that a pressed attempt misses, if it alone has stopped talking here too. */
  void missed(Member leader) {
    if (leader.equals(detector.stopped())) {
      context.placement.noteGivenUp(leader, context.now());
      remove(leader, "has gone silent");
      step();
    }
  }

  void receive(Member from, Heartbeat beat) {
    if (beat.recordsWait()) {
      recordsWaitUntil = context.now() + 2 * Context.BEAT_MILLIS;
    }
    if (beat.storeFull()) {
      storeFullUntil = context.now() + 2 * Context.BEAT_MILLIS;
    }
    if (context.cutOffFromStore(beat.storeSilentMillis())) {
      remove(from, "can't reach the store");
    } else if (beat.term() == term && beat.silentMillis() < SILENCE_MILLIS) {
      admit(from, beat);
    }
    step();
    if (!isStranded()) {
      context.env.send(from, orders(from, beat));
    }
  }

  private void admit(Member member, Heartbeat beat) {
    if (!nodes.containsKey(member)) {
      LOG.info("{} joined", member);
      rosterStale = true;
      joinedAt = context.now();
      if (beat.leadership() == null || beat.leadership().reportedLosses()) {
        witnesses.add(member.id());
      }
      if (!ready()) {
        context.env.schedule(GATHER_MILLIS, this::endGathering);
      } else if (beat.roster() != 0) {
        returnedWritesLandBy = joinedAt + SILENCE_MILLIS;
      }
    }
    Node node = nodes.computeIfAbsent(member, _ -> new Node(member, beat, context.now()));
    detector.watch(member);
    cutOffCheck.heard(member, isQuiet(node), context.now());
    rosterStale |= node.last.draining() != beat.draining();
    node.last = beat;
    node.roster = beat.roster();
    node.reconnecting = false;
    // A node that can't hear the controller is of no use, however well it is heard.
    detector.heard(member, Math.max(0, beat.silentMillis() - Context.BEAT_MILLIS));
    awaited.remove(member);
    health.heard(member, beat.condition(), context.now());
    beat.leading()
        .forEach((pipeline, fence) -> {
          // A node that was given up keeps what has not yet been given to another.
          if (fence.outranks(fence(pipeline))
              || (fence.equals(fence(pipeline)) && vacant.contains(pipeline))) {
            appoint(pipeline, node, fence);
          }
          if (node.appointed.containsKey(pipeline)) {
            balancer.reported(pipeline, beat.demands().get(pipeline));
            Map<String, Long> bytes = beat.captureBytes();
            account.reported(pipeline, bytes == null ? 0 : bytes.getOrDefault(pipeline, 0L));
          }
        });
    beat.resting()
        .forEach((pipeline, rest) -> {
          if (rest.fence().outranks(fence(pipeline))
              || rest.fence().equals(node.appointed.get(pipeline))) {
            appoint(pipeline, null, rest.fence());
            balancer.reported(pipeline, null);
            vacant.remove(pipeline);
            resting.put(pipeline, rest);
            account.reported(pipeline, rest.status().captureBytes());
          }
        });
    beat.deposed()
        .forEach((pipeline, fence) -> {
          Fence held = node.appointed.get(pipeline);
          if (held != null && !held.outranks(fence)) {
            if (beat.demands().containsKey(pipeline)) {
              balancer.reported(pipeline, beat.demands().get(pipeline));
            }
            appoint(pipeline, null, held);
          }
        });
  }

  private void remove(Member member, String why) {
    awaited.remove(member);
    detector.forget(member);
    Node node = nodes.remove(member);
    if (node != null) {
      LOG.warn("{} {}, and is out of the cluster", member, why);
      rosterStale = true;
      health.left(member);
      leftAt.put(member.address(), context.now());
      cutOffCheck.departed(member, context.now());
      new TreeMap<>(node.appointed).forEach((pipeline, fence) -> appoint(pipeline, null, fence));
    }
  }

  /** Every pipeline waits for this, so it does not wait for a tick. */
  private void endGathering() {
    if (!stopped) {
      step();
    }
  }

  private void step() {
    boolean gathered =
        context.now() - joinedAt >= GATHER_MILLIS
            || context.now() - electedAt >= LONGEST_GATHER_MILLIS
            || (awaited.isEmpty() && (inherited || pipelines.isEmpty()));
    if (nodes.isEmpty() || !(ready() || (gathered && discoveredAt >= 0))) {
      return;
    }
    if (rosterStale || !vacant.isEmpty()) {
      countQuiet();
      if (cutOffCheck.holds(context.now())) {
        return;
      }
    }
    Set<Node> toTell = new LinkedHashSet<>();
    if (rosterStale
        && (!ready()
            || !vacant.isEmpty()
            || context.now() - rosterAt >= ROSTER_MILLIS_PER_NODE * nodes.size())) {
      // In a run of deaths only new leaders need each roster at once. Heartbeats fetch the rest.
      if (!ready() || context.now() - rosterAt >= ROSTER_MILLIS_PER_NODE * nodes.size()) {
        toTell.addAll(nodes.values());
      }
      rosters.issue(nodes.keySet(), draining(), health.sick());
      rosterStale = false;
      rosterAt = context.now();
    }
    fillVacancies(toTell);
    toTell.forEach(node -> context.env.send(node.member, orders(node.member, node.last)));
  }

  private void countQuiet() {
    long now = context.now();
    cutOffCheck.count(nodes.size(), nodes.values().stream().filter(this::isQuiet).count(), now);
  }

  private boolean isQuiet(Node node) {
    return node.reconnecting || detector.isSilent(node.member, Context.SHORT_SILENCE_MILLIS);
  }

  private void fillVacancies(Set<Node> toTell) {
    Set<String> fillable = new LinkedHashSet<>(vacant);
    // The last controller's choice may be taking an attempt over, which a rival would then restart.
    if (!fillable.isEmpty()) {
      for (Node node : nodes.values()) {
        node.arriving().forEach(fillable::remove);
      }
    }
    for (String pipeline : fillable) {
      Move move = balancer.move(pipeline);
      String heir = balancer.successor(pipeline);
      Node leader =
          Collections.min(
              takingWork(),
              Comparator.comparing((Node node) -> move == null || !move.to().equals(node.member))
                  .thenComparing(node -> heir == null || !heir.equals(node.member.address()))
                  .thenComparing(node -> balancer.isTooSlow(pipeline, node.member))
                  .thenComparingDouble(node -> balancer.load(node.member))
                  .thenComparingInt(node -> node.appointed.size()));
      balancer.appointed(
          pipeline, leader.member, Objects.requireNonNull(pipelines.get(pipeline)).last);
      Integer width = widths.remove(pipeline);
      if (width != null && width > 1) {
        List<Member> members = takingWork().stream().map(node -> node.member).toList();
        balancer.book(pipeline, width, leader.member, members, context.now());
      }
      appoint(pipeline, leader, new Fence(term, ++sequence));
      appointingUntil = context.now() + 2 * Context.BEAT_MILLIS;
      toTell.add(leader);
    }
  }

  private List<Node> takingWork() {
    return nodes.values().stream().filter(node -> rosters.newest().takesWork(node.member)).toList();
  }

  private List<String> draining() {
    return nodes.values().stream()
        .filter(node -> node.last.draining())
        .map(node -> node.member.id())
        .toList();
  }

  private void appoint(String pipeline, @Nullable Node leader, Fence fence) {
    resting.remove(pipeline);
    Appointment before = pipelines.get(pipeline);
    Member last = leader != null ? leader.member : before != null ? before.last : null;
    pipelines.put(pipeline, new Appointment(leader, fence, last));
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
      account.reported(pipeline, CaptureAccount.UNKNOWN);
    }
  }

  private Fence fence(String pipeline) {
    Appointment known = pipelines.get(pipeline);
    return known == null ? Fence.NONE : known.fence;
  }

  /** Orders that only ask for a heartbeat. */
  private Orders summons() {
    return new Orders(
        term,
        null,
        Map.of(),
        Map.of(),
        advice(Set.of(), Set.of()),
        0,
        context.now() < storeFullUntil,
        context.now() < recordsWaitUntil,
        level,
        account.most(),
        null,
        null);
  }

  private Orders orders(Member member, Heartbeat beat) {
    Map<String, Fence> lead = new TreeMap<>();
    Node node = nodes.get(member);
    long has = node == null ? beat.roster() : node.roster;
    if (node != null) {
      node.roster = ready() ? rosters.newest().version() : has;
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
    beat.resting().keySet().forEach(pipeline -> drop.put(pipeline, fence(pipeline)));
    Roster.Change news = ready() && rosters.newest().version() != has ? rosters.since(has) : null;
    Advice advice = advice(node == null ? Set.of() : node.appointed.keySet(), lead.keySet());
    return new Orders(
        term,
        news,
        lead,
        drop,
        advice,
        health.round(member),
        context.now() < storeFullUntil,
        context.now() < recordsWaitUntil,
        level,
        account.most(),
        beat.leadership() == null
            ? null
            : beat.leadership().awaited().stream().filter(this::hasALeaderComing).toList(),
        news == null ? null : List.copyOf(witnesses));
  }

  /** Whether the pipeline's next leader may have yet to write to the manifest. */
  private boolean hasALeaderComing(String pipeline) {
    Appointment appointment = pipelines.get(pipeline);
    Node leader = appointment == null ? null : appointment.leader;
    return !ready()
        || vacant.contains(pipeline)
        || (leader != null
            && (!leader.last.leading().containsKey(pipeline)
                || leader.arriving().contains(pipeline)));
  }

  private Advice advice(Set<String> led, Set<String> newlyLed) {
    Map<String, Move> moves = new TreeMap<>();
    Map<String, List<String>> roomy = new TreeMap<>();
    for (String pipeline : led) {
      moves.compute(pipeline, (_, _) -> balancer.move(pipeline));
      roomy.compute(pipeline, (_, _) -> balancer.booked(pipeline));
    }
    Map<String, List<SlowNode>> slow = new TreeMap<>();
    newlyLed.forEach(pipeline -> slow.compute(pipeline, (_, _) -> balancer.slowNodes(pipeline)));
    return new Advice(balancer.crowded(), balancer.busy(), moves, roomy, slow);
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
