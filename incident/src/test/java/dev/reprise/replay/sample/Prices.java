package dev.reprise.replay.sample;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Pipeline;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * A negative payment sets its branch's price. The parameter {@code fix} adds a discount to that.
 */
public class Prices extends Bank {
  public record Price(long cents) {}

  public record Discounted(long discount, long cents) {}

  @Override
  public void define(Pipeline pipeline) {
    if (pipeline.parameter("fix", "").isEmpty()) {
      define(pipeline, Price.class, it -> new Price(-it.amount()), Price::cents);
    } else {
      define(
          pipeline,
          Discounted.class,
          it -> new Discounted(it.id(), -it.amount()),
          it -> it.cents() - it.discount());
    }
  }

  private static <R> void define(
      Pipeline pipeline, Class<R> row, Function<Payment, R> listed, ToLongFunction<R> cents) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    var prices =
        payments
            .filter(it -> it.amount() < 0)
            .keyBy(Payment::branch)
            .broadcast("prices", row, (it, _) -> listed.apply(it));
    payments
        .filter(it -> it.amount() >= 0)
        .keyBy(Payment::account)
        .reading(prices)
        .process(
            "bill",
            Long.class,
            Running.class,
            (it, _, out) ->
                out.emit(
                    new Running(
                        it.id(),
                        "billed",
                        cents.applyAsLong(requireNonNull(prices.get(it.branch()))))))
        .writeTo("posted");
  }
}
