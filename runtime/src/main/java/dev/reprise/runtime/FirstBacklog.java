package dev.reprise.runtime;

import dev.reprise.api.connect.Source.Status;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.store.manifest.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says when a task of a followed input has read all that it first found. Each partition need only
 * be caught up once, and later ones don't count, so a busy input gets there too.
 */
final class FirstBacklog {
  private boolean loading;

  /** Null until the task has looked for its partitions. */
  private @Nullable Set<Integer> unread;

  FirstBacklog(boolean loading) {
    this.loading = loading;
  }

  boolean isLoading() {
    return loading;
  }

  /** Takes the task's partitions after each look, and says whether that has ended the loading. */
  boolean found(List<Position> positions) {
    Set<Integer> present = new HashSet<>();
    positions.forEach(it -> present.add(it.partition()));
    unread = unread == null ? present : unread;
    unread.retainAll(present);
    return ends();
  }

  /** Says whether this read has ended the loading. */
  boolean read(int partition, Status status, SourceIntake intake) {
    if (unread == null || status == Status.MORE || !unread.contains(partition)) {
      return false;
    }
    // A topic whose producers always have a transaction open is never caught up.
    if (status != Status.WAITING
        || (intake.backlog() != null && !intake.holdsOver(partition, 0, 0))) {
      unread.remove(partition);
    }
    return ends();
  }

  private boolean ends() {
    loading = unread == null || !unread.isEmpty();
    return !loading;
  }
}
