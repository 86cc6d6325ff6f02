package dev.reprise.cluster.leader;

import dev.reprise.connect.sink.SetAsideRecords;
import dev.reprise.protocol.Context;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;

/** Counts a pipeline's {@link SetAsideRecords}, as its leader begins and after it publishes. */
final class SetAsideWatch {
  private static final long LEAST_PAUSE_MILLIS = 3_000;

  /** A large folder is listed for only this share of the time. */
  private static final int PAUSE_BY_LISTING = 50;

  private final Context context;
  private long count;
  private long countedAtEpoch = -1;
  private long dueAt = Long.MIN_VALUE;
  private boolean behind;

  SetAsideWatch(Context context) {
    this.context = context;
  }

  long count() {
    return count;
  }

  /** Whether the count may yet change. */
  boolean isBusy() {
    return behind || dueAt == Long.MAX_VALUE;
  }

  void step(History history, long published) {
    Submission submission = history.version().submission();
    if (published == countedAtEpoch) {
      return;
    } else if (SetAsideRecords.foldersOf(submission).isEmpty()) {
      count = 0;
      countedAtEpoch = published;
      behind = false;
      return;
    }
    long start = context.now();
    behind = start < dueAt;
    if (!behind) {
      countedAtEpoch = published;
      dueAt = Long.MAX_VALUE;
      context.env.io(
          () -> countFor(submission),
          found -> {
            count = found;
            pauseAfter(start);
          },
          _ -> pauseAfter(start));
    }
  }

  private void pauseAfter(long start) {
    long now = context.now();
    dueAt = now + Math.max(LEAST_PAUSE_MILLIS, PAUSE_BY_LISTING * (now - start));
  }

  private long countFor(Submission submission) throws IOException {
    String name = submission.uniqueName(context.env.store());
    long found = 0;
    for (String url : SetAsideRecords.foldersOf(submission)) {
      try (Store folder = context.env.open(url)) {
        found += SetAsideRecords.countIn(folder, name);
      }
    }
    return found;
  }
}
