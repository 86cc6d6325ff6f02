package dev.reprise.runtime;

import dev.reprise.api.connect.Source.Status;
import dev.reprise.store.manifest.Position;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Says when a task of a followed input has read all that it first found. Each partition need only
 * be caught up once, and later ones don't count, so a busy input gets there too.
 */
final class FirstBacklog {
  private static final long PATIENCE_NANOS = 10_000_000_000L;

  private boolean loading;
  private @Nullable Long waitingSince;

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

  /**
   * Says whether this read has ended the loading.
   *
   * @param hasNoMore whether the source knows of nothing more in the partition. That must do, since
   *     a topic whose producers always have a transaction open is never caught up
   */
  boolean read(int partition, Status status, BooleanSupplier hasNoMore, long nanos) {
    if (unread == null || !unread.contains(partition)) {
      return false;
    } else if (status == Status.MORE) {
      waitingSince = null;
    } else if (status != Status.WAITING || hasNoMore.getAsBoolean()) {
      unread.remove(partition);
    } else if (waitingSince == null) {
      waitingSince = nanos;
    }
    return ends();
  }

  /** What {@code status} says once the source has only waited for some time. */
  @Nullable String holdUp(long nanos) {
    return loading && waitingSince != null && nanos - waitingSince > PATIENCE_NANOS
        ? "it fills a table, whose readers wait until it has caught up, and its source has only"
            + " said WAITING. If the source never says CAUGHT_UP, add awaited=false to the"
            + " input's URL with `reprise upgrade --in`"
        : null;
  }

  private boolean ends() {
    loading = unread == null || !unread.isEmpty();
    return !loading;
  }
}
