package dev.reprise.cluster.control;

import static dev.reprise.protocol.Context.BEAT_MILLIS;
import static dev.reprise.protocol.Context.SILENCE_MILLIS;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.WantedLogs;
import dev.reprise.runtime.AttemptLogs;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.exchange.Barrier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this node has of captures that are not settled: logs that wait, and reports of logs that
 * have landed. They outlive their attempt and its leader. The node offers them to whoever leads the
 * pipeline, until it is told that they are no longer wanted.
 */
final class HeldLogs {
  /** After this long without an answer, offers also go by way of the controller. */
  private static final long UNANSWERED_MILLIS = 3 * BEAT_MILLIS;

  /** Nobody leads a pipeline that is silent for so long while the store answers. */
  private static final long FORSAKEN_MILLIS = 600_000;

  /** Reports are repeated until their epochs are settled, so only the oldest are sent. */
  private static final int REPORTS_AN_OFFER = 64;

  /** This node's part in one attempt. */
  final class Part {
    private final String pipeline;
    private final long attempt;
    private final int nodes;
    private final AttemptLogs logs;

    /** How many nodes have tasks, from each of these epochs on. */
    private final NavigableMap<Long, Integer> nodesFrom = new TreeMap<>();

    /**
     * The epochs that tasks here have ended and that may still be wanted, and how many nodes had
     * tasks in each.
     */
    private final NavigableMap<Long, Integer> ended = new TreeMap<>();

    private final NavigableMap<Long, Report.Recorded> reports = new TreeMap<>();
    private Member leader;
    private long answeredAt = context.now();
    private long offeredAt = context.now();
    private boolean running = true;

    /** The pipeline's last commit, as a leader has told it since the tasks stopped. */
    private long lastCommit = Long.MAX_VALUE;

    /** The leader that steers it may have missed the reports of the epochs up to this one. */
    private long missedEpoch;

    private Part(Member leader, ControlMessage.Deploy deploy, AttemptLogs logs) {
      this.leader = leader;
      this.logs = logs;
      pipeline = deploy.pipeline();
      attempt = deploy.attempt();
      nodes = deploy.seating().nodes().size();
      nodesFrom.put(0L, nodes);
    }

    void injected(Barrier barrier) {
      if (barrier.moves()) {
        nodesFrom.put(barrier.epoch() + 1, Set.copyOf(barrier.places()).size());
      }
    }

    /** The attempt has another leader, who has been sent nothing of the epochs up to this one. */
    void leaderChanged(long openEpoch) {
      missedEpoch = openEpoch;
    }

    void reported(Report report) {
      if (report instanceof Report.Checkpointed done && running && !done.snapshots().isEmpty()) {
        Map.Entry<Long, Integer> since = nodesFrom.floorEntry(done.epoch());
        ended.put(done.epoch(), since.getValue());
        nodesFrom.headMap(since.getKey()).clear();
      } else if (report instanceof Report.Recorded recorded
          && (running || ended.containsKey(recorded.epoch()))) {
        reports.put(recorded.epoch(), recorded);
        if (!running) {
          offer();
        }
      }
    }

    /** The tasks have stopped, so no other epoch of theirs can commit. */
    void stopped() {
      running = false;
      logs.keepOnly(ended::containsKey);
      reports.keySet().retainAll(ended.keySet());
      offer();
    }

    private void answered(Member by, WantedLogs wanted) {
      leader = by;
      lastCommit = running ? lastCommit : wanted.lastEpoch();
      answeredAt = context.now();
      logs.keepOnly(epoch -> wanted.includes(attempt, epoch));
      ended.keySet().removeIf(epoch -> !wanted.includes(attempt, epoch));
      reports.keySet().removeIf(epoch -> !wanted.includes(attempt, epoch));
    }

    private long unansweredMillis() {
      return context.now() - answeredAt;
    }

    private void offer() {
      if (ended.isEmpty()) {
        return;
      }
      offeredAt = context.now();
      var offer =
          new ControlMessage.LogsHeld(
              pipeline,
              attempt,
              context.self,
              nodes,
              new TreeMap<>(ended),
              reports.values().stream().limit(REPORTS_AN_OFFER).toList());
      Member router = controller.get();
      if (unansweredMillis() < SILENCE_MILLIS) {
        context.env.send(leader, offer);
      }
      if (router != null && unansweredMillis() >= UNANSWERED_MILLIS) {
        context.env.send(router, offer);
      }
    }
  }

  private final Context context;
  private final Supplier<@Nullable Member> controller;
  private final List<Part> parts = new ArrayList<>();

  HeldLogs(Context context, Supplier<@Nullable Member> controller) {
    this.context = context;
    this.controller = controller;
  }

  Part add(Member leader, ControlMessage.Deploy deploy, AttemptLogs logs) {
    var part = new Part(leader, deploy, logs);
    parts.add(part);
    return part;
  }

  /** The pipelines that would lose a capture if this node left. */
  List<String> pipelines() {
    return awaited().map(part -> part.pipeline).toList();
  }

  /** Whether any of those has an epoch that may have committed. */
  boolean anyOfACommit() {
    return awaited().anyMatch(part -> part.ended.firstKey() <= part.lastCommit);
  }

  private Stream<Part> awaited() {
    return parts.stream()
        .filter(part -> !part.ended.isEmpty() && part.unansweredMillis() < 3 * SILENCE_MILLIS);
  }

  void wanted(Member leader, String pipeline, WantedLogs wanted) {
    parts.stream()
        .filter(part -> part.pipeline.equals(pipeline))
        .forEach(part -> part.answered(leader, wanted));
  }

  void tick() {
    for (Part part : parts) {
      if (Math.min(part.unansweredMillis(), context.storeSteadyMillis()) > FORSAKEN_MILLIS) {
        part.logs.keepOnly(_ -> false);
        part.ended.clear();
      }
      boolean steered =
          part.running
              && part.unansweredMillis() < UNANSWERED_MILLIS
              && part.ended.floorKey(part.missedEpoch) == null;
      if (!steered && context.now() - part.offeredAt >= BEAT_MILLIS) {
        part.offer();
      }
    }
    parts.removeIf(part -> !part.running && part.ended.isEmpty());
  }
}
