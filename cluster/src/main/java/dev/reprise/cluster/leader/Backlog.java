package dev.reprise.cluster.leader;

import dev.reprise.cluster.protocol.Context;
import dev.reprise.cluster.protocol.PipelineStatus.Behind;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Setbacks.Spell;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Whether a pipeline is keeping up with its live input.
 *
 * <p>It is behind only while a source always has more to read, so an old watermark on a quiet input
 * means nothing. The watermark says by how much: how far it is behind the clock, beyond the least
 * that it has been while the source kept up.
 */
final class Backlog {
  private static final long BEHIND_AFTER_MILLIS = 10_000;
  private static final long CAUGHT_UP_AFTER_MILLIS = 3_000;
  private static final long TREND_MILLIS = 30_000;

  /** Gaining less than this much input for each second is not catching up. */
  private static final double LEAST_GAIN = 0.02;

  private record Reading(long atMillis, long behindMillis) {}

  private final Context context;
  private final Map<String, Long> usualLag = new HashMap<>();
  private final Deque<Reading> readings = new ArrayDeque<>();

  /** Null until the sources have been heard from. */
  private @Nullable Boolean waiting;

  private long changedAt;
  private long worstMillis;

  Backlog(Context context) {
    this.context = context;
  }

  /** Takes the gauges of a running attempt. */
  void observe(List<OperatorGauge> gauges) {
    if (gauges.isEmpty()) {
      return;
    }
    long now = context.env.wallMillis();
    boolean waits = false;
    long behind = -1;
    for (OperatorGauge source : gauges.stream().filter(OperatorGauge::live).toList()) {
      waits |= source.behind();
      if (source.watermark() == Long.MIN_VALUE || source.watermark() == Long.MAX_VALUE) {
        continue;
      }
      long lag = now - source.watermark();
      if (source.behind()) {
        behind = Math.max(behind, Math.max(0, lag - usualLag.getOrDefault(source.operator(), 0L)));
      } else {
        usualLag.merge(source.operator(), lag, Math::min);
      }
    }
    if (waiting == null || waits != waiting) {
      waiting = waits;
      changedAt = now;
    }
    readings.removeIf(reading -> now - reading.atMillis > TREND_MILLIS);
    if (behind >= 0) {
      readings.add(new Reading(now, behind));
      worstMillis = Math.max(worstMillis, behind);
    }
  }

  /** Begins or ends a spell, if the manifest should say otherwise than it does. */
  void propose(ChangeDraft draft) {
    History history = draft.history();
    Spell open = history.setbacks().open();
    long now = draft.nowMillis();
    boolean runs = !history.ended() && !history.stopped();
    boolean level = Boolean.FALSE.equals(waiting) && now - changedAt >= CAUGHT_UP_AFTER_MILLIS;
    if (open != null && (level || !runs)) {
      long end = Math.max(open.fromMillis(), level ? changedAt : now);
      draft.add(new Entry.Lagged(new Spell(open.fromMillis(), end, worstMillis)));
    } else if (open == null && (level || !runs)) {
      worstMillis = 0;
      readings.clear();
      waiting = runs ? waiting : null;
    } else if (open == null
        && Boolean.TRUE.equals(waiting)
        && now - changedAt >= BEHIND_AFTER_MILLIS) {
      draft.add(new Entry.Lagged(new Spell(changedAt, 0, 0)));
    }
  }

  @Nullable Behind status(History history) {
    Spell open = history.setbacks().open();
    if (open == null || readings.isEmpty()) {
      return open == null ? null : new Behind(open.fromMillis(), null, null);
    }
    Reading first = readings.getFirst();
    Reading last = readings.getLast();
    double gain =
        (first.behindMillis - last.behindMillis)
            / (double) Math.max(1, last.atMillis - first.atMillis);
    return new Behind(
        open.fromMillis(),
        last.behindMillis,
        gain < LEAST_GAIN ? null : Math.round(last.behindMillis / gain));
  }
}
