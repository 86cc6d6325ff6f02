package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Times each epoch from its first input to its publication. From that come the age of the output,
 * and how long an epoch may take input if it is to meet the pipeline's freshness.
 */
final class OutputAge {
  private static final long UNKNOWN = Long.MAX_VALUE;
  private static final int RECENT_EPOCHS = 32;

  /**
   * An epoch that took this many times the median met a fault, which shorter ones would not have
   * cured.
   */
  private static final int OUTLIER = 3;

  /** In monotonic time. */
  private static final class Timing {
    long inputAt = UNKNOWN;

    /** How long that input had waited to be read. */
    long waitedMillis;

    long barrierAt = UNKNOWN;
    long committedAt = UNKNOWN;

    /** As if it had not queued behind the epoch before, which shorter epochs would only worsen. */
    long publishedAt = UNKNOWN;

    /** How much longer it really took, in the queue and in tidying. */
    long extraMillis;

    long delayMillis() {
      return publishedAt - barrierAt;
    }
  }

  private final Context context;
  private final NavigableMap<Long, Timing> epochs = new TreeMap<>();

  /** From 0 to 1. It keeps pipelines that get input together from all writing at once. */
  private final double stagger;

  private long targetMillis;
  private long committed = -1;
  private long published = -1;
  private boolean outputsAreAway;

  /** How long the input that is now being handled has waited. */
  private long waitedMillis;

  /** The time of day at which the pipeline first failed on an event that it has yet to get past. */
  private long stuckSince = UNKNOWN;

  /** The slowest of the recent epochs that met no fault. */
  private @Nullable Timing slowest;

  OutputAge(Context context, String pipeline) {
    this.context = context;
    stagger = new SplittableRandom(pipeline.hashCode()).nextDouble();
  }

  /** An epoch that is run again keeps the time at which it first had input. */
  void inputCame(long epoch) {
    Timing timing = timing(epoch);
    if (timing.inputAt == UNKNOWN) {
      timing.inputAt = context.env.monotonicMillis();
      timing.waitedMillis = waitedMillis;
    }
  }

  void barrierSent(long epoch) {
    timing(epoch).barrierAt = context.env.monotonicMillis();
  }

  void observe(History history, Publisher publisher, PipelineStatus.@Nullable Behind behind) {
    waitedMillis = behind == null || behind.byMillis() == null ? 0 : behind.byMillis();
    OptionalLong crashed = history.stuckSince();
    stuckSince = crashed.isEmpty() ? UNKNOWN : Math.min(stuckSince, crashed.getAsLong());
    long now = context.env.monotonicMillis();
    targetMillis = history.version().submission().longestEpochMillis();
    outputsAreAway = publisher.allAreAway(history);
    if (committed < history.lastEpoch()) {
      epochs
          .subMap(committed, false, history.lastEpoch(), true)
          .values()
          .forEach(it -> it.committedAt = now);
      committed = history.lastEpoch();
    }
    long out = publisher.publishedPromptly(history);
    if (published < out) {
      long showing = publisher.showingMillis(history);
      for (Timing each : epochs.subMap(published, false, out, true).values()) {
        each.publishedAt = Math.min(now - showing, each.committedAt) + showing;
        each.extraMillis = now - each.publishedAt;
      }
      published = out;
      epochs.headMap(out - RECENT_EPOCHS, true).clear();
      findSlowest();
    }
  }

  private void findSlowest() {
    List<Timing> timed =
        epochs.values().stream()
            .filter(it -> it.barrierAt != UNKNOWN && it.publishedAt != UNKNOWN)
            .sorted(Comparator.comparingLong(Timing::delayMillis))
            .toList();
    for (Timing each : timed) {
      if (each.delayMillis() <= OUTLIER * timed.get((timed.size() - 1) / 2).delayMillis()) {
        slowest = each;
      }
    }
  }

  OptionalLong firstInputAt(long epoch) {
    Timing timing = epochs.get(epoch);
    return timing == null || timing.inputAt == UNKNOWN
        ? OptionalLong.empty()
        : OptionalLong.of(timing.inputAt);
  }

  /** Whether no output takes epochs, so that short ones would gain nothing. */
  boolean outputsAreAway() {
    return outputsAreAway;
  }

  /**
   * How long after its first input an epoch must end. A tenth of the target is left for reading and
   * handling.
   */
  long epochMillis() {
    long delay = slowest == null ? targetMillis / 5 : slowest.delayMillis();
    long early = context.placement.crowded() ? Math.round(stagger * targetMillis / 20) : 0;
    return Math.max(shortestEpochMillis(), targetMillis - targetMillis / 10 - delay - early);
  }

  /** Epochs that come faster than they are published only queue, which longer ones cure. */
  private long shortestEpochMillis() {
    Timing last = epochs.get(published);
    long queued = last == null ? 0 : last.extraMillis;
    return Math.ceilDiv(targetMillis, 4) + Math.min(queued, targetMillis / 4);
  }

  PipelineStatus.OutputFreshness status(
      History history, Publisher publisher, PipelineStatus.@Nullable Behind behind) {

    long awaited = publisher.publishedAsDue(history) + 1;
    long waited = Math.max(waitedMillis, context.env.wallMillis() - stuckSince);
    long age = Math.max(waited, unpublishedMillis(history, awaited));
    if (history.version().submission().epochMillis() != Submission.BY_WORK) {
      return new PipelineStatus.OutputFreshness(age, null, null, publisher.lagging(history));
    }
    String missed = null;
    if (behind != null) {
      missed = "the pipeline is behind its input";
    } else if (awaited <= publisher.publishedPromptly(history) && age > targetMillis) {
      missed = "an output has fallen behind the others";
    } else if (slowest != null && shortestEpochMillis() + slowest.delayMillis() > targetMillis) {
      missed =
          "an epoch takes up to %d ms to commit, and %d ms more to publish"
              .formatted(
                  slowest.committedAt - slowest.barrierAt,
                  slowest.publishedAt - slowest.committedAt);
    } else if (age > targetMillis) {
      missed =
          "epoch %d has yet to be %s"
              .formatted(awaited, awaited <= history.lastEpoch() ? "published" : "committed");
    }
    return new PipelineStatus.OutputFreshness(
        age, targetMillis, missed, publisher.lagging(history));
  }

  /** For how long input has waited in the epochs from {@code first} on. */
  private long unpublishedMillis(History history, long first) {
    if (first <= history.lastEpoch() && !epochs.containsKey(first)) {
      var epoch = history.epoch(first).orElseThrow();
      return Math.max(
          0,
          context.env.wallMillis()
              - Math.max(epoch.startMillis(), epoch.commitMillis() - targetMillis));
    }
    long now = context.env.monotonicMillis();
    return now
        - epochs.tailMap(first).values().stream()
            .mapToLong(it -> it.inputAt - it.waitedMillis)
            .reduce(now, Math::min);
  }

  private Timing timing(long epoch) {
    return epochs.computeIfAbsent(epoch, _ -> new Timing());
  }
}
