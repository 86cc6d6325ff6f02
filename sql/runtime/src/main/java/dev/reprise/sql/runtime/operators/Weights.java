package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.sql.runtime.ScriptRow;
import dev.reprise.sql.runtime.Weighted;
import org.jspecify.annotations.Nullable;

/** What the operators share in reading and writing changes. */
final class Weights {
  private Weights() {}

  static int of(Object row) {
    return row instanceof Weighted<?> weighted ? weighted.weight() : 1;
  }

  /** Whether rows of this type may be retractions. */
  static boolean updates(Class<?> type) {
    return Weighted.class.isAssignableFrom(type);
  }

  /** The row itself if it is an insertion, and otherwise the insertion that it retracts. */
  @SuppressWarnings("unchecked") // A weighted row's type argument is its own class.
  static <R> R inserted(R row) {
    return of(row) > 0 ? row : ((Weighted<R>) row).withWeight(1);
  }

  /** A function that makes results gives null for a change that its consumer has no use for. */
  static <O> void emit(Emitter<O> out, @Nullable O result) {
    if (result != null) {
      out.emit(result);
    }
  }

  /**
   * Whether an update would change nothing. Another class's {@code equals} may compare an id alone.
   */
  static boolean cancel(Object before, Object after) {
    return before instanceof ScriptRow && before.equals(after);
  }
}
