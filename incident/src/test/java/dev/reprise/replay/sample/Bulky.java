package dev.reprise.replay.sample;

import dev.reprise.api.Pipeline;

/** The bank's names, with values so large that their runs have a summary. */
public class Bulky extends Bank {
  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).untimed();
    payments.writeTo("large");
    payments.writeTo("running");
    payments.writeTo("turnover");
    payments
        .keyBy(Payment::account)
        .process(
            "ledger",
            String.class,
            Running.class,
            (payment, state, out) -> {
              String page = state.set(state.orElse(" ".repeat(8000)) + payment.amount());
              out.emit(new Running(payment.id(), payment.account(), page.hashCode()));
            })
        .writeTo("posted");
  }
}
