package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.Dates;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The input of an operator whose state may expire. Each record, of type {@code I}, gives a row in
 * the form in which it is stored, and its dates.
 *
 * @param dated whether any record may have dates
 */
public record Incoming<K, I, T>(
    KeyedFlow<K, I> records,
    Function<I, T> row,
    Function<I, @Nullable Dates> dates,
    boolean dated) {
  public static <K, T> Incoming<K, T, T> plain(KeyedFlow<K, T> rows) {
    return new Incoming<>(rows, it -> it, _ -> null, false);
  }

  public static <K, I, T> Incoming<K, I, T> dated(
      KeyedFlow<K, I> records, Function<I, T> row, Function<I, @Nullable Dates> dates) {
    return new Incoming<>(records, row, dates, true);
  }
}
