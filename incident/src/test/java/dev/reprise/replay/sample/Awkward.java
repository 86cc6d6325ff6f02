package dev.reprise.replay.sample;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import java.time.Duration;

/**
 * Has values, keys and outputs that a search or a listing may overlook. A payment's branch is its
 * text.
 */
public class Awkward extends Bank {
  public record Label(String code, String address, double euros) {}

  public record Last(double flow, String initial) {}

  @Override
  public void define(Pipeline pipeline) {
    boolean counts = pipeline.parameter("fix", "").equals("count");
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    var labels =
        payments.map(
            Label.class, it -> new Label("HG" + it.id() + "GB", it.branch(), it.amount() / 100.0));
    labels.writeTo("large", Format.csv());
    labels.writeTo("running");
    payments.map(String.class, it -> "user=" + it.account()).writeTo("turnover", Format.text());
    payments
        .keyBy(Payment::account)
        .process(
            pipeline.parameter("name", "last"),
            Last.class,
            Long.class,
            (it, state, out) -> {
              state.set(new Last(counts ? 1 : -0.0, it.branch().substring(0, 1)));
              out.emit(it.id());
            })
        .writeTo("posted");
    var tokens = StateField.list("tokens", String.class);
    payments
        .keyBy(Payment::account)
        .keeping(tokens)
        .expireAfter(Duration.ofSeconds(1600))
        .process(
            "tokens",
            Long.class,
            Long.class,
            (it, state, _) -> state.get(tokens).add("token" + it.id()))
        .writeTo("posted");
    payments
        .keyBy(Payment::account)
        .window(Windows.tumbling(Duration.ofDays(1)))
        .spreading("hub"::equals)
        .aggregate("days", Long.class, Aggregate.count(), (_, _, count) -> count)
        .writeTo("posted");
    payments
        .keyBy(Payment::account)
        .inTimeOrder("posted")
        .process(
            "ordered",
            Long.class,
            Running.class,
            (it, _, out) -> out.emit(new Running(it.id(), "ordered", 0)))
        .writeTo("posted");
  }
}
