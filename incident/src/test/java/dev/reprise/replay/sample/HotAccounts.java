package dev.reprise.replay.sample;

import static dev.reprise.api.Aggregate.count;
import static dev.reprise.api.Aggregate.sum;
import static java.time.Duration.ofMillis;

import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;

/** Windows over the bank's input, of which two accounts are spread. Some payments are late. */
public class HotAccounts extends Bank {
  /** An account's payments in one window. */
  public record Spent(String account, long payments, long ids) {}

  @Override
  public void define(Pipeline pipeline) {
    var spent =
        pipeline
            .read("in", Payment.class)
            .eventTime(Payment::ts, ofMillis(5))
            .keyBy(Payment::account)
            .window(Windows.sliding(ofMillis(50), ofMillis(25)))
            .spreading(account -> account.equals("a3") || account.equals("a4"))
            .lateTo("large")
            .aggregate(
                "spent",
                Spent.class,
                count(),
                sum(Payment::id),
                (account, _, payments, ids) -> new Spent(account, payments, ids));
    spent.writeTo("turnover");
    spent.filter(_ -> false).writeTo("running");
    spent.filter(_ -> false).writeTo("posted");
  }
}
