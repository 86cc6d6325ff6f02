package dev.reprise.replay.sample;

import dev.reprise.api.Aggregate;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import java.time.Duration;

/** The bank's names, with state that is kept in parts: long lists, and windows of many panes. */
public class Hoard extends Bank {
  private static final StateField<ListState<Payment>> RECENT =
      StateField.list("recent", Payment.class);

  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ofMillis(50));
    payments.filter(payment -> payment.amount() > 95).writeTo("large");
    payments
        .keyBy(Payment::account)
        .process(
            "ledger",
            Long.class,
            Long.class,
            (payment, state, out) -> {
              if (payment.amount() == POISON) {
                state.wakeAt(payment.ts());
              }
            },
            (account, state, out) -> {
              throw new IllegalStateException("the timer of " + account);
            })
        .writeTo("posted");
    payments
        .keyBy(Payment::branch)
        .keeping(RECENT)
        .expireAfter(Duration.ofSeconds(3))
        .process(
            "branches",
            Long.class,
            Running.class,
            (payment, state, out) -> {
              ListState<Payment> recent = state.get(RECENT);
              recent.add(toKeep(payment));
              out.emit(
                  new Running(payment.id(), payment.branch(), recent.first().id() + recent.size()));
            })
        .writeTo("running");
    payments
        .keyBy(Payment::branch)
        .window(Windows.sliding(Duration.ofSeconds(3), Duration.ofMillis(5)))
        .aggregate(
            "turnover",
            Turnover.class,
            Aggregate.sum(Payment::amount),
            (branch, window, total) -> new Turnover(branch, window.end(), total))
        .writeTo("turnover");
  }

  protected Payment toKeep(Payment payment) {
    return payment;
  }

  /** Keeps other amounts in the same number of bytes, which changes leaves and no output. */
  public static final class Evened extends Hoard {
    @Override
    protected Payment toKeep(Payment it) {
      return new Payment(it.id(), it.account(), it.branch(), it.ts(), it.amount() ^ 1);
    }
  }
}
