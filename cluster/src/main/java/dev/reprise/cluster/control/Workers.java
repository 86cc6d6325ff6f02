package dev.reprise.cluster.control;

import static dev.reprise.protocol.Context.BEAT_MILLIS;
import static dev.reprise.protocol.Context.SILENCE_MILLIS;

import dev.reprise.host.Thrown;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.Deploy;
import dev.reprise.protocol.ControlMessage.Steer;
import dev.reprise.protocol.FailureDetector;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.NodeShare;
import dev.reprise.protocol.Roll;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.Report;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's share of each attempt, at most one a pipeline. A share runs only while its leader
 * steers it, or has handed it over and the next is on its way. It also watches its links to the
 * attempt's other nodes, which the leader can't see.
 */
final class Workers {
  private static final Logger LOG = LoggerFactory.getLogger(Workers.class);

  /** Longer than the leader waits, so that the leader's own verdict on a dead node comes first. */
  private static final long LINK_SILENCE_MILLIS = SILENCE_MILLIS + 2 * BEAT_MILLIS;

  static final long LEADER_SILENCE_MILLIS = 3 * SILENCE_MILLIS;

  /** A deployment or checkpoint that takes longer is a reason to check this node's health. */
  private static final long LATE_MILLIS = 2_000;

  private static final long USAGE_MILLIS = 900;

  private final class Share {
    Member leader;
    int handovers;
    boolean handingOver;
    final String pipeline;
    final long attempt;

    final int seat;
    Roll roll;

    /** The version of the roll that the deployment has. */
    long met;

    @Nullable NodeShare deployment;
    HeldLogs.@Nullable Part logs;
    long steeredAt = context.now();
    boolean pressed;
    long startedAt = -1;
    long injected;
    long weighedAt;

    /** When the deployment or the checkpoint that the leader waits for began, or -1. */
    long awaitedSince = context.now();

    int reports;

    /** The epoch of the last barrier that moved tasks. */
    long movedAt;

    /** The reports that the next leader would need again, other than those of logs. */
    final List<Report> standing = new ArrayList<>();

    Share(Member leader, Deploy deploy) {
      this.leader = leader;
      pipeline = deploy.pipeline();
      attempt = deploy.attempt();
      roll = Objects.requireNonNullElseGet(deploy.roll(), () -> Roll.first(deploy.seating()));
      met = roll.version();
      seat = roll.seatOf(context.self);
    }

    /** The nodes to ping. Steering already shows whether a link to the leader's node works. */
    List<Member> peers() {
      return leader.equals(context.self) || !roll.nodes().containsKey(seat)
          ? List.of()
          : roll.nodes().values().stream()
              .filter(node -> !node.equals(context.self) && !node.equals(leader))
              .toList();
    }

    /** Those of its peers that it can't go on without. */
    List<Member> needed() {
      List<Member> guests = roll.guests().stream().map(roll.nodes()::get).toList();
      return peers().stream().filter(peer -> !guests.contains(peer)).toList();
    }

    /** Whether the roll has this node in a later seat, as it may if a stop was lost. */
    boolean isReplacedIn(@Nullable Roll newer) {
      return newer != null && newer.seatOf(context.self) > seat;
    }

    /** Whether the sender has handed the attempt over. */
    boolean outranks(Member sender, Steer steer) {
      return steer.handovers() < handovers
          || (steer.handovers() == handovers && !sender.equals(leader));
    }

    boolean current() {
      return equals(shares.get(pipeline));
    }
  }

  private final Context context;
  private final HeldLogs heldLogs;
  private final Consumer<Member> missed;
  private final Map<String, Share> shares = new TreeMap<>();
  private final FailureDetector links;
  private long beatAt;

  /** {@code missed} is told at each tick of a pressed attempt's leader that is silent. */
  Workers(Context context, HeldLogs heldLogs, Consumer<Member> missed) {
    this.missed = missed;
    this.heldLogs = heldLogs;
    this.context = context;
    links = new FailureDetector(context);
  }

  Set<String> pipelines() {
    return shares.keySet();
  }

  /** The pipelines whose tasks here run on for a next leader. */
  List<String> awaitingLeaders() {
    return shares.values().stream().filter(it -> it.handingOver).map(it -> it.pipeline).toList();
  }

  /** A leader that is on its way waits for the store, and that is not silence. */
  void leadersComing(List<String> pipelines) {
    for (String pipeline : pipelines) {
      Share share = shares.get(pipeline);
      if (share != null && share.handingOver) {
        share.steeredAt = context.now();
      }
    }
  }

  void receive(Member leader, ControlMessage.ToWorker order) {
    Share share = shares.get(order.pipeline());
    boolean known = share != null && share.attempt == order.attempt();
    switch (order) {
      case Deploy deploy when !context.level.reach(deploy.assignment().level()) ->
          context.env.quit(context.level.refusalToRun(deploy.assignment().level()));
      case Deploy deploy -> {
        if (share == null
            || share.attempt < deploy.attempt()
            || (known && share.isReplacedIn(deploy.roll()))) {
          close(share);
          deploy(leader, deploy);
        }
      }
      case Steer steer when share != null && known && share.outranks(leader, steer) -> {}
      case Steer steer when share != null && known && !share.isReplacedIn(steer.roll()) ->
          steer(share, leader, steer);
      case Steer _ ->
          context.env.send(
              leader,
              new ControlMessage.Abandoned(
                  order.pipeline(), order.attempt(), "is not running it", null));
      case ControlMessage.Stop stop when share != null && known -> {
        if (share.deployment != null && stop.lastCommit() > 0) {
          share.deployment.committedBefore(stop.lastCommit() + 1);
        }
        close(share);
      }
      case ControlMessage.Stop _ -> {}
    }
  }

  void pinged(Member peer) {
    links.heard(peer);
  }

  void disconnected(Member peer) {
    for (Share share : List.copyOf(shares.values())) {
      if (share.leader.equals(peer) && !share.handingOver) {
        close(share);
      } else if (share.needed().contains(peer)) {
        abandon(share, "lost its connection to " + peer, peer);
      }
    }
  }

  void tick() {
    long now = context.now();
    shares.values().stream()
        .filter(share -> share.pressed && now - share.steeredAt > Context.SHORT_SILENCE_MILLIS)
        .map(share -> share.leader)
        .distinct()
        .forEach(missed);
    if (now - beatAt < BEAT_MILLIS) {
      return;
    }
    beatAt = now;
    Set<Member> watched = new LinkedHashSet<>();
    for (Share share : List.copyOf(shares.values())) {
      if (context.silentSince(share.steeredAt, LEADER_SILENCE_MILLIS)) {
        LOG.warn("Stopping {}: its leader, {}, has gone silent", share.pipeline, share.leader);
        close(share);
      } else if (share.startedAt >= 0) {
        watched.addAll(share.peers());
        share.needed().stream()
            .filter(peer -> now - share.startedAt > LINK_SILENCE_MILLIS)
            .filter(peer -> links.isSilent(peer, LINK_SILENCE_MILLIS))
            .findFirst()
            .ifPresent(peer -> abandon(share, "can't hear " + peer, peer));
      }
    }
    links.watchOnly(watched);
    watched.forEach(peer -> context.env.send(peer, new ControlMessage.Ping()));
  }

  void stop() {
    List.copyOf(shares.values()).forEach(this::close);
  }

  private void deploy(Member leader, Deploy deploy) {
    var share = new Share(leader, deploy);
    shares.put(share.pipeline, share);
    context.env.deploy(
        deploy.assignment(),
        share.roll.nodes(),
        deploy.seating().places(),
        report -> report(share, report),
        deployment -> {
          if (share.current()) {
            share.deployment = deployment;
            share.logs = heldLogs.add(leader, deploy, deployment.logs());
            share.awaitedSince = -1;
            progress(share);
          } else {
            deployment.close();
          }
        },
        failure -> {
          if (share.current() && share.deployment != null) {
            abandon(share, String.valueOf(failure.getMessage()), null);
          } else if (share.current()) {
            context.trouble();
            LOG.warn("Can't deploy {}", share.pipeline, Thrown.printable(failure));
            abandon(share, "can't deploy it: " + Thrown.describe(failure), null);
          }
        });
  }

  private void follow(Share share, Member leader, Steer steer) {
    share.leader = leader;
    share.handovers = steer.handovers();
    share.reports = 0;
    share.standing.forEach(report -> send(share, report));
    if (share.logs != null) {
      share.logs.leaderChanged(steer.wanted().lastEpoch() + 1);
    }
  }

  private void steer(Share share, Member leader, Steer steer) {
    if (steer.handovers() > share.handovers) {
      follow(share, leader, steer);
    }
    share.handingOver = steer.handingOver();
    share.steeredAt = context.now();
    share.pressed = steer.pressed();
    share.roll = Objects.requireNonNullElse(steer.roll(), share.roll);
    NodeShare deployment = share.deployment;
    if (deployment != null && steer.start()) {
      if (share.startedAt < 0) {
        share.startedAt = context.now();
        deployment.start();
      }
      if (share.met != share.roll.version()) {
        // A node that has left is missed until its last epoch is known to have committed.
        deployment.committedBefore(steer.wanted().lastEpoch() + 1);
        deployment.meet(share.roll.nodes());
        share.met = share.roll.version();
      }
      if (steer.takeOver() instanceof ControlMessage.TakeOver(var epoch, var snapshots)) {
        deployment.takeOver(epoch, snapshots);
      }
      if (steer.barrier() != null && steer.barrier().epoch() > share.injected) {
        share.awaitedSince = context.now();
        share.injected = steer.barrier().epoch();
        share.movedAt = steer.barrier().moves() ? share.injected : share.movedAt;
        Objects.requireNonNull(share.logs).injected(steer.barrier());
        deployment.inject(steer.barrier());
      }
      deployment.committedBefore(steer.wanted().lastEpoch() + 1);
    }
    heldLogs.wanted(share.leader, share.pipeline, steer.wanted());
    progress(share);
  }

  private void progress(Share share) {
    List<OperatorGauge> gauges = share.deployment == null ? List.of() : share.deployment.gauges();
    if ((share.awaitedSince >= 0 && context.now() - share.awaitedSince > LATE_MILLIS)
        || gauges.stream().anyMatch(OperatorGauge::behind)) {
      context.trouble();
    }
    context.env.send(
        share.leader,
        new ControlMessage.Progress(
            share.pipeline,
            share.attempt,
            share.deployment != null,
            share.reports,
            gauges,
            context.env.logRoomUsed(),
            context.env.stateDiskUsed(),
            context.storeSilentMillis(),
            context.stopping(),
            usage(share),
            share.met));
  }

  private ControlMessage.@Nullable Usage usage(Share share) {
    if (share.deployment == null
        || share.startedAt < 0
        || context.now() - share.weighedAt < USAGE_MILLIS) {
      return null;
    }
    share.weighedAt = context.now();
    return new ControlMessage.Usage(
        context.env.monotonicMillis(), context.env.processors(), share.deployment.work());
  }

  private void report(Share share, Report report) {
    if (share.logs != null) {
      share.logs.reported(report);
    }
    if (share.current()) {
      if (report instanceof Report.Checkpointed done) {
        share.awaitedSince = -1;
        share.standing.removeIf(
            it -> it instanceof Report.Drained && done.epoch() == share.movedAt);
      } else if (report instanceof Report.Drained || report instanceof Report.Failed) {
        share.standing.add(report);
      }
      send(share, report);
    }
  }

  private void send(Share share, Report report) {
    share.reports++;
    context.env.send(
        share.leader, new ControlMessage.Reported(share.pipeline, share.attempt, report));
  }

  private void abandon(Share share, String why, @Nullable Member unreachable) {
    context.env.send(
        share.leader,
        new ControlMessage.Abandoned(share.pipeline, share.attempt, why, unreachable));
    close(share);
  }

  private void close(@Nullable Share share) {
    if (share != null && shares.remove(share.pipeline, share) && share.deployment != null) {
      share.deployment.close();
      share.deployment = null; // Logs that wait still refer to the share.
      Objects.requireNonNull(share.logs).stopped();
    }
  }
}
