package dev.reprise.cluster.leader;

import dev.reprise.api.connect.CursorWriter;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Fence;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the inputs' connectors of the last commit: see {@link CursorWriter}. While the pipeline
 * runs, a commit may be missed. The one at which it comes to rest must not be, so the manifest has
 * that debt from the start of an attempt until a leader has paid it.
 */
final class LastCursors {
  private static final Logger LOG = LoggerFactory.getLogger(LastCursors.class);
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  /** A request waits no longer than this for a connector that does not return. */
  private static final long HUNG_MILLIS = 60_000;

  /** Cancelling is the way out if an input has gone for good. */
  private static final long AFTER_CANCEL_MILLIS = 600_000;

  private final Context context;
  private final BlockingJob job;
  private final Manifest manifest;
  private final Fence fence;
  private @Nullable CursorWriters writers;
  private long begunAt;

  /** Whether the job's last piece was for a pipeline that had come to rest. */
  private boolean settling;

  /** Whether the pipeline waits for the job, whose trouble is otherwise no problem of its own. */
  private boolean waitedFor;

  /** The last epoch that the inputs were offered while the pipeline ran. */
  private long offered = -1;

  /** After a failure, since the next commit of a quiet pipeline may be many minutes away. */
  private long offerAgainAt = Long.MAX_VALUE;

  /** The last epoch whose cursors this leader has settled. */
  private long told = -1;

  LastCursors(Context context, Manifest manifest, Fence fence, Runnable wake) {
    this.manifest = manifest;
    this.fence = fence;
    this.context = context;
    job = new BlockingJob(context, "tell its input how far it read", LONGEST_PAUSE_MILLIS, wake);
  }

  /** Whether the pipeline waits for this, and so has not yet finished or stopped. */
  static boolean due(History history) {
    return history.cursorsOwed() && (history.ended() || history.drained() || history.stopped());
  }

  void step(History history, boolean tasksRun) {
    boolean due = due(history);
    if (!due && (settling || !history.cursorsOwed())) {
      close();
    }
    waitedFor = due;
    if (!job.idle() || !history.fence().equals(fence)) {
      return;
    }
    if (due && !tasksRun && told != history.lastEpoch()) {
      CursorWriters open = begin(true);
      job.run(
          () -> {
            open.settle(history);
            return history.lastEpoch();
          },
          epoch -> told = epoch);
    } else if (!due
        && history.cursorsOwed()
        && (offered != history.lastEpoch() || context.now() >= offerAgainAt)) {
      CursorWriters open = begin(false);
      job.run(
          () -> open.committed(history),
          heard -> {
            offered = history.lastEpoch();
            offerAgainAt = heard ? Long.MAX_VALUE : context.now() + LONGEST_PAUSE_MILLIS;
          });
    }
  }

  private CursorWriters begin(boolean settles) {
    settling = settles;
    told = -1;
    begunAt = context.now();
    if (writers == null) {
      writers = new CursorWriters(context.env, manifest);
    }
    return writers;
  }

  /** Gives up any call that is under way, and closes the writers once it has returned. */
  void close() {
    CursorWriters old = writers;
    if (old == null) {
      return;
    }
    writers = null;
    settling = false;
    Runnable closing =
        () ->
            context.env.io(
                () -> {
                  old.close();
                  return true;
                },
                _ -> {},
                _ -> {});
    boolean inUse = job.running();
    job.cancel(closing);
    if (!inUse) {
      closing.run();
    }
  }

  /** Records the debt beside an attempt that {@code draft} starts. */
  static void incur(ChangeDraft draft) {
    History next = draft.history();
    if (!next.cursorsOwed() && !CursorWriters.inputs(next).isEmpty()) {
      draft.add(new Entry.CursorsOwed(true));
    }
  }

  /** Call it only if nothing more can commit than {@code draft} has. */
  void propose(ChangeDraft draft) {
    History next = draft.history();
    boolean givesUp =
        next.ended() && stuck() && draft.nowMillis() - next.endMillis() > AFTER_CANCEL_MILLIS;
    if (due(next) && (told == next.lastEpoch() || givesUp)) {
      if (givesUp) {
        LOG.warn("Giving up on {}, which {}", next.version().submission().name(), problem());
      }
      draft.add(new Entry.CursorsOwed(false));
    }
  }

  boolean stuck() {
    return job.failure() != null || (job.running() && context.now() - begunAt > HUNG_MILLIS);
  }

  @Nullable String problem() {
    if (!waitedFor) {
      return null;
    }
    return job.failure() != null ? job.problem() : job.delay();
  }
}
