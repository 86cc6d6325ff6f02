package dev.reprise.history;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import dev.reprise.replay.sample.HotAccounts;
import java.time.Duration;
import java.util.List;

/** Changes to {@link Bank} that move its timers, its watermarks and its graph. */
public final class Variants {
  private Variants() {}

  /** The same code in another jar. */
  public static final class Recompiled extends HotAccounts {}

  /** Numbers the entries of a branch in an operator that production lacks. */
  public static final class Numbered extends Bank {
    @Override
    protected void sendOn(KeyedFlow<String, Posted> byBranch) {
      byBranch
          .process(
              "numbers",
              Long.class,
              Running.class,
              (entry, state, out) ->
                  out.emit(
                      new Running(entry.id(), entry.branch(), state.set(state.orElse(0L) + 1))))
          .keyBy(Running::branch)
          .window(Windows.tumbling(Duration.ofDays(1)))
          .aggregate(
              "days",
              Running.class,
              Aggregate.max(Running::total),
              (branch, _, most) -> new Running(0, branch, most))
          .writeTo("running");
    }
  }

  /** Sums up each account's large amounts in one ordered file, until the account falls quiet. */
  public static class Quieting extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      var none = pipeline.read("in", Payment.class).untimed();
      List.of("large", "posted", "turnover").forEach(none::writeTo);
      long quiet = Long.parseLong(pipeline.parameter("quiet", "60"));
      long least = Long.parseLong(pipeline.parameter("least", "30"));
      pipeline
          .read("file", Payment.class)
          .eventTime(
              Payment::ts, Duration.ofMillis(Long.parseLong(pipeline.parameter("lag", "20"))))
          .filter(it -> it.amount() >= least)
          .keyBy(Payment::account)
          .process(
              "sums",
              Long.class,
              Running.class,
              (it, state, _) -> {
                state.set(state.orElse(0L) + it.amount());
                state.wakeAt(it.ts() + quiet);
              },
              (account, state, out) -> out.emit(new Running(0, account, state.remove())))
          .writeTo("running");
    }
  }

  /** Reminds each account of its last payment, on the clock. */
  public static class Reminding extends Bank {
    protected long after() {
      return 3_600_000;
    }

    @Override
    protected void writeLarge(Flow<Payment> large) {
      var reminder = StateField.clockTimers("reminder", Long.class);
      large
          .keyBy(Payment::account)
          .keeping(reminder)
          .process(
              "reminders",
              Long.class,
              String.class,
              (payment, state, _) ->
                  state.get(reminder).set(payment.id(), System.currentTimeMillis() + after()),
              (account, _, out) -> out.emit(account))
          .writeTo("large");
    }
  }

  public static final class RemindingSooner extends Reminding {
    @Override
    protected long after() {
      return 5;
    }
  }
}
