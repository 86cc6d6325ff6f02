package dev.reprise.history;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import java.time.ZoneId;
import java.util.Optional;
import java.util.UUID;

/** Uses a lookup, the default zone, clock timers and random values. {@code fix} names a change. */
public class Invoices extends Bank {
  public record Terms(String grade) {}

  public record FullTerms(String grade, Optional<Long> discount) {}

  public record Invoice(String account, long total, String text) {}

  private static final String ZONE = ZoneId.systemDefault().getId();

  @Override
  public void define(Pipeline pipeline) {
    String fix = pipeline.parameter("fix", "");
    Flow<Payment> payments = pipeline.read("in", Payment.class).untimed();
    payments.map(String.class, it -> String.format("%tF %s", it.ts(), ZONE)).writeTo("large");
    if (fix.equals("discount")) {
      var terms =
          pipeline
              .lookup("terms", String.class, FullTerms.class)
              .calling(_ -> new FullTerms("A", Optional.of(5L)));
      payments
          .map(Long.class, it -> it.amount() - terms.get("all").discount().orElse(0L))
          .writeTo("turnover");
    } else {
      var terms = pipeline.lookup("terms", String.class, Terms.class).calling(_ -> new Terms("A"));
      payments
          .map(Long.class, it -> terms.get("all").grade().equals("A") ? it.amount() : 0L)
          .writeTo("turnover");
    }
    (fix.equals("stamp")
            ? payments
                .keyBy(Payment::account)
                .process(
                    "stamp",
                    Long.class,
                    Long.class,
                    (_, _, out) -> out.emit(System.currentTimeMillis()))
            : payments.filter(_ -> false).map(Long.class, Payment::id))
        .writeTo("posted");
    var due = StateField.clockTimers("due", Long.class);
    payments
        .keyBy(Payment::account)
        .keeping(due)
        .process(
            "bill",
            Long.class,
            Invoice.class,
            (it, state, _) -> {
              state.set(
                  (long) it.amount() + (fix.equals("ann") && it.account().equals("ann") ? 1 : 0));
              state.get(due).set(it.id(), System.currentTimeMillis() + 1000);
            },
            (account, state, out) ->
                out.emit(new Invoice(account, state.remove(), UUID.randomUUID().toString())))
        .writeTo("running");
  }
}
