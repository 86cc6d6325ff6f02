package dev.reprise.replay.sample;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import java.time.Duration;
import java.util.List;

/** Says of each payment whether it was late, and the watermark that it met. The bug drops fees. */
public class Tardy extends Bank {
  public static final class Fixed extends Tardy {
    @Override
    protected boolean accepts(Payment payment) {
      return true;
    }
  }

  /** Sums each account's payments by window. It drops fees too, unless {@code fees} is set. */
  public static final class Windowed extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      boolean fees = Boolean.parseBoolean(pipeline.parameter("fees", "false"));
      var payments =
          pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ofMillis(500));
      List.of("running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
      payments
          .filter(it -> fees || it.amount() != Fixes.FEE)
          .keyBy(Payment::account)
          .window(Windows.tumbling(Duration.ofSeconds(10)))
          .lateTo("large")
          .aggregate(
              "ledger",
              Turnover.class,
              Aggregate.sum(Payment::amount),
              (account, window, total) -> new Turnover(account, window.end(), total))
          .writeTo("posted");
    }
  }

  @Override
  protected boolean accepts(Payment payment) {
    return payment.amount() != Fixes.FEE;
  }

  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    payments
        .filter(this::accepts)
        .keyBy(Payment::account)
        .process(
            "ledger",
            Long.class,
            Running.class,
            (it, state, out) ->
                out.emit(
                    new Running(
                        it.id(),
                        it.ts() <= state.watermark() ? "late" : "on time",
                        state.watermark())))
        .writeTo("posted");
  }
}
