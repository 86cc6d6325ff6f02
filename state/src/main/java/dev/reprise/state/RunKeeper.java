package dev.reprise.state;

import dev.reprise.store.NearbyPieces;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.manifest.Warmth;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps runs in the disk cache, and their indexes in memory, as far as there is room. */
final class RunKeeper implements WarmRuns {
  private static final Logger LOG = LoggerFactory.getLogger(RunKeeper.class);

  /**
   * Heirs must keep up with their owners' writes, and no more: tasks need the cores and the link.
   */
  private static final int FETCHERS = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);

  private static final int LEAST_FETCHERS_FOR_A_MOVE = 6;
  private static final long RETRY_NANOS = 4_000_000_000L;

  private static final class Kept {
    final Run run;
    final int keyGroups;
    DiskCache.@Nullable Handle handle;
    boolean tried;

    /** What its first fetch shares a read with. */
    @Nullable NearbyPieces neighbours;

    /** Whether it waits for a fetcher or has one, which then sees to its release. */
    boolean queued = true;

    boolean wanted = true;
    boolean obsolete;

    Kept(Run run, int keyGroups) {
      this.run = run;
      this.keyGroups = keyGroups;
    }

    boolean isCached() {
      return handle != null && handle.isCached();
    }
  }

  private final StateEngine engine;
  private final DiskCache.Claim claim;
  private final int mostFetchers;
  private final Map<StoredObject, Kept> runs = new HashMap<>();

  /** Those that the cache has yet to hear of. They go first, as it may have them and evict them. */
  private final ArrayDeque<Kept> unclaimed = new ArrayDeque<>();

  private final ArrayDeque<Kept> waiting = new ArrayDeque<>();
  private int fetchers;
  private long retriedAt = System.nanoTime() - RETRY_NANOS;

  RunKeeper(StateEngine engine, Purpose purpose) {
    this.engine = engine;
    boolean move = purpose == Purpose.MOVE;
    claim = move ? DiskCache.Claim.MOVE : DiskCache.Claim.HEIR;
    mostFetchers =
        Math.min(StateEngine.DOWNLOADS, Math.max(FETCHERS, move ? LEAST_FETCHERS_FOR_A_MOVE : 0));
  }

  @Override
  public synchronized void change(
      int keyGroups, List<Run> added, Collection<StoredObject> dropped) {
    dropped.forEach(object -> drop(object, true));
    Map<StoredObject, Kept> fresh = new LinkedHashMap<>();
    for (Run run : added) {
      var kept = new Kept(run, keyGroups);
      if (runs.putIfAbsent(run.object(), kept) == null) {
        fresh.put(run.object(), kept);
      }
    }
    // Neighbours are fetched one after another, so that few reads' bytes are held at once.
    for (NearbyPieces group : NearbyPieces.among(fresh.keySet())) {
      for (StoredObject piece : group.pieces()) {
        Kept kept = Objects.requireNonNull(fresh.remove(piece));
        kept.neighbours = group;
        unclaimed.add(kept);
      }
    }
    unclaimed.addAll(fresh.values());
    if (System.nanoTime() - retriedAt >= RETRY_NANOS) {
      for (Kept kept : runs.values()) {
        if (!kept.queued && !kept.isCached()) {
          retriedAt = System.nanoTime();
          kept.queued = true;
          waiting.add(kept);
        }
      }
    }
    startFetchers();
  }

  private void drop(StoredObject object, boolean obsolete) {
    Kept kept = runs.remove(object);
    if (kept != null) {
      kept.wanted = false;
      kept.obsolete = obsolete;
      if (!kept.queued) {
        kept.queued = true;
        waiting.addFirst(kept);
      }
    }
  }

  private void startFetchers() {
    int needed = Math.min(mostFetchers - fetchers, unclaimed.size() + waiting.size());
    for (int i = 0; i < needed; i++) {
      fetchers++;
      engine.warmers.execute(this::work);
    }
  }

  private void work() {
    for (Kept kept; (kept = next()) != null; ) {
      DiskCache.Handle handle = kept.handle;
      if (handle == null) {
        claimed(kept, engine.disk.open(kept.run.object(), kept.keyGroups, claim));
        continue;
      }
      if (isWanted(kept)) {
        fetch(kept, handle);
      }
      if (!settle(kept)) {
        engine.warmIndexes.forget(kept.run, this);
        handle.release(kept.obsolete);
      }
    }
  }

  private synchronized @Nullable Kept next() {
    Kept next = unclaimed.isEmpty() ? waiting.poll() : unclaimed.poll();
    fetchers -= next == null ? 1 : 0;
    return next;
  }

  private synchronized void claimed(Kept kept, DiskCache.Handle handle) {
    kept.handle = handle;
    waiting.add(kept);
  }

  private synchronized boolean isWanted(Kept kept) {
    return kept.wanted;
  }

  /** Ends a fetcher's turn with a run, and says whether it is still wanted. */
  private synchronized boolean settle(Kept kept) {
    kept.tried = true;
    kept.queued = false;
    return kept.wanted;
  }

  private void fetch(Kept kept, DiskCache.Handle handle) {
    NearbyPieces neighbours = kept.neighbours;
    kept.neighbours = null;
    try {
      handle.fetch(neighbours);
      if (handle.isCached() && !handle.isInUse()) {
        engine.warmIndexes.read(kept.run, kept.keyGroups, handle, this);
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("{} will be read when it is needed", kept.run.object().name(), e);
    } finally {
      handle.closeFileUnlessInUse();
    }
  }

  @Override
  public synchronized Warmth warmth() {
    long cached = 0;
    long missing = 0;
    long skipped = 0;
    for (Kept kept : runs.values()) {
      long length = kept.run.object().length();
      if (kept.isCached()) {
        cached += length;
      } else if (kept.tried) {
        skipped += length;
      } else {
        missing += length;
      }
    }
    return new Warmth(cached, missing, skipped);
  }

  @Override
  public synchronized void close() {
    List.copyOf(runs.keySet()).forEach(object -> drop(object, false));
    startFetchers();
  }
}
