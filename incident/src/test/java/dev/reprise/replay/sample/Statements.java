package dev.reprise.replay.sample;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.MapState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import java.math.BigDecimal;
import java.time.Duration;

/** A bank whose state is large enough to have parts: lists, maps, and windows of many panes. */
public class Statements extends Bank {
  private static final StateField<ListState<Payment>> HISTORY =
      StateField.list("history", Payment.class);
  private static final StateField<MapState<Long, Integer>> AMOUNTS =
      StateField.map("amounts", Long.class, Integer.class);
  private static final StateField<SortedMapState<BigDecimal, Long>> LATEST =
      StateField.sortedMap("latest", BigDecimal.class, Long.class);

  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ofMillis(50));
    payments.filter(payment -> payment.amount() > 95).writeTo("large");
    more(payments.keyBy(Payment::account))
        .keeping(HISTORY, AMOUNTS, LATEST)
        .expireAfter(Duration.ofSeconds(2))
        .process("ledger", Long.class, Running.class, this::file)
        .writeTo("posted");
    payments
        .keyBy(Payment::branch)
        .process("branches", Long.class, Running.class, (_, _, _) -> {})
        .writeTo("running");
    payments
        .keyBy(Payment::branch)
        .window(Windows.sliding(Duration.ofSeconds(2), Duration.ofMillis(10)))
        .aggregate(
            "turnover",
            Turnover.class,
            Aggregate.sum(Payment::amount),
            (branch, window, total) -> new Turnover(branch, window.end(), total))
        .writeTo("turnover");
  }

  protected KeyedFlow<String, Payment> more(KeyedFlow<String, Payment> flow) {
    return flow;
  }

  protected int stored(Payment payment) {
    return payment.amount();
  }

  private void file(Payment payment, KeyState<Long> state, Emitter<Running> out) {
    long total = 0;
    for (Payment earlier : state.get(HISTORY)) {
      total += earlier.amount();
    }
    state.get(HISTORY).add(payment);
    state.get(AMOUNTS).put(payment.id(), stored(payment));
    state.get(LATEST).put(BigDecimal.valueOf(-payment.id(), 2), payment.id());
    if (payment.amount() == POISON) {
      throw new IllegalStateException("can't post after " + total);
    }
    out.emit(new Running(payment.id(), payment.branch(), total));
  }

  /** Changes one entry of a map that no output depends on. */
  public static final class Misfiled extends Statements {
    @Override
    protected int stored(Payment payment) {
      return payment.amount() ^ (payment.id() == 2000 ? 1 : 0);
    }
  }

  public static final class WithAnotherField extends Statements {
    @Override
    protected KeyedFlow<String, Payment> more(KeyedFlow<String, Payment> flow) {
      return flow.keeping(StateField.list("added", String.class));
    }
  }

  public static final class WithOtherElements extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("in", Payment.class)
          .eventTime(Payment::ts, Duration.ofMillis(50))
          .keyBy(Payment::account)
          .keeping(StateField.list("history", String.class))
          .process("ledger", Long.class, Running.class, (_, _, _) -> {})
          .writeTo("posted");
    }
  }
}
