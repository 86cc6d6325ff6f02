package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Seats;
import dev.reprise.store.manifest.Version;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.manifest.Warmth;
import org.jspecify.annotations.Nullable;

/** Keeps an heir named for each task of the running attempt, and has the heirs stay warm. */
final class Heirs {
  /**
   * A new attempt's heirs may have a whole share to fetch. That waits until the attempt has caught
   * up, or has run for this long.
   */
  private static final long CATCH_UP_MILLIS = 120_000;

  private static final long LEAST_WAIT_MILLIS = 3_000;
  private static final long CHECK_MILLIS = 1_000;

  /**
   * A pipeline that has been behind for this long needs its cores and links more than it needs a
   * quick recovery. Most runs are soon merged away, so heirs then fetch only those of some age.
   */
  private static final long BEHIND_MILLIS = 2_000;

  private static final long LASTING_RUN_MILLIS = 60_000;

  private final Context context;
  private final String pipeline;
  private final Seater seater;
  private final Warming warming;
  private long number;
  private long startedAt;
  private long keptUpAt;
  private long checkAt;
  private @Nullable Seats warmed;
  private @Nullable Seats unwritten;

  Heirs(Context context, String pipeline, Seater seater) {
    this.context = context;
    this.pipeline = pipeline;
    this.seater = seater;
    warming = new Warming(context, pipeline, WarmRuns.Purpose.INHERITANCE);
  }

  void tick(Attempt attempt, History history) {
    long now = context.now();
    if (number != attempt.number()) {
      number = attempt.number();
      startedAt = now;
      warmed = null;
      unwritten = null;
      warming.reset();
    }
    if (!hasState(history)) {
      return;
    }
    if (now >= checkAt) {
      areNamed(attempt, history);
    }
    boolean behind = attempt.gauges().stream().anyMatch(OperatorGauge::behind);
    keptUpAt = behind ? keptUpAt : now;
    warming.newestMillis =
        now - keptUpAt < BEHIND_MILLIS
            ? Long.MAX_VALUE
            : context.env.wallMillis() - LASTING_RUN_MILLIS;
    if (warmed != null || now - startedAt >= (behind ? CATCH_UP_MILLIS : LEAST_WAIT_MILLIS)) {
      Seats seats = history.seats();
      if (!seats.equals(warmed)) {
        warmed = seats;
        warming.reset();
      }
      Version version = history.version(number);
      warming.tick(
          history,
          version.plan(),
          version.submission(),
          attempt.isLongPressed(),
          task -> context.placement.fit(pipeline, seats.heir(task), now));
    }
  }

  static boolean hasState(History history) {
    return history.snapshots().stream().anyMatch(task -> !task.runs().isEmpty());
  }

  /** Whether the manifest names the right heirs. If not, its next change will. */
  boolean areNamed(Attempt attempt, History history) {
    checkAt = context.now() + CHECK_MILLIS;
    unwritten = seater.otherHeirs(history, attempt.seating());
    return unwritten == null;
  }

  void propose(ChangeDraft draft) {
    History history = draft.history();
    if (unwritten != null
        && history.mayCommit(number)
        && unwritten.hasOwnersOf(history.seats())
        && !unwritten.equals(history.seats())) {
      draft.add(new Entry.HeirsNamed(unwritten));
    }
  }

  void receive(Member from, ControlMessage.Warmed answer) {
    warming.receive(from, answer);
  }

  /** What the heirs hold in all. */
  Warmth warmth() {
    return warming.answers().stream().reduce(Warmth.NONE, Warmth::plus);
  }
}
