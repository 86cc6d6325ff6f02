package dev.reprise.cluster.leader;

import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.connect.Connectors;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the inputs' connectors where a pipeline has come to rest: see {@link Connector#settle}.
 * Tasks tell of each commit too, but may die first, and no attempt follows the last to tell again.
 * So the manifest has the debt from the start of an attempt until a leader has paid it.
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
  private long begunAt;

  /** The last epoch whose cursors this leader has handed over. */
  private long told = -1;

  LastCursors(Context context, Runnable wake) {
    this.context = context;
    job = new BlockingJob(context, "tell its input how far it read", LONGEST_PAUSE_MILLIS, wake);
  }

  /** Whether the pipeline waits for this, and so has not yet finished or stopped. */
  static boolean due(History history) {
    return history.cursorsOwed() && (history.ended() || history.drained() || history.stopped());
  }

  void step(History history, boolean tasksRun) {
    if (!due(history)) {
      job.cancel(() -> {});
    } else if (!tasksRun && told != history.lastEpoch() && job.idle()) {
      begunAt = context.now();
      job.run(() -> tell(history), epoch -> told = epoch);
    }
  }

  /** Records the debt beside an attempt that {@code draft} starts. */
  static void incur(ChangeDraft draft) {
    History next = draft.history();
    if (!next.cursorsOwed()
        && !next.version().submission().inputs().values().stream().allMatch(Connectors::isFolder)) {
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
    return job.failure() != null ? job.problem() : job.delay();
  }

  /** The newest URL counts, as it would for a task, since an upgrade may have mended it. */
  private long tell(History history) throws IOException {
    Submission submission = history.version().submission();
    for (var input : new TreeMap<>(submission.inputs()).entrySet()) {
      if (!Connectors.isFolder(input.getValue())) {
        Map<String, Cursor> cursors = cursors(history, input.getKey());
        if (!cursors.isEmpty()) {
          context.env.settle(submission, input.getKey(), cursors);
        }
      }
    }
    return history.lastEpoch();
  }

  private static Map<String, Cursor> cursors(History history, String input) {
    Map<String, Cursor> cursors = new TreeMap<>();
    for (TaskSnapshot task : history.snapshots()) {
      if (task.operator().equals(input)) {
        for (Position at : task.positions()) {
          cursors.put(
              at.nameIn(history.committed().plan().operator(input)),
              new Cursor(at.offset(), Objects.requireNonNullElse(at.note(), "")));
        }
      }
    }
    return cursors;
  }
}
