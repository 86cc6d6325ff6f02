package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.manifest.Warmth;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Warms the nodes of the next attempt while this one still runs, and says when they are ready. */
final class Preparation {
  /** A node fetches this much in the time that its tasks take to start. */
  static final long NEARLY_WARM_BYTES = 32 << 20;

  /** Nodes that have come no nearer for this long never will, since commits keep adding runs. */
  private static final long STALL_MILLIS = 15_000;

  /** How long a change that someone waits for is put off for a node that does not answer. */
  private static final long ANSWER_MILLIS = 2_000;

  /** How long nodes get to compile the next attempt's code. */
  private static final long COMPILE_MILLIS = 12_000;

  /** Output that has been behind for this long has no freshness for that wait to protect. */
  private static final long BEHIND_MILLIS = 3_000;

  /** What the next attempt is to run, and where. */
  record Target(Plan plan, Submission submission, Seating seating) {}

  private final Context context;
  private final Warming warming;
  private @Nullable Target target;
  private long begunAt;
  private long leastMissing;
  private long gainedAt;
  private long keptUpAt;
  private boolean ready;

  Preparation(Context context, String pipeline) {
    this.context = context;
    warming = new Warming(context, pipeline, WarmRuns.Purpose.MOVE);
  }

  static long stateBytes(History history) {
    return history.epochs().isEmpty() ? 0 : history.epochs().getLast().sizes().stateBytes();
  }

  /** Whether a pipeline's state is so small that a cold node is as good as a warm one. */
  static boolean movesAtOnce(History history) {
    return stateBytes(history) <= NEARLY_WARM_BYTES;
  }

  @Nullable Target target() {
    return target;
  }

  /** Goes on towards a target, or with null gives up. */
  void tick(Attempt attempt, History history, @Nullable Target next) {
    if (!Objects.equals(next, target)) {
      target = next;
      begunAt = context.now();
      leastMissing = Long.MAX_VALUE;
      ready = false;
      warming.reset();
    }
    if (next != null) {
      Seating seating = next.seating;
      if (attempt.gauges().stream().noneMatch(OperatorGauge::behind)) {
        keptUpAt = context.now();
      }
      warming.tick(
          history,
          next.plan,
          next.submission,
          attempt.isLongPressed(),
          task ->
              List.of(Warming.Charge.all(seating.nodes().get(seating.places().get(task.id())))));
    }
  }

  void receive(Member from, ControlMessage.Warmed answer) {
    warming.receive(from, answer);
  }

  /** Whether to switch now. Once so, it stays so for that target. */
  boolean isReady(boolean awaited) {
    long now = context.now();
    if (target != null && !ready && warming.answered()) {
      if (missingBytes() < leastMissing) {
        leastMissing = missingBytes();
        gainedAt = now;
      }
      ready =
          warming.answers().stream().allMatch(it -> it.missingBytes() <= NEARLY_WARM_BYTES)
              || now - gainedAt >= STALL_MILLIS;
      ready &=
          !warming.anyCompiles()
              || now - begunAt >= COMPILE_MILLIS
              || now - keptUpAt >= BEHIND_MILLIS;
    } else if (target != null && !ready) {
      ready = awaited && now - begunAt >= ANSWER_MILLIS && now - gainedAt >= ANSWER_MILLIS;
    }
    return ready;
  }

  long missingBytes() {
    return warming.answers().stream().mapToLong(Warmth::missingBytes).sum();
  }

  /** The seating that has been made ready for the plan, if one has. */
  @Nullable Seating seatingFor(Plan plan) {
    return ready && target != null && target.plan.equals(plan) ? target.seating : null;
  }
}
