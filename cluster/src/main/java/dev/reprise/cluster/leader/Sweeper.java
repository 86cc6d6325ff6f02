package dev.reprise.cluster.leader;

import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Request;
import dev.reprise.store.Outages;
import dev.reprise.store.Store;
import dev.reprise.store.Urgency;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to run the {@link Collector}, and when to summarise and trim the manifest.
 *
 * <p>A sweep lists the pipeline's objects, and a summary holds all of its epochs, so both are
 * spaced in proportion to what is retained. An eviction or a full store brings a sweep on at once,
 * and so does a large compaction whose inputs no capture keeps.
 */
final class Sweeper {
  private static final long SHORTEST_GAP_MILLIS = 2_000;
  private static final long LONGEST_GAP_MILLIS = 3_600_000;
  private static final int SWEEPS_A_RETENTION = 32;
  private static final int LEAST_EPOCHS_IN_A_CROWD = 16;
  private static final long MUCH_GARBAGE_BYTES = 256 << 20;
  private static final int SUMMARIES_A_RETENTION = 128;
  private static final int LEAST_CHANGES_A_SUMMARY = 16;
  private static final int USUAL_CHANGES_A_SUMMARY = 128;

  /** Every reader reads the changes since the summary, and each has a snapshot of every task. */
  private static final int TASKS_IN_A_TAIL = 8_192;

  /** However many epochs are retained, summaries write no more of their rows for each change. */
  private static final int MOST_ROWS_A_CHANGE = 1024;

  /** A summary is trimmed to only at this age, so that readers of the one before it can finish. */
  private static final long TRIM_LAG_MILLIS = 10_000;

  private static final long ERASED_MILLIS = 10_000;

  private final Context context;
  private final Manifest manifest;
  private final RestoreGuard guard;
  private final BlockingJob sweeps;
  private final BlockingJob summaries;
  private final BlockingJob erasures;

  /**
   * The purges whose packs have been erased lately. A client repeats its request until it is
   * answered.
   */
  private final Map<Request.Purge, Erased> erased = new HashMap<>();

  private record Erased(long change, long at) {}

  /**
   * Those of the versions seen. Each upgrade names its jar anew, so one that has left never
   * returns.
   */
  private final Set<String> jars = new HashSet<>();

  private Set<Long> collected = Set.of();
  private long sweptChange;
  private long sweptPublished;
  private long sweptAt;
  private long lookedAt;
  private long evictionSweptAt = -LONGEST_GAP_MILLIS;

  /** When the last sweep ended that had a new history to go by. */
  private long newsSweptAt;

  private long summarised = -1;

  /** Once this summary is old enough, the next to be written deletes those before it. */
  private long aging;

  private long agingSince;
  private long trimTo;
  private long trimToAt;
  private long trimmed;

  /** False once no rewrite of a pack that began before the last purge can still land. */
  private boolean watchesRewrites = true;

  private boolean sweptSpent;

  Sweeper(Context context, Manifest manifest, RestoreGuard guard, Runnable wake) {
    this.guard = guard;
    this.context = context;
    this.manifest = manifest;
    sweeps = new BlockingJob(context, "collect its garbage", wake);
    summaries = new BlockingJob(context, "summarise its manifest", wake);
    erasures = new BlockingJob(context, "erase purged state", wake);
    sweptAt = context.now();
    newsSweptAt = sweptAt;
    lookedAt = sweptAt;
  }

  @Nullable String problem() {
    if (!erasures.idle() && erasures.problem() != null) {
      return erasures.problem();
    }
    return sweeps.problem() != null ? sweeps.problem() : summaries.problem();
  }

  /** Whether the packs that stay have nothing left that a purge takes. If not, it sees to that. */
  boolean erasePacks(Request.Purge purge, History history) {
    erased.values().removeIf(it -> context.now() - it.at > ERASED_MILLIS);
    Erased last = erased.get(purge);
    if (last != null && last.change >= history.lastEviction()) {
      return true;
    }
    // A rewrite beside a sweep could bring back a pack that has just been deleted.
    if (erasures.idle() && !sweeps.running()) {
      Store store = context.env.store();
      long now = guard.agingMillis(history);
      erasures.run(
          () -> {
            var eraser = new PackEraser(store, manifest, history, now);
            eraser.erase();
            store.dropDrafts(purge.pipeline());
            return eraser.eraseLateWrites();
          },
          open -> {
            erased.put(purge, new Erased(history.change(), context.now()));
            watchesRewrites = open;
          });
    }
    return false;
  }

  boolean evictionsSwept(History history) {
    return sweptChange >= history.lastEviction();
  }

  /**
   * Whether it has swept, summarised and trimmed all of an ended pipeline's history, and has swept
   * again some time later, for writes that timed out and then landed.
   */
  boolean done(History history) {
    return sweeps.idle()
        && !erasures.running()
        && summaries.idle()
        && sweptChange == history.change()
        && trimmed == history.change()
        && sweptSpent == isSpent(history)
        && sweptAt - newsSweptAt >= RestPolicy.AFTER_MILLIS;
  }

  long millisSinceEviction() {
    return context.now() - evictionSweptAt;
  }

  /**
   * The epochs whose snapshots have been collected, though {@code history} does not say so. One
   * that is not published has lost only its runs, since its snapshots name its output.
   */
  List<Long> unrecorded(History history) {
    return collected.stream()
        .filter(number -> number <= sweptPublished)
        .filter(number -> history.epoch(number).filter(e -> e.commitChange() != 0).isPresent())
        .toList();
  }

  /** {@code forfeit} is asked, as a sweep begins, for open epochs whose logs may go. */
  void step(History history, boolean storeFull, Supplier<Set<Long>> forfeit) {
    history.versions().forEach(version -> jars.add(version.submission().code().name()));
    if (trimTo <= trimmed && summarised > trimmed && summarised <= history.change()) {
      trimTo = summarised;
      trimToAt = context.now();
    }
    if (summaries.idle() && !storeFull) {
      summarise(history);
    }
    if (!sweeps.idle() || erasures.running()) {
      return;
    }
    boolean look = context.now() - lookedAt >= SHORTEST_GAP_MILLIS;
    lookedAt = look ? context.now() : lookedAt;
    if (!evictionsSwept(history) || (look && (storeFull || due(history)))) {
      sweep(history, forfeit.get());
    }
  }

  private boolean due(History history) {
    long since = context.now() - sweptAt;
    // A write that timed out may land long after its attempt or its leader has gone.
    if ((sweptChange == 0 || history.ended() || history.stopped())
        && since >= Context.recheckMillis(sweptAt - newsSweptAt)) {
      return true;
    }
    long restsAt = newsSweptAt + RestPolicy.AFTER_MILLIS;
    if (history.ended() && sweptAt < restsAt && context.now() >= restsAt) {
      return true;
    }
    // The manifest's old changes hold the text of crashes that have been purged.
    if ((history.change() != sweptChange && muchToFree(history))
        || (trimmed < history.lastEviction() && trimDue())) {
      return true;
    }
    long epochMillis = history.version().submission().longestEpochMillis();
    long keptMillis =
        history.epochTable().sum(page -> Math.min(page.kept() * epochMillis, page.keptMillis()));
    long gap = keptMillis / SWEEPS_A_RETENTION;
    if (context.placement.crowded() && !history.ended()) {
      long retention = history.version().submission().retention().millis();
      gap = Math.max(gap, Math.min(retention / 2, LEAST_EPOCHS_IN_A_CROWD * epochMillis));
    }
    return since >= Math.min(LONGEST_GAP_MILLIS, gap)
        && (history.change() != sweptChange
            || trimDue()
            || Collector.released(history, guard.agingMillis(history)).stream()
                .anyMatch(it -> !collected.contains(it.number())));
  }

  private boolean muchToFree(History history) {
    long bytes = supersededBytes(history);
    return bytes >= MUCH_GARBAGE_BYTES
        && bytes >= Expiry.captureBytes(history) / SWEEPS_A_RETENTION;
  }

  /** About what a sweep would free of runs. */
  private long supersededBytes(History history) {
    return Collector.released(history, guard.agingMillis(history)).stream()
        .filter(epoch -> !collected.contains(epoch.number()))
        .flatMap(epoch -> history.epoch(epoch.number() + 1).stream())
        .mapToLong(next -> next.sizes().supersededBytes())
        .sum();
  }

  private boolean trimDue() {
    return trimTo > trimmed && context.now() - trimToAt >= TRIM_LAG_MILLIS;
  }

  /** Whether nothing of the pipeline need be kept but its manifest. */
  private boolean isSpent(History history) {
    return history.ended()
        && history.epochs().isEmpty()
        && history.crashes().isEmpty()
        && guard.agingMillis(history) - history.endMillis()
            >= history.version().submission().retention().millis();
  }

  /**
   * Whether the next sweep takes the last state, and with it the cursors that show whose the inputs
   * are. A pipeline that was restored may be a copy, whose original has a fork that needs them.
   */
  private boolean releasesInputs(History history) {
    return history.ended()
        && history.pedigree().restores().isEmpty()
        && !collected.contains(history.lastEpoch())
        && Collector.released(history, guard.agingMillis(history)).stream()
            .anyMatch(it -> it.number() == history.lastEpoch());
  }

  private void sweep(History history, Set<Long> forfeited) {
    Store store = context.env.store();
    var collector =
        new Collector(store, manifest, context.env.threads(), history, guard.agingMillis(history));
    long boundary = trimDue() ? trimTo : history.ended() ? trimmed : 0;
    boolean spent = isSpent(history);
    var eraser = new PackEraser(store, manifest, history, guard.agingMillis(history));
    var watches = new AtomicBoolean(watchesRewrites && history.lastEviction() > 0);
    boolean scrubs = trimmed < history.lastEviction();
    boolean releases = releasesInputs(history);
    Set<Long> done = collected;
    Set<String> unusedJars = new TreeSet<>(jars);
    history.versions().forEach(version -> unusedJars.remove(version.submission().code().name()));
    inBackground(
        sweeps,
        () -> {
          manifest.checkHolds(history);
          if (releases) {
            context.env.releaseInputs(history);
          }
          for (String jar : unusedJars) {
            store.delete(jar);
          }
          List<Long> epochs = collector.sweep(forfeited, done);
          if (boundary > 0) {
            manifest.trim(boundary, history);
          }
          if (boundary > 0 && scrubs) {
            manifest.dropCrashes(boundary, history);
          }
          watches.set(watches.get() && eraser.eraseLateWrites());
          if (spent) {
            Forgetting.deleteCodeAndNotes(store, manifest, history);
          }
          return epochs;
        },
        epochs -> {
          sweptAt = context.now();
          evictionSweptAt = evictionsSwept(history) ? evictionSweptAt : sweptAt;
          newsSweptAt = sweptChange == history.change() ? newsSweptAt : sweptAt;
          sweptChange = history.change();
          collected = new TreeSet<>(epochs);
          sweptPublished = history.published();
          watchesRewrites = watches.get();
          sweptSpent = spent;
          jars.removeAll(unusedJars);
          trimmed = Math.max(trimmed, boundary);
        });
  }

  private static <T> void inBackground(BlockingJob job, Outages.Call<T> work, Consumer<T> done) {
    job.run(() -> Urgency.BACKGROUND.call(work), done);
  }

  static int changesASummary(int epochs, int tasks) {
    int usual =
        Math.clamp(
            TASKS_IN_A_TAIL / Math.max(1, tasks), LEAST_CHANGES_A_SUMMARY, USUAL_CHANGES_A_SUMMARY);
    return Math.max(
        epochs / MOST_ROWS_A_CHANGE,
        Math.clamp(epochs / SUMMARIES_A_RETENTION, LEAST_CHANGES_A_SUMMARY, usual));
  }

  private void summarise(History history) {
    boolean atRest = history.ended() && sweptChange == history.change();
    long changes = changesASummary(history.epochs().size(), history.snapshots().size());
    if (summarised < 0) {
      inBackground(summaries, manifest::summarised, number -> summarised = number);
    } else if (history.change() - summarised >= (atRest ? 1 : changes)
        || summarised < history.lastEviction()) {
      long aged = context.now() - agingSince >= TRIM_LAG_MILLIS ? aging : 0;
      boolean drops = aged > trimmed;
      inBackground(
          summaries,
          () -> {
            if (drops) {
              manifest.dropSummariesBefore(aged);
            }
            manifest.summarise(history);
            return history.change();
          },
          number -> {
            summarised = number;
            if (aged == aging) {
              aging = number;
              agingSince = context.now();
            }
          });
    }
  }
}
