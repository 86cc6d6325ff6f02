package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Attempt.Outcome;
import dev.reprise.cluster.leader.Attempt.Phase;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Rolls back an open epoch whose own output has filled the store, and has the next ones shorter and
 * one at a time. Staged output is freed only after its commit, and the commit waits for the rest of
 * it.
 */
final class OverfullEpoch {
  /** An epoch that stages nothing for this long is getting no room from expiring captures. */
  private static final long LOOK_MILLIS = 10_000;

  /** Rolling back less would free too little. */
  private static final long LEAST_BYTES = 8 << 20;

  private static final long SHORTEST_MILLIS = 250;
  private static final int EPOCHS_TO_DOUBLE = 32;
  private static final long NEVER = Long.MAX_VALUE;

  private final Context context;
  private final String pipeline;
  private final BlockingJob job;

  // The epoch that is being watched.
  private long attempt;
  private long lastEpoch;
  private long openedAt;
  private long fullAt = NEVER;
  private long lookedAt;
  private long stagedBytes;
  private boolean stuck;

  /** The attempt that was ended with no commit proposed, so that none can land. */
  private long rolledBack;

  private long longestMillis = NEVER;
  private long doubleAfter;

  OverfullEpoch(Context context, String pipeline, Runnable wake) {
    this.context = context;
    this.pipeline = pipeline;
    job = new BlockingJob(context, "make room for its epoch", wake);
  }

  void step(Attempt current, History history) {
    if (current.phase() == Phase.RUNNING) {
      follow(current, history);
      if (stuck && context.storeFull() && current.commit(history) == null) {
        rollBack(current);
      }
    }
    boolean ours = current.number() == attempt && history.attempt() == attempt;
    if (!ours || !context.storeFull() || !job.idle() || context.now() - lookedAt < LOOK_MILLIS) {
      return;
    }
    lookedAt = context.now();
    long number = attempt;
    long after = lastEpoch;
    if (rolledBack == number) {
      // The collector waits for the next attempt's entry, for which there may be no room.
      job.run(() -> delete(uncommitted(number, after)), _ -> {});
    } else if (current.phase() == Phase.RUNNING) {
      job.run(() -> uncommitted(number, after), staged -> looked(number, after, staged));
    }
  }

  private void follow(Attempt current, History history) {
    if (current.number() != attempt || history.lastEpoch() != lastEpoch) {
      attempt = current.number();
      lastEpoch = history.lastEpoch();
      openedAt = context.now();
      fullAt = NEVER;
      stagedBytes = 0;
      stuck = false;
    }
    if (context.storeFull()) {
      fullAt = Math.min(fullAt, context.now());
    }
    if (longestMillis != NEVER && lastEpoch >= doubleAfter) {
      boolean usual = 2 * longestMillis >= history.version().submission().longestEpochMillis();
      limitTo(usual ? NEVER : 2 * longestMillis);
    }
    current.barrierHolds = longestMillis != NEVER;
    if (longestMillis != NEVER) {
      current.endEpochWithin(longestMillis);
    }
  }

  private void looked(long number, long after, List<Store.Listed> staged) {
    if (number == attempt && after == lastEpoch) {
      long bytes = staged.stream().mapToLong(Store.Listed::length).sum();
      stuck = bytes >= LEAST_BYTES && bytes == stagedBytes;
      stagedBytes = bytes;
    }
  }

  private void rollBack(Attempt current) {
    current.close(Outcome.ended("its open epoch had filled the store"));
    rolledBack = attempt;
    lookedAt = context.now() - LOOK_MILLIS;
    limitTo(Math.max(SHORTEST_MILLIS, Math.min(fullAt - openedAt, longestMillis) / 4));
  }

  private void limitTo(long millis) {
    longestMillis = millis;
    doubleAfter = lastEpoch + EPOCHS_TO_DOUBLE;
  }

  /** Blocks. */
  private List<Store.Listed> uncommitted(long number, long after) throws IOException {
    Store store = context.env.store();
    var objects = new ArrayList<>(store.list(Layout.data(pipeline, number, after + 1), ""));
    // Tasks that have passed the barrier go on while the others hold its epoch open.
    objects.addAll(store.list(Layout.data(pipeline, number, after + 2), ""));
    return objects.stream()
        .filter(it ->
            Layout.parseData(it.name())
                .filter(data -> data.kind() == Layout.Kind.OUTPUT)
                .isPresent())
        .toList();
  }

  /** Blocks. */
  private boolean delete(List<Store.Listed> objects) throws IOException {
    for (Store.Listed object : objects) {
      context.env.store().delete(object.name());
    }
    return true;
  }
}
