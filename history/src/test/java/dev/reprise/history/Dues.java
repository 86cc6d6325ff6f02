package dev.reprise.history;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import dev.reprise.replay.sample.Bank;
import java.time.Duration;
import java.util.UUID;

/** Sends a notice with a random id some time after each payment. {@code fix} names a change. */
public class Dues extends Bank {
  public record Notice(String id, String account, String kind) {}

  @Override
  public void define(Pipeline pipeline) {
    String fix = pipeline.parameter("fix", "");
    var payments =
        pipeline
            .read("in", Payment.class)
            .deadLettersTo("large")
            .eventTime(Payment::ts, Duration.ZERO);
    payments.map(Long.class, Payment::id).writeTo("posted");
    var due = StateField.timers("due", String.class);
    payments
        .keyBy(Payment::account)
        .keeping(due)
        .process(
            "dues",
            Long.class,
            Notice.class,
            (it, state, _) -> {
              state.get(due).set("overdue", it.ts() + 10_000);
              if (fix.equals("remind")) {
                state.get(due).set("reminder", it.ts() + 5_000);
              } else if (fix.equals("late")) {
                state.get(due).set("late", 1);
              }
            },
            (account, state, out) ->
                out.emit(
                    new Notice(UUID.randomUUID().toString(), account, state.get(due).firing())))
        .writeTo("running");
    var beat = StateField.clockTimers("beat", String.class);
    payments
        .keyBy(Payment::account)
        .keeping(beat)
        .process(
            "beats",
            Long.class,
            Long.class,
            (it, state, _) -> {
              if (fix.equals("beat") && it.id() == 1) {
                state.get(beat).set("next", System.currentTimeMillis() + 50);
              }
            },
            (_, state, out) -> {
              out.emit(System.currentTimeMillis());
              state.get(beat).set("next", System.currentTimeMillis() + 50);
            })
        .writeTo("turnover");
    if (!fix.equals("no-daily")) {
      daily(payments, "daily");
    }
    if (fix.equals("second-daily")) {
      daily(payments, "second");
    }
  }

  private static void daily(Flow<Payment> payments, String name) {
    payments
        .keyBy(Payment::account)
        .window(Windows.tumbling(Duration.ofDays(1)))
        .aggregate(name, Long.class, Aggregate.sum(Payment::amount), (_, _, sum) -> sum)
        .writeTo("turnover");
  }
}
