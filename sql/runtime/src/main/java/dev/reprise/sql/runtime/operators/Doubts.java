package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.sql.runtime.Weighted;
import java.util.function.Predicate;

/**
 * What an output does with a key that is {@link Weighted#IN_DOUBT}. Each method also leaves out the
 * records that were only meant for the operators on the way.
 */
public final class Doubts {
  private Doubts() {}

  /** For a table in which nothing else writes these keys. */
  public static <R extends Weighted<R>> Flow<R> deleting(Flow<R> rows) {
    return settled(rows, _ -> true);
  }

  /** For a table in which the key may be another writer's. */
  public static <R extends Weighted<R>> Flow<R> sparing(Flow<R> rows) {
    return settled(rows, _ -> false);
  }

  /** For a table of which nobody has said either. */
  public static <R extends Weighted<R>> Flow<R> asking(Flow<R> rows, String question) {
    return settled(
        rows,
        _ -> {
          throw new IllegalArgumentException(question);
        });
  }

  private static <R extends Weighted<R>> Flow<R> settled(Flow<R> rows, Predicate<R> deletes) {
    return rows.filter(it ->
        switch (it.weight()) {
          case Weighted.IN_DOUBT -> deletes.test(it);
          case Weighted.UNCHANGED, Weighted.UNSEEN_REPLACED -> false;
          default -> true;
        });
  }
}
