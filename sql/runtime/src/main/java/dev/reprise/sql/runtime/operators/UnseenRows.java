package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.sql.runtime.Weighted;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Retractions of rows that an operator has not had, since it started late or its state has expired.
 * A keyed output may have such a row all the same, so it must get them, and nothing else may.
 */
public final class UnseenRows {
  private UnseenRows() {}

  /** Whether a row of this weight is such a retraction. */
  public static boolean is(int weight) {
    return weight < -1;
  }

  /** What a retraction becomes if its key has no row. */
  static <R extends Weighted<R>> R marked(R retraction) {
    return is(retraction.weight()) ? retraction : retraction.withWeight(Weighted.UNSEEN_DELETED);
  }

  /**
   * Filters and projects a retraction on its way to a keyed output. Its row may lack values or have
   * made-up ones, so an expression that fails for it stops nothing.
   *
   * @param whole gives the result, or null if the filter stops the row
   * @param byKey gives a result that has only the key, or is null if the output has another key
   */
  public static <R> void project(
      int weight, Emitter<R> out, Supplier<@Nullable R> whole, @Nullable Supplier<R> byKey) {
    R result;
    boolean inDoubt = weight == Weighted.UNSEEN_DELETED || weight == Weighted.IN_DOUBT;
    try {
      result = whole.get();
    } catch (RuntimeException _) {
      result = null;
      inDoubt = true;
    }
    Weights.emit(out, result == null && inDoubt && byKey != null ? byKey.get() : result);
  }
}
