package dev.reprise.replay.sample;

import static dev.reprise.api.Aggregate.sum;
import static java.time.Duration.ofMillis;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import java.util.List;
import java.util.Objects;

/** Each kind of operator on the bank's input, with so little lag that some payments are late. */
public class EveryOperator extends Bank {
  public static final List<String> BY_ACCOUNT =
      List.of("judge", "interval", "paired", "visits", "windows", "timers");

  /** What an operator made of an account's payments. */
  public record Note(String by, String account, long value) {}

  /** A payment, and what the broadcast table held when it was handled. */
  public record Judged(long id, String account, long limit, long allLimits) {}

  /** The fix raises the limit by the amount, which shows only where the table has one. */
  public static final class Fixed extends EveryOperator {
    @Override
    long limit(Payment payment, Long limit) {
      return limit + payment.amount() + 1; // An amount may be 0.
    }
  }

  long limit(Payment payment, Long limit) {
    return limit;
  }

  /** Doubles each rise of a limit. */
  public static final class Generous extends EveryOperator {
    @Override
    int rise(Payment payment) {
      return 2 * payment.amount();
    }
  }

  int rise(Payment payment) {
    return payment.amount();
  }

  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, ofMillis(5));
    var even = payments.filter(it -> it.id() % 2 == 0);
    var odd = payments.filter(it -> it.id() % 2 != 0).operator("own");
    judge(payments);

    var left = even.keyBy(Payment::account);
    var right = odd.keyBy(Payment::account);
    var both = even.union(odd).keyBy(Payment::account);
    var due = StateField.timers("due", Long.class);
    Flow<Note> notes =
        left.join(right, ofMillis(-20), ofMillis(30))
            .allowLateness(ofMillis(5))
            .lateTo("large", "large")
            .leftOuter(
                "interval",
                Note.class,
                (a, b) -> new Note("interval", a.account(), b == null ? -a.id() : b.id()))
            .union(
                left.join(right, Windows.sliding(ofMillis(40), ofMillis(20)))
                    .inner("paired", Note.class, (a, b) -> new Note("paired", a.account(), b.id())))
            .union(
                both.sessions(ofMillis(30))
                    .allowLateness(ofMillis(9))
                    .aggregate(
                        "visits",
                        Note.class,
                        sum(Payment::id),
                        (key, _, ids) -> new Note("visits", key, ids)))
            .union(
                both.window(Windows.tumbling(ofMillis(25)))
                    .allowLateness(ofMillis(30))
                    .aggregate(
                        "windows",
                        Note.class,
                        sum(Payment::id),
                        (key, _, ids) -> new Note("windows", key, ids)))
            .union(
                left.connect(right)
                    .keeping(due)
                    .inTimeOrder(_ -> {})
                    .process(
                        "timers",
                        Long.class,
                        Note.class,
                        (either, state, _) -> {
                          switch (either) {
                            case Either.Left(Payment it) ->
                                state.get(due).set(it.id() / 2 % 500, it.ts() + 900);
                            case Either.Right(Payment it) ->
                                state.get(due).cancel(it.id() * 7 % 500);
                          }
                        },
                        (key, state, out) ->
                            out.emit(
                                new Note(
                                    "timers",
                                    key,
                                    Objects.requireNonNull(state.get(due).firing())))));
    notes.writeTo("turnover");
    notes.filter(_ -> false).writeTo("running");
  }

  /** A payment of 0 removes its branch's limit, and one of 1 to 3 adds to it. */
  private void judge(Flow<Payment> payments) {
    Broadcast<String, Long> limits =
        payments
            .filter(it -> it.amount() >= 0 && it.amount() <= 3)
            .keyBy(Payment::branch)
            .broadcast(
                "limits",
                Long.class,
                (it, old) ->
                    it.amount() == 0 ? null : Objects.requireNonNullElse(old, 0L) + rise(it));
    payments
        .keyBy(Payment::account)
        .reading(limits)
        .process(
            "judge",
            Long.class,
            Judged.class,
            (it, state, out) -> {
              long all = limits.values().stream().mapToLong(Long::longValue).sum();
              if (it.amount() == POISON) {
                throw new IllegalStateException("the limits add up to " + all);
              }
              state.set(state.orElse(0L) + all);
              Long limit = limits.get(it.branch());
              out.emit(
                  new Judged(it.id(), it.account(), limit == null ? -1 : limit(it, limit), all));
            })
        .writeTo("posted");
  }
}
