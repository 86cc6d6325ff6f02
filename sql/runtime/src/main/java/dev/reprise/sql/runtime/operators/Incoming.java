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
 * @param relayed whether those may have passed a join, an UNNEST or another operator with state
 */
public record Incoming<K, I, T>(
    KeyedFlow<K, I> records,
    Function<I, T> row,
    Function<I, @Nullable Dates> dates,
    boolean dated,
    boolean relayed) {
  public static <K, T> Incoming<K, T, T> plain(KeyedFlow<K, T> rows) {
    return new Incoming<>(rows, it -> it, _ -> null, false, false);
  }

  public static <K, I, T> Incoming<K, I, T> dated(
      KeyedFlow<K, I> records,
      Function<I, T> row,
      Function<I, @Nullable Dates> dates,
      boolean relayed) {
    return new Incoming<>(records, row, dates, true, relayed);
  }

  /**
   * How much later state is due that was stored without dates. Release 0.6.0 dropped many relayed
   * renewals, so such state may fall due while its rows live on. Each of those is renewed or
   * expires within a lifetime.
   */
  long graceMillis(StateTtl ttl) {
    return relayed ? ttl.millis() : 0;
  }
}
