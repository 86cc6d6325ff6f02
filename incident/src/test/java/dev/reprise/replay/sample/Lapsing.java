package dev.reprise.replay.sample;

import static java.time.Duration.ofMillis;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.Windows;

/**
 * What the rules of a task decide: expiry, plain objects that functions change, and timers at the
 * end of a bounded input.
 */
public class Lapsing extends Bank {
  private static final StateField<TimerState<Long>> ALARMS =
      StateField.clockTimers("alarms", Long.class);

  /** A plain class that is stored. */
  public static final class Tally {
    long total;

    Tally(long total) {
      this.total = total;
    }

    Tally add(long more) {
      total += more;
      return this;
    }
  }

  /** A plain class that only passes between steps. */
  public static final class Slip {
    long amount;
    byte[] marks = new byte[1];
  }

  /** The upgrade gives the ledger's state a lifetime, and adds the bounded input. */
  public static final class Upgraded extends Lapsing {
    @Override
    KeyedFlow<String, Payment> accounts(KeyedFlow<String, Payment> byAccount) {
      return byAccount.expireAfter(ofMillis(60));
    }

    @Override
    public void define(Pipeline pipeline) {
      super.define(pipeline);
      var batch = pipeline.read("batch", Payment.class).eventTime(Payment::ts, ofMillis(5));
      alarms("alarms", batch.keyBy(Payment::account).keeping(ALARMS));
      alarms("lapsing", batch.keyBy(Payment::account).keeping(ALARMS).expireAfter(ofMillis(500)));
    }

    private static void alarms(String name, KeyedFlow<String, Payment> byAccount) {
      byAccount
          .process(
              name,
              Long.class,
              Running.class,
              (it, state, _) -> {
                state.set(it.id());
                state.wakeAt(it.ts() + 20);
                state.get(ALARMS).set(it.id(), System.currentTimeMillis() + 60_000);
              },
              (account, state, out) -> {
                Long alarm = state.get(ALARMS).firing();
                out.emit(new Running(state.orElse(-1L), account, state.watermark()));
                if (alarm == null || alarm >= 0) {
                  state.get(ALARMS).set(-1L, System.currentTimeMillis() + 120_000);
                }
              })
          .writeTo("running");
    }
  }

  KeyedFlow<String, Payment> accounts(KeyedFlow<String, Payment> byAccount) {
    return byAccount;
  }

  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, ofMillis(50));
    accounts(payments.keyBy(Payment::account).keeping(ALARMS))
        .process(
            "ledger",
            Long.class,
            Running.class,
            (it, state, out) ->
                out.emit(new Running(it.id(), it.account(), state.set(state.orElse(0L) + 1))))
        .writeTo("running");
    payments
        .keyBy(Payment::account)
        .expireAfter(ofMillis(40))
        .process(
            "first",
            Tally.class,
            Running.class,
            (it, state, out) -> {
              if (state.get() == null) {
                out.emit(new Running(it.id(), "first", state.set(new Tally(it.id())).total));
              }
            })
        .writeTo("posted");
    branch(payments);
    share(payments);
  }

  private static void branch(Flow<Payment> payments) {
    Flow<Slip> slips = payments.map(Slip.class, _ -> new Slip());
    for (String output : new String[] {"large", "large", "posted"}) {
      slips
          .map(Running.class, it -> new Running(++it.marks[0], "fork", ++it.amount))
          .writeTo(output);
    }
  }

  private static void share(Flow<Payment> payments) {
    var tallies = payments.keyBy(Payment::account).mapValues(Tally.class, it -> new Tally(it.id()));
    tallies
        .join(payments.keyBy(Payment::account), ofMillis(-15), ofMillis(15))
        .inner("pairs", Long.class, (tally, it) -> tally.add(it.amount()).total)
        .writeTo("turnover");
    Aggregate<Payment, Tally> sum =
        new Aggregate<>(Tally.class, it -> new Tally(it.amount()), (a, b) -> a.add(b.total));
    payments
        .keyBy(Payment::account)
        .sessions(ofMillis(10))
        .allowLateness(ofMillis(200))
        .aggregate("visits", Long.class, sum, (_, _, tally) -> tally.add(1000).total)
        .writeTo("turnover");
    payments
        .keyBy(Payment::account)
        .window(Windows.sliding(ofMillis(60), ofMillis(20)))
        .aggregate("windows", Long.class, sum, (_, _, tally) -> tally.add(1000).total)
        .writeTo("turnover");
  }
}
