package dev.reprise.replay.sample;

import dev.reprise.api.Format;
import dev.reprise.api.Pipeline;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import java.time.Duration;
import java.util.List;

/**
 * Bugs whose fixes are easily mistaken. A payment's amount is its heat. The parameter {@code fix}
 * names what to put right, or to silence.
 */
public class Alarms extends Bank {
  public sealed interface Note {}

  public record Seen(long id) implements Note {}

  public record Alarm(long id, String branch) implements Note {}

  public record Stalled(String account, long at) implements Note {}

  public record Till(long id) {}

  public record Receipt(long id, String account, Payer payer, Till till) {}

  public record Payer(long id, String account) {}

  public record Anonymous(long id, Till payer, Till till) {}

  public record Careless(long id, Payer payer, Till till) {}

  public record Row(long credit, long debit) {}

  public record Wider(long credit, long debit, String currency) {}

  public record Swapped(long debit, long credit) {}

  @Override
  public void define(Pipeline pipeline) {
    List<String> fix = List.of(pipeline.parameter("fix", "").split(","));
    int limit = fix.contains("no-alarm") ? 9999 : fix.contains("limit") ? 101 : 100;
    long patience = fix.contains("patience") ? 20_000 : 10_000;
    boolean reports = !fix.contains("no-report");
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    var notes =
        payments
            .keyBy(Payment::account)
            .process(
                "watch",
                Long.class,
                Note.class,
                (it, state, out) -> {
                  state.set(state.orElse(0L) + 1);
                  state.wakeAt(it.ts() + patience);
                  out.emit(new Seen(it.id()));
                  if (it.amount() >= limit) {
                    out.emit(new Alarm(it.id(), it.branch()));
                  }
                },
                (account, state, out) -> {
                  state.remove();
                  if (reports) {
                    out.emit(new Stalled(account, state.time()));
                  }
                });
    notes
        .filter(it -> !(it instanceof Alarm))
        .writeTo("posted", fix.contains("notes-in-avro") ? Format.avro() : Format.json());
    notes
        .only(Alarm.class)
        .keyBy(Alarm::branch)
        .process(
            "page",
            Long.class,
            Running.class,
            (it, state, out) ->
                out.emit(new Running(it.id(), "paged", state.set(state.orElse(0L) + 1))))
        .writeTo("running");
    if (fix.contains("careless")) {
      payments
          .map(Careless.class, it -> new Careless(it.id(), new Payer(1, it.account()), new Till(2)))
          .writeTo("large");
    } else if (fix.contains("receipt")) {
      payments
          .map(Anonymous.class, it -> new Anonymous(it.id(), new Till(1), new Till(2)))
          .writeTo("large");
    } else {
      payments
          .map(
              Receipt.class,
              it -> new Receipt(it.id(), it.account(), new Payer(1, it.account()), new Till(2)))
          .writeTo("large");
    }
    if (fix.contains("wider")) {
      payments
          .map(Wider.class, it -> new Wider(it.amount(), 0, "EUR"))
          .writeTo("turnover", Format.avro());
    } else if (fix.contains("header")) {
      payments
          .map(Swapped.class, it -> new Swapped(it.amount(), 0))
          .writeTo("turnover", Format.csv());
    } else {
      payments
          .map(Row.class, it -> new Row(it.amount(), 0))
          .writeTo("turnover", fix.contains("avro") ? Format.avro() : Format.csv());
    }
  }
}
