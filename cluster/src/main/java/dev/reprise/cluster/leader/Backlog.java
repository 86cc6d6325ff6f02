package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.PipelineStatus.Behind;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Setbacks;
import dev.reprise.store.manifest.Setbacks.Lag;
import dev.reprise.store.manifest.Setbacks.Spell;
import dev.reprise.store.manifest.Submission;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Whether a pipeline is keeping up with its live input.
 *
 * <p>It is behind only while a source always has more to read, or an operator never runs out of
 * work, so an old watermark on a quiet input means nothing. The watermark says by how much: how far
 * it is behind the clock, beyond its usual lag. No record has waited since before it last kept up,
 * though.
 *
 * <p>A source knows when it has read all that there is, so its usual lag is the least that it has
 * had at such times. An operator that seems calm may still have a long queue. So it goes by its
 * sources' usual lag until it has been calm for as long as it takes to be called behind.
 *
 * <p>The manifest has what was learnt, since a leader that starts in a backlog could not learn it.
 */
final class Backlog {
  private static final long BEHIND_AFTER_MILLIS = 10_000;
  private static final long CAUGHT_UP_AFTER_MILLIS = 3_000;
  private static final long TREND_MILLIS = 30_000;

  /** Gaining less than this much input for each second is not catching up. */
  private static final double LEAST_GAIN = 0.02;

  /** After a restart the queues are empty, and the shares of busy time take in the start. */
  private static final long SETTLING_MILLIS = 5_000;

  /**
   * Records are waiting, so a smaller amount means that the watermark does not show for how long.
   */
  private static final long LEAST_AMOUNT_MILLIS = 1_000;

  private static final double NEVER_IDLE = 0.99;

  private record Reading(long atMillis, long behindMillis, long waitedMillis) {}

  private final Context context;
  private final Map<String, Long> usualLag = new HashMap<>();
  private final Deque<Reading> readings = new ArrayDeque<>();

  /** Null until the sources have been heard from. */
  private @Nullable Boolean waiting;

  private @Nullable Plan plan;

  /** The code and its parameters, for which the usual lags hold. */
  private @Nullable List<?> code;

  /** What the last leader found, until this one has a reading. */
  private long inheritedMillis;

  private long changedAt;
  private long observedAt;
  private long keptUpAt;
  private long worstMillis;
  private boolean inSpell;
  private long attempt;
  private boolean restarted;
  private long settledAt;

  Backlog(Context context) {
    this.context = context;
  }

  /** Takes the gauges of a running attempt. */
  void observe(List<OperatorGauge> gauges) {
    if (gauges.stream().allMatch(it -> !it.live() && it.events() == 0)) {
      return; // The sources may have yet to be opened.
    }
    long now = context.env.wallMillis();
    if (restarted) {
      restarted = false;
      settledAt = now + SETTLING_MILLIS;
    }
    List<OperatorGauge> slow = withInputWaiting(gauges);
    boolean waits = !slow.isEmpty();
    if (!waits && now < settledAt) {
      return;
    }
    if (waiting == null || waits != waiting) {
      waiting = waits;
      changedAt = now;
    }
    observedAt = now;
    learnUsualLags(gauges, !waits && now - changedAt >= BEHIND_AFTER_MILLIS, now);
    long excess = slow.stream().mapToLong(it -> excessLag(it, now)).max().orElse(-1);
    // A moment's calm within a spell does not show that the backlog has gone.
    keptUpAt = !waits && (!inSpell || isLevel()) ? now : keptUpAt;
    readings.removeIf(reading -> now - reading.atMillis > TREND_MILLIS);
    if (excess >= 0) {
      var reading = new Reading(now, excess, Math.min(excess, now - keptUpAt));
      readings.add(reading);
      inheritedMillis = 0;
      worstMillis = Math.max(worstMillis, reading.waitedMillis);
    }
  }

  private void learnUsualLags(List<OperatorGauge> gauges, boolean longCalm, long now) {
    for (OperatorGauge gauge : gauges) {
      if (hasLag(gauge) && (gauge.live() ? !gauge.hasBacklog() : longCalm)) {
        usualLag.merge(gauge.operator(), now - gauge.watermark(), Math::min);
      }
    }
  }

  /** How much further an operator's watermark lags than is usual, or -1 if that is unknown. */
  private long excessLag(OperatorGauge gauge, long now) {
    Long usual = usualLag(gauge.operator());
    return usual == null || !hasLag(gauge) ? -1 : Math.max(0, now - gauge.watermark() - usual);
  }

  /** An operator's own if that is known, and otherwise that of its slowest input. */
  private @Nullable Long usualLag(String operator) {
    Long own = usualLag.get(operator);
    return own != null || plan == null
        ? own
        : plan.feeding(operator).stream()
            .filter(it -> it.kind() != Plan.Kind.BROADCAST)
            .map(it -> usualLag(it.name()))
            .filter(Objects::nonNull)
            .max(Long::compare)
            .orElse(null);
  }

  private static boolean hasLag(OperatorGauge gauge) {
    return gauge.watermark() != Long.MIN_VALUE && gauge.watermark() != Long.MAX_VALUE;
  }

  /** Thousands of records can queue before an operator while its source still keeps up. */
  private static List<OperatorGauge> withInputWaiting(List<OperatorGauge> gauges) {
    boolean onlyLiveInput =
        gauges.stream().anyMatch(OperatorGauge::live)
            && gauges.stream().noneMatch(it -> !it.live() && it.behind());
    return gauges.stream()
        .filter(it -> it.live() ? it.hasBacklog() : onlyLiveInput && it.busiest() >= NEVER_IDLE)
        .toList();
  }

  private boolean isLevel() {
    return Boolean.FALSE.equals(waiting) && observedAt - changedAt >= CAUGHT_UP_AFTER_MILLIS;
  }

  /** Begins or ends a spell, if the manifest should say otherwise than it does. */
  void propose(ChangeDraft draft) {
    History history = draft.history();
    Spell open = history.setbacks().open();
    long now = draft.nowMillis();
    followCode(history);
    if (attempt != history.attempt()) {
      attempt = history.attempt();
      plan = history.version().plan();
      restarted = attempt > 1;
      waiting = Boolean.TRUE.equals(waiting) ? waiting : null;
    }
    boolean runs = !history.ended() && !history.stopped();
    boolean level = isLevel();
    if (open != null && (level || history.ended())) {
      long end = Math.max(open.fromMillis(), level ? changedAt : now);
      draft.add(new Entry.Lagged(new Spell(open.fromMillis(), end, worstMillis)));
    } else if (open == null && (level || !runs)) {
      worstMillis = 0;
      inheritedMillis = 0;
      readings.clear();
      waiting = runs ? waiting : null;
    } else if (open == null
        && Boolean.TRUE.equals(waiting)
        && observedAt - changedAt >= BEHIND_AFTER_MILLIS) {
      draft.add(new Entry.Lagged(new Spell(changedAt, 0, 0)));
    }
    if (!draft.entries().isEmpty() && runs && Gate.STORED_LAG.isOpenAt(context.level.get())) {
      note(draft);
    }
  }

  /** Takes over what earlier leaders have noted. Other code may give its input another lag. */
  private void followCode(History history) {
    Submission submission = history.version().submission();
    List<?> present = List.of(submission.code(), submission.parameters());
    Lag noted = history.setbacks().lag();
    inSpell = history.setbacks().open() != null;
    if (code == null && noted != null) {
      usualLag.putAll(noted.usualMillis());
      if (inSpell) {
        keptUpAt = noted.keptUpMillis();
        inheritedMillis = noted.waitedMillis();
        worstMillis = noted.worstMillis();
      } else {
        keptUpAt = history.epoch(history.lastEpoch()).map(Epoch::commitMillis).orElse(0L);
      }
    } else if (!present.equals(code) && !inSpell) {
      usualLag.clear();
    }
    // A fix that is deployed in a spell must not hide how far that has to go.
    code = code == null || !inSpell ? present : code;
  }

  private void note(ChangeDraft draft) {
    Setbacks known = draft.history().setbacks();
    Lag old = Objects.requireNonNullElse(known.lag(), new Lag(Map.of(), 0, 0, 0));
    Lag lag =
        known.open() == null
            ? new Lag(new TreeMap<>(usualLag), 0, 0, 0)
            : new Lag(new TreeMap<>(usualLag), keptUpAt, waitedMillis(), worstMillis);
    if (lag.keptUpMillis() != old.keptUpMillis()
        || differ(lag.waitedMillis(), old.waitedMillis())
        || !lag.usualMillis().keySet().equals(old.usualMillis().keySet())
        || usualLag.entrySet().stream()
            .anyMatch(
                it -> differ(it.getValue(), old.usualMillis().getOrDefault(it.getKey(), 0L)))) {
      draft.add(new Entry.LagNoted(lag));
    }
  }

  private static boolean differ(long millis, long otherMillis) {
    return Math.abs(millis - otherMillis) >= LEAST_AMOUNT_MILLIS;
  }

  private long waitedMillis() {
    return readings.isEmpty() ? inheritedMillis : readings.getLast().waitedMillis;
  }

  /**
   * For how long a record that arrives now will wait to be read, at the pace of the last seconds.
   * It is infinite unless the watermark shows that.
   */
  double expectedWaitMillis() {
    Reading last = readings.peekLast();
    if (last == null || last.atMillis != observedAt || last.behindMillis == 0) {
      return Double.POSITIVE_INFINITY;
    }
    Reading first =
        readings.stream()
            .filter(it -> last.atMillis - it.atMillis <= CAUGHT_UP_AFTER_MILLIS)
            .findFirst()
            .orElse(last);
    double growth =
        (last.behindMillis - first.behindMillis)
            / (double) Math.max(1, last.atMillis - first.atMillis);
    return growth < 1 ? last.waitedMillis / (1 - growth) : Double.POSITIVE_INFINITY;
  }

  @Nullable Behind status(History history) {
    if (code == null && history.state() != History.State.ABSENT) {
      followCode(history);
    }
    Spell open = history.stopped() ? null : history.setbacks().open();
    if (open == null) {
      return null;
    } else if (waitedMillis() < LEAST_AMOUNT_MILLIS) {
      return new Behind(open.fromMillis(), null, null);
    } else if (readings.isEmpty()) {
      return new Behind(open.fromMillis(), inheritedMillis, null);
    }
    Reading first = readings.getFirst();
    Reading last = readings.getLast();
    double gain =
        (first.behindMillis - last.behindMillis)
            / (double) Math.max(1, last.atMillis - first.atMillis);
    return new Behind(
        open.fromMillis(),
        last.waitedMillis,
        gain < LEAST_GAIN ? null : Math.round(last.behindMillis / gain),
        Map.of(),
        // A file that has been read holds it until that is idle, however fast the others are read.
        last.atMillis > first.atMillis
            && last.atMillis - last.behindMillis == first.atMillis - first.behindMillis);
  }
}
