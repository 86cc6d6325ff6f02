package dev.reprise.replay.sample;

import dev.reprise.api.Pipeline;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * Payments add to their branch's row, and one of nothing counts all rows. The parameter {@code fix}
 * has the row's fields change places.
 */
public class Stock extends Bank {
  public record Row(long units, long spare) {}

  public record Turned(long spare, long units) {}

  @Override
  public void define(Pipeline pipeline) {
    if (pipeline.parameter("fix", "").isEmpty()) {
      define(pipeline, Row.class, it -> new Row(it, 0), Row::units);
    } else {
      define(pipeline, Turned.class, it -> new Turned(0, it), Turned::units);
    }
  }

  private static <R> void define(
      Pipeline pipeline, Class<R> row, LongFunction<R> of, ToLongFunction<R> units) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    var stock =
        payments
            .filter(it -> it.amount() > 0)
            .keyBy(Payment::branch)
            .broadcast(
                "stock",
                row,
                (it, old) -> of.apply(it.amount() + (old == null ? 0 : units.applyAsLong(old))));
    payments
        .filter(it -> it.amount() == 0)
        .keyBy(Payment::account)
        .reading(stock)
        .process(
            "count",
            Long.class,
            Running.class,
            (it, _, out) -> {
              long all = 0;
              for (R each : stock.values()) {
                all += units.applyAsLong(each);
              }
              out.emit(new Running(it.id(), it.branch(), all));
            })
        .writeTo("posted");
  }
}
