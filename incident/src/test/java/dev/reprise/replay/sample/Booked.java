package dev.reprise.replay.sample;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.Pipeline;
import java.time.Duration;
import java.util.List;

/**
 * Unites the payments with those of a second input, "live". Unless the parameter "future" is absent
 * or "harmless", state that expires comes behind that, or "beside" it.
 */
public class Booked extends Bank {
  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    var live = pipeline.read("live", Payment.class);
    String future = pipeline.parameter("future", "");
    var both =
        payments
            .union(
                (future.equals("meant") ? live.allowFutureTimes() : live)
                    .eventTime(Payment::ts, Duration.ZERO))
            .keyBy(Payment::account);
    var posted = both.process("ledger", Long.class, Payment.class, this::book);
    posted.writeTo("posted");
    if (!future.isEmpty() && !future.equals("harmless")) {
      (future.equals("beside") ? payments : posted)
          .keyBy(Payment::account)
          .expireAfter(Duration.ofDays(1))
          .process("recent", Long.class, Payment.class, (_, state, _) -> state.set(1L))
          .writeTo("posted");
    }
  }

  void book(Payment payment, KeyState<Long> state, Emitter<Payment> out) {
    out.emit(payment);
  }
}
