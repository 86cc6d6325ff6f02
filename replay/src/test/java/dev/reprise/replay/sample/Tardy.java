package dev.reprise.replay.sample;

import dev.reprise.api.Pipeline;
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
