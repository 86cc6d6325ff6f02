package dev.reprise.sql.runtime.values;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * AND, OR and COALESCE, where NULL is unknown. The second operand is computed only if it matters.
 */
public final class Truths {
  private Truths() {}

  public static @Nullable Boolean and(@Nullable Boolean first, Supplier<@Nullable Boolean> second) {
    return combine(false, first, second);
  }

  public static @Nullable Boolean or(@Nullable Boolean first, Supplier<@Nullable Boolean> second) {
    return combine(true, first, second);
  }

  public static <T> @Nullable T orElse(@Nullable T first, Supplier<@Nullable T> second) {
    return first != null ? first : second.get();
  }

  private static @Nullable Boolean combine(
      Boolean decisive, @Nullable Boolean first, Supplier<@Nullable Boolean> second) {
    if (decisive.equals(first)) {
      return first;
    }
    Boolean other = second.get();
    return (first != null || decisive.equals(other)) ? other : null;
  }
}
