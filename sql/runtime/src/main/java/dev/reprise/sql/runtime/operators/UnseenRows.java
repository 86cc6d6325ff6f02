package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.sql.runtime.Weighted;
import java.util.function.IntFunction;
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

  /** Whether it may come after its key's live row, and so is only for a table of upserts. */
  public static boolean comesLate(int weight) {
    return weight == Weighted.EARLIER_ROW || weight == Weighted.EARLIER_DELETED;
  }

  /** Whether it only informs the operators on the way to an output with the same key. */
  public static boolean isHint(int weight) {
    return weight == Weighted.UNCHANGED || weight == Weighted.UNSEEN_REPLACED;
  }

  /**
   * Filters and projects a retraction on its way to a keyed output. Its row may lack values or have
   * made-up ones, so an expression that fails for it stops nothing.
   *
   * @param whole gives the result, or null if the filter stops the row
   * @param byKey gives a result of some weight that has only the key, or is null if the output has
   *     another key
   * @param keyDecides whether the filter gives one answer for all of a key's rows
   */
  public static <R> void project(
      int weight,
      Emitter<R> out,
      Supplier<@Nullable R> whole,
      @Nullable IntFunction<R> byKey,
      boolean keyDecides) {
    R result;
    boolean inDoubt =
        weight == Weighted.UNSEEN_DELETED
            || weight == Weighted.EARLIER_DELETED
            || weight == Weighted.IN_DOUBT;
    try {
      result = whole.get();
    } catch (RuntimeException _) {
      result = null;
      inDoubt = true;
    }
    if (result == null && byKey != null && weight == Weighted.UNSEEN_REPLACED) {
      result = keyDecides ? null : byKey.apply(Weighted.IN_DOUBT);
    } else if (result == null && byKey != null && inDoubt) {
      result = byKey.apply(weight);
    }
    Weights.emit(out, result);
  }
}
