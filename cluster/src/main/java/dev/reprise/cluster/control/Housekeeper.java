package dev.reprise.cluster.control;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Retention;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a pipeline's storage bounded: it decides when to expire captures, sweep for garbage,
 * summarise the manifest and trim it.
 *
 * <p>A sweep lists all of the pipeline's objects, so sweeps are spaced in proportion to the epochs
 * retained. A purge, the byte budget and a full store each bring one on at once.
 */
final class Housekeeper {
  private static final long SHORTEST_SWEEP_MILLIS = 2_000;
  private static final long LONGEST_SWEEP_MILLIS = 3_600_000;

  /** A summary is trimmed to only at this age, so that readers of the one before it can finish. */
  private static final long TRIM_LAG_MILLIS = 10_000;

  /** How long news that the store is full goes on arriving after it has room again. */
  private static final long FULL_ECHO_MILLIS = 4_000;

  /** Space set aside so that a full store can't refuse the change that would free some. */
  private static final int RESERVE_BYTES = 256 << 10;

  private final Context context;
  private final Manifest manifest;
  private final Store store;
  private final String reserve;
  private final Job sweeper;
  private final Job summariser;

  private List<Long> collected = List.of();
  private long sweptChange = -1;
  private long sweptAt;

  /** When the last sweep ended that had a new history to go by. */
  private long newsSweptAt;

  /** A sweep of a history with this change is wanted at once. */
  private long urgentChange = -1;

  private boolean purgeAsked;
  private long roomMadeAt = -FULL_ECHO_MILLIS;
  private boolean writeRefused;
  private boolean reserved;
  private long consideredAt;
  private long summarised = -1;
  private long trimTo;
  private long trimToAt;
  private long trimmed;

  Housekeeper(Context context, String pipeline, Manifest manifest, Runnable wake) {
    this.context = context;
    this.manifest = manifest;
    store = context.env.store();
    reserve = Layout.pipeline(pipeline) + "manifest/reserve";
    sweeper = new Job(context, "collect its garbage", wake);
    summariser = new Job(context, "summarise its manifest", wake);
    sweptAt = context.now();
    newsSweptAt = sweptAt;
  }

  @Nullable String problem() {
    return sweeper.problem() != null ? sweeper.problem() : summariser.problem();
  }

  /** The change with this number purges epochs. */
  void purged(long change) {
    urgentChange = Math.max(urgentChange, change);
  }

  /** Whether all that was purged has been deleted, even if an earlier leader purged it. */
  boolean purgesSwept() {
    purgeAsked = sweptChange < 0;
    return sweptChange >= Math.max(0, urgentChange);
  }

  /** Adds what has expired or been collected. It seldom causes a write unless {@code writing}. */
  void propose(Draft draft, boolean writing, long wroteAt) {
    long now = draft.nowMillis();
    History base = draft.history();
    // One round of expiry must be swept, and have had time to help, before the next.
    boolean midRound = sweptChange < urgentChange && urgentChange < draft.number();
    boolean full = full() && !midRound && context.now() - roomMadeAt >= FULL_ECHO_MILLIS;
    long patience = base.ended() ? 1_000 : 60_000;
    if (!writing && !full && context.now() - Math.max(wroteAt, consideredAt) < patience) {
      return;
    }
    consideredAt = context.now();
    Expiry.byAge(base, now).forEach(draft::add);
    Retention retention = base.version().submission().retention();
    long bytes = Expiry.captureBytes(draft.history());
    if (full || bytes > retention.budgetBytes()) {
      long target = full ? bytes / 4 * 3 : retention.budgetBytes() / 10 * 9;
      List<Entry> evicted = Expiry.downTo(draft.history(), now, target);
      evicted.forEach(draft::add);
      if (!evicted.isEmpty()) {
        urgentChange = Math.max(urgentChange, draft.number());
      }
    }
    List<Long> fresh =
        collected.stream()
            .filter(number -> base.epoch(number).filter(e -> e.commitChange() != 0).isPresent())
            .toList();
    boolean oldCrash =
        base.ended() && base.crashes().stream().anyMatch(crash -> !base.retains(crash, now));
    if (!fresh.isEmpty() || oldCrash) {
      draft.add(new Entry.Collected(fresh));
    }
  }

  /**
   * Whether to give up the reserve for this change, after the last write ended in {@code failure}.
   */
  boolean needsRoom(Draft draft, @Nullable Exception failure) {
    writeRefused = failure instanceof StoreFull;
    boolean frees =
        draft.entries().stream()
            .anyMatch(e -> e instanceof Entry.Expired || e instanceof Entry.Purged);
    reserved &= !(writeRefused && frees);
    return writeRefused && frees;
  }

  /** Blocks. */
  void releaseReserve() throws IOException {
    store.delete(reserve);
  }

  /** A write of the manifest has succeeded. */
  void wrote() {
    writeRefused = false;
  }

  void step(History history, @Nullable Attempt attempt) {
    if (summariser.idle()) {
      summarise(history);
    }
    if (sweeper.idle() && sweepDue(history)) {
      // Once no capture is left to expire, the logs being uploaded are all that can make room.
      boolean desperate =
          full() && (writeRefused || Expiry.downTo(history, context.env.wallMillis(), 0).isEmpty());
      sweep(
          history,
          desperate && attempt != null && attempt.number() == history.attempt()
              ? attempt.recordings().forfeit("the store is full")
              : Set.of());
    }
  }

  private boolean full() {
    return writeRefused || context.storeFull();
  }

  private boolean sweepDue(History history) {
    long since = context.now() - sweptAt;
    if (purgeAsked || (sweptChange < urgentChange && history.change() >= urgentChange)) {
      return true;
    } else if (since < SHORTEST_SWEEP_MILLIS) {
      return false;
    } else if (full()) {
      return true;
    } else if ((sweptChange < 0 || history.ended())
        && since >= Context.recheckMillis(sweptAt - newsSweptAt)) {
      // A write that timed out may land long after its attempt or leader has gone.
      return true;
    }
    long epochMillis = history.version().submission().epochMillis();
    long kept = history.epochs().stream().filter(epoch -> epoch.commitChange() != 0).count();
    return since >= Math.min(LONGEST_SWEEP_MILLIS, kept / 32 * epochMillis)
        && (history.change() != sweptChange
            || trimDue()
            || Collector.released(history, context.env.wallMillis()).stream()
                .anyMatch(epoch -> !collected.contains(epoch.number())));
  }

  private boolean trimDue() {
    return trimTo > trimmed && context.now() - trimToAt >= TRIM_LAG_MILLIS;
  }

  private void sweep(History history, Set<Long> forfeited) {
    var collector =
        new Collector(store, manifest, context.env.threads(), history, context.env.wallMillis());
    long boundary =
        trimDue() && trimTo <= history.change() ? trimTo : history.ended() ? trimmed : 0;
    boolean urgent = sweptChange < urgentChange && history.change() >= urgentChange;
    boolean spent = history.ended() && history.epochs().isEmpty() && history.crashes().isEmpty();
    sweeper.run(
        () -> {
          List<Long> epochs = collector.sweep(forfeited);
          if (boundary > 0) {
            manifest.trim(boundary, history);
          }
          if (spent) {
            store.delete(history.version().submission().code().name());
            releaseReserve();
          }
          return epochs;
        },
        epochs -> {
          collected = epochs;
          newsSweptAt = sweptChange == history.change() ? newsSweptAt : context.now();
          sweptChange = history.change();
          sweptAt = context.now();
          purgeAsked = false;
          trimmed = Math.max(trimmed, boundary);
          if (urgent) {
            roomMadeAt = context.now();
          }
        });
  }

  private void summarise(History history) {
    if (trimTo <= trimmed && summarised > trimmed) {
      trimTo = summarised;
      trimToAt = context.now();
    }
    long due =
        history.ended() && sweptChange == history.change()
            ? 1
            : Math.max(16, history.epochs().size() / 128);
    if (summarised < 0) {
      summariser.run(manifest::summarised, number -> summarised = number);
    } else if (full()) {
      return;
    } else if (history.change() - summarised >= due) {
      summariser.run(
          () -> {
            manifest.summarise(history);
            return history.change();
          },
          number -> summarised = number);
    } else if (!reserved && !history.epochs().isEmpty()) {
      summariser.run(
          () -> {
            store.put(reserve, ByteBuffer.allocate(RESERVE_BYTES));
            return true;
          },
          _ -> reserved = true);
    }
  }
}
