package dev.reprise.sql.runtime.operators;

import dev.reprise.sql.runtime.Dates;
import org.jspecify.annotations.Nullable;

/**
 * The output of an operator whose state may expire. Each result becomes a record of type {@code D}.
 *
 * @param dated whether a later operator needs the results' dates and renewals
 */
public record Outgoing<O, D>(Class<D> type, Dating<O, D> record, boolean dated) {
  /** Makes the record of a result. */
  @FunctionalInterface
  public interface Dating<O, D> {
    D of(O result, @Nullable Dates dates);
  }

  public static <O> Outgoing<O, O> plain(Class<O> type) {
    return new Outgoing<>(type, (result, _) -> result, false);
  }

  public static <O, D> Outgoing<O, D> dated(Class<D> type, Dating<O, D> record) {
    return new Outgoing<>(type, record, true);
  }
}
