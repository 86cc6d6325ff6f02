package dev.reprise.replay.sample;

import dev.reprise.api.Pipeline;
import java.time.Duration;
import java.util.List;

/** Unites the payments with those of a second input, "live". */
public class Booked extends Bank {
  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    var live = pipeline.read("live", Payment.class);
    payments
        .union(
            (pipeline.parameter("future", "").equals("meant") ? live.allowFutureTimes() : live)
                .eventTime(Payment::ts, Duration.ZERO))
        .keyBy(Payment::account)
        .process("ledger", Long.class, Payment.class, (it, _, out) -> out.emit(it))
        .writeTo("posted");
  }
}
