package dev.reprise.cluster.control;

import dev.reprise.cluster.leader.Leader;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.Demand;
import dev.reprise.protocol.ControlMessage.Heartbeat;
import dev.reprise.protocol.ControlMessage.Orders;
import dev.reprise.protocol.Drain;
import dev.reprise.protocol.Environment;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.OpenRequest;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Rest;
import dev.reprise.protocol.Roster;
import dev.reprise.protocol.Term;
import dev.reprise.store.manifest.Fence;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One node's part in the control plane: it may be the {@link Controller}, is the {@link Leader} of
 * some pipelines, and runs {@link Workers} for others' attempts. Every call must come from the
 * environment's one thread.
 */
public final class ControlPlane {
  private final Context context;
  private final Election election;
  private final Joining joining;
  private final HeldLogs heldLogs;
  private final Workers workers;
  private final WarmLists warmLists;
  private final ErrandRunner errands;
  private final Drain drain;
  private final CheckupTaker checkupTaker;

  /** A leader that has stopped stays here, so that its fence is never used twice. */
  private final Map<String, Leader> leaders = new TreeMap<>();

  /** The fences of the stopped leaders whose {@link Rest} the controller has. */
  private final Map<String, Fence> rested = new TreeMap<>();

  /** Requests that this node may soon have the role for. */
  private final List<OpenRequest> parked = new ArrayList<>();

  private @Nullable Controller controller;
  private @Nullable Member lastController;
  private boolean obeyed;
  private long beatAt;
  private boolean stopped;

  public ControlPlane(Member self, Environment env) {
    context = new Context(self, env, () -> env.schedule(0, this::heartbeat));
    election = new Election(context, this::termChanged, this::dispatch);
    joining = new Joining(context, this::heartbeat);
    heldLogs = new HeldLogs(context, () -> lastController);
    workers = new Workers(context, heldLogs, election::reportMissed);
    warmLists = new WarmLists(context);
    errands = new ErrandRunner(context);
    checkupTaker = new CheckupTaker(context, this::heartbeat);
    drain = new Drain(context, this::work);
  }

  /** Whether it has found a controller that works on its own store. */
  public boolean hasJoined() {
    return joining.done();
  }

  /** Joins the cluster. The node must be listening by now. */
  public void start() {
    tick();
  }

  public void receive(Member from, ControlMessage message) {
    if (stopped) {
      return;
    }
    switch (message) {
      case ControlMessage.Ask ask -> ask(from, ask, UnaryOperator.identity());
      case Heartbeat beat -> {
        if (controller != null) {
          controller.receive(from, beat);
        }
      }
      case Orders orders -> obey(from, orders);
      case ControlMessage.Canvass canvass -> election.receive(from, canvass);
      case ControlMessage.Canvassed answer -> election.receive(from, answer);
      case ControlMessage.Missed(var leader) -> {
        election.missed(leader);
        if (controller != null) {
          controller.missed(leader);
        }
      }
      case ControlMessage.Ping _ -> workers.pinged(from);
      case ControlMessage.Warm order -> warmLists.receive(from, order);
      case ControlMessage.ToWorker order -> workers.receive(from, order);
      case ControlMessage.ToLeader news -> {
        Leader leader = leaders.get(news.pipeline());
        if (leader != null) {
          guard(news.pipeline(), () -> leader.receive(from, news));
        }
      }
      case ControlMessage.LogsHeld offer -> pass(from, offer);
      case ControlMessage.LogsWanted(var pipeline, var wanted) ->
          heldLogs.wanted(from, pipeline, wanted);
      case ControlMessage.DoErrand order -> errands.receive(from, order);
      case ControlMessage.ErrandNews news -> context.errands.receive(from, news);
      case ControlMessage.Answer answer -> joining.receive(from, answer.reply());
    }
  }

  /**
   * Takes a request that has been allowed. Its answer has only the part that is {@code visible}.
   */
  public void ask(Member client, ControlMessage.Ask ask, UnaryOperator<Reply> visible) {
    if (!stopped) {
      parked.add(new OpenRequest(context, client, ask, visible));
      dispatch();
    }
  }

  private void pass(Member from, ControlMessage.LogsHeld offer) {
    Leader leader = leaders.get(offer.pipeline());
    if (leader != null && !leader.stopped()) {
      guard(offer.pipeline(), () -> leader.offered(offer));
    } else if (controller != null && from.equals(offer.holder())) {
      Member elsewhere = controller.leaderOf(offer.pipeline());
      if (elsewhere != null && !elsewhere.equals(context.self)) {
        context.env.send(elsewhere, offer);
      }
    }
  }

  /** A connection with {@code peer} closed or could not be made. */
  public void disconnected(Member peer) {
    if (stopped) {
      return;
    }
    batchesCut(peer);
    context.errands.disconnected(peer);
    election.disconnected(peer);
    if (controller != null) {
      controller.disconnected(peer);
    }
  }

  /** The connection for batches closed or could not be made, which concerns only attempts. */
  public void batchesCut(Member peer) {
    if (!stopped) {
      leaders.forEach((name, leader) -> guard(name, () -> leader.disconnected(peer)));
      workers.disconnected(peer);
    }
  }

  /** The live nodes, as this one last heard. A controller knows some before any roster does. */
  public List<Member> members() {
    Set<Member> known = new LinkedHashSet<>(context.roster().members());
    if (controller != null) {
      known.addAll(controller.members());
    }
    return List.copyOf(known);
  }

  /** Moves this node's work to others, and runs {@code over} once it has gone or can't. */
  public void drain(Runnable over) {
    if (!drain.wanted()) {
      drain.begin();
      heartbeat();
    }
    boolean idle = drain.over(this::capturesWait);
    boolean appointing = controller != null && !context.shuttingDown() && controller.isAppointing();
    if (idle && !appointing) {
      over.run();
    } else {
      context.env.schedule(Context.TICK_MILLIS / 5, () -> drain(over));
    }
  }

  private boolean capturesWait() {
    return !workers.pipelines().isEmpty()
        || heldLogs.anyOfACommit()
        || leaders.values().stream().anyMatch(Leader::capturesWait);
  }

  private List<String> work() {
    Set<String> pipelines = new TreeSet<>(workers.pipelines());
    pipelines.addAll(heldLogs.pipelines());
    leaders.forEach((pipeline, leader) -> {
      if (!leader.stopped()) {
        pipelines.add(pipeline);
      }
    });
    return List.copyOf(pipelines);
  }

  /** Closes this node's deployments and gives up its roles. */
  public void stop() {
    stopped = true;
    resign();
    leaders.values().forEach(Leader::stop);
    workers.stop();
    warmLists.stop();
  }

  private void tick() {
    if (stopped) {
      return;
    }
    context.env.schedule(Context.TICK_MILLIS, this::tick);
    context.tick();
    election.tick();
    checkupTaker.tick();
    if (context.now() - beatAt >= Context.BEAT_MILLIS) {
      heartbeat();
    }
    if (controller != null) {
      controller.tick();
    }
    if (isStranded()) {
      leaders.values().stream().filter(Leader::tasksRun).forEach(Leader::abandon);
    }
    leaders.forEach((name, leader) -> guard(name, leader::tick));
    List<String> awaiting = workers.awaitingLeaders();
    election.inquire();
    if (!awaiting.isEmpty() && election.isVacant()) {
      workers.leadersComing(awaiting);
    }
    workers.tick();
    warmLists.tick();
    heldLogs.tick();
    errands.tick();
    context.errands.tick();
    dispatch();
  }

  /**
   * Whether the rest of the cluster may have gone on without this node, and no fence can reach it.
   * Its pipelines would commit nothing, but repeat the side effects of their next attempts.
   */
  private boolean isStranded() {
    long limit = context.patience.millis(Workers.LEADER_SILENCE_MILLIS);
    return context.storeSilentMillis() > limit
        && (controller == null ? election.isAloneInMissingItFor(limit) : controller.isStranded());
  }

  private void termChanged(Term term) {
    resign();
    if (!stopped && term.controller().equals(context.self)) {
      controller =
          new Controller(context, term.number(), term.level(), lastController, this::dispatch);
    }
    lastController = term.controller();
    obeyed = false;
    heartbeat();
  }

  private void resign() {
    if (controller != null) {
      controller.stop();
      controller = null;
    }
  }

  private void heartbeat() {
    Term term = election.term();
    if (stopped || term == null) {
      return;
    }
    beatAt = context.now();
    if (!joining.admits(term.controller())) {
      return;
    }
    Map<String, Fence> leading = new TreeMap<>();
    Map<String, Fence> deposed = new TreeMap<>();
    Map<String, Rest> resting = new TreeMap<>();
    Map<String, Demand> demands = new TreeMap<>();
    Map<String, Long> captureBytes = new TreeMap<>();
    List<String> arriving = new ArrayList<>();
    leaders.forEach((name, leader) -> {
      if (leader.isArriving()) {
        arriving.add(name);
      }
      Demand demand = leader.demand();
      if (demand != null) {
        demands.put(name, demand);
      }
      Rest rest = leader.rest();
      if (rest != null) {
        if (!rest.fence().equals(rested.get(name))) {
          resting.put(name, rest);
        }
      } else if (leader.inOffice() || leader.stopped()) {
        (leader.stopped() ? deposed : leading).put(name, leader.fence());
        captureBytes.put(name, leader.evictableBytes());
      }
    });
    context.env.send(
        term.controller(),
        new Heartbeat(
            term.number(),
            context.roster().version(),
            obeyed ? election.silentMillis() : Context.SILENCE_MILLIS,
            leading,
            deposed,
            resting,
            demands,
            drain.wanted(),
            checkupTaker.condition(),
            context.env.storeFull(),
            context.ownRecordsWait(),
            context.storeSilentMillis(),
            context.level.supported().newest(),
            captureBytes,
            new ControlMessage.Leadership(
                arriving, workers.awaitingLeaders(), context.env.reportedLosses())));
  }

  private void obey(Member from, Orders orders) {
    if (!joining.done() || !election.heard(from, orders.term(), orders.level())) {
      return;
    }
    context.newsOfTheStore(orders.storeFull(), orders.recordsWait(), orders.mostCaptureBytes());
    Roster.Change change = orders.roster();
    if (change != null && (change.base() == 0 || change.base() == context.roster().version())) {
      context.roster(change.applyTo(change.base() == 0 ? Roster.NONE : context.roster()));
      context.witnesses(
          Objects.requireNonNullElseGet(
              orders.witnesses(),
              () -> context.roster().members().stream().map(Member::id).toList()));
    }
    workers.leadersComing(Objects.requireNonNullElse(orders.leadersComing(), List.of()));
    checkupTaker.examine(orders.checkup());
    context.placement.advise(orders.advice());
    orders
        .drop()
        .forEach((pipeline, later) -> {
          Leader old = leaders.get(pipeline);
          if (old != null && later.outranks(old.fence())) {
            old.stop();
          }
          if (old != null && old.rest() != null && !old.fence().outranks(later)) {
            rested.put(pipeline, old.fence());
          }
        });
    orders.lead().forEach(this::lead);
    if (!obeyed || (change != null && change.version() != context.roster().version())) {
      obeyed = true;
      heartbeat();
    }
    dispatch();
  }

  private void lead(String pipeline, Fence fence) {
    Leader old = leaders.get(pipeline);
    rested.remove(pipeline);
    if (old != null) {
      if (!fence.outranks(old.fence())) {
        return;
      }
      old.stop();
    }
    var leader = new Leader(context, pipeline, fence);
    leaders.put(pipeline, leader);
    guard(pipeline, leader::tick);
  }

  /** A leader's state is its own, so one that throws is replaced and the others go on. */
  private void guard(String pipeline, Runnable call) {
    try {
      call.run();
    } catch (RuntimeException e) {
      context.env.leaderFailed(pipeline, e);
      Objects.requireNonNull(leaders.get(pipeline)).stop();
    }
  }

  private void dispatch() {
    parked.removeIf(this::dispatched);
  }

  private boolean dispatched(OpenRequest question) {
    Reply reply = null;
    if (question.request() instanceof Request.OfPipeline request) {
      String why = RequestRules.refusal(request);
      Leader leader = leaders.get(request.pipeline());
      if (why != null) {
        reply = new Reply.Refused(why);
      } else if (leader != null && !leader.stopped()) {
        guard(request.pipeline(), () -> leader.ask(question));
        return true;
      } else if (controller != null && controller.ready()) {
        reply = controller.route(request, question.askedAt());
      }
    } else if (question.request() instanceof Request.Pulse) {
      reply = election.prove(question);
    } else if (question.request() instanceof Request.Drain request) {
      if (request.address().equals(context.self.address())) {
        reply = drain.answer(request, question.overdue());
      } else if (controller != null && controller.ready()) {
        reply = controller.route(request);
      }
    } else if (question.request() instanceof Request.Unrecognised) {
      reply =
          new Reply.Refused(
              "the release on %s is too old for this command".formatted(context.self));
    } else if (controller != null && controller.knowsTheNodes()) {
      reply =
          question.request() instanceof Request.RaiseLevel(int wanted)
              ? raise(controller, wanted)
              : controller.overview();
    }
    if (reply == null && question.overdue()) {
      reply = new Reply.Retry("the cluster is choosing a controller or a leader");
    }
    if (reply != null) {
      question.answer(reply);
    }
    return reply != null;
  }

  /** The answer, or null until there is a term of that level. */
  private @Nullable Reply raise(Controller own, int wanted) {
    if (Objects.requireNonNull(election.term()).level() >= wanted) {
      return own.overview();
    }
    String why = own.refusalToRaise(wanted);
    if (why != null) {
      return new Reply.Refused(why);
    }
    election.claim(wanted);
    return null;
  }
}
