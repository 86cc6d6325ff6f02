package dev.reprise.replay.sample;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.Lookup;
import dev.reprise.api.LookupFailed;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.Windows;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;

/** A bank whose every operator reads the clock, draws random values and makes lookups. */
public class Rated extends Bank {
  public static final int REFUSED = 13;
  public static final int HANGS = 17;
  public static final int FATAL = 1000;

  public record Ask(String account, int payments, int amount) {}

  /** No two calls give the same, so a replay that made one would diverge. */
  public record Rate(long nanos, int overlap, int calls) {}

  public record Note(
      long id,
      String account,
      int payments,
      long at,
      String uuid,
      String rate,
      int overlap,
      int calls) {}

  public record Reminder(long id, long at, String text) {}

  private static final Random DICE = new Random();
  private static final AtomicInteger AT_ONCE = new AtomicInteger();
  private static final AtomicInteger CALLS = new AtomicInteger();

  @Override
  public void define(Pipeline pipeline) {
    Lookup<Ask, Rate> rates =
        pipeline
            .lookup("rates", Ask.class, Rate.class)
            .timeout(Duration.ofSeconds(15))
            .retries(0)
            .concurrency(32)
            .calling(Rated::rate);
    Lookup<String, Long> branches =
        pipeline
            .lookup("branches", String.class, Long.class)
            .cache(100, Duration.ofHours(1))
            .calling(_ -> System.nanoTime());

    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ofMillis(50));
    payments
        .map(
            Running.class,
            it -> new Running(it.id(), it.branch() + DICE.nextLong(), branches.get(it.branch())))
        .writeTo("large");
    var notes =
        payments
            .keyBy(Payment::account)
            .process(
                "ledger",
                Integer.class,
                Note.class,
                (payment, state, out) -> post(rates, payment, state, out),
                (account, state, out) ->
                    out.emit(note(rates, -1, new Ask(account, state.get(), 0))));
    notes.writeTo("posted");
    notes
        .keyBy(Note::account)
        .process(
            "branches",
            Long.class,
            Running.class,
            (note, state, out) -> {
              long start = System.currentTimeMillis();
              while (note.id() % 100 == 0 && System.currentTimeMillis() < start + 3) {
                Thread.onSpinWait();
              }
              out.emit(new Running(start, note.account(), state.set(System.currentTimeMillis())));
            })
        .writeTo("running");
    var reminders = StateField.clockTimers("reminders", Long.class);
    payments
        .keyBy(Payment::account)
        .keeping(reminders)
        .process(
            "reminders",
            Long.class,
            Reminder.class,
            (payment, state, _) -> {
              state
                  .get(reminders)
                  .set(payment.id(), state.set(System.currentTimeMillis() + payment.amount()));
            },
            (account, state, out) ->
                out.emit(
                    new Reminder(
                        state.get(reminders).firing(),
                        System.currentTimeMillis(),
                        branches.get(account) + " " + UUID.randomUUID())))
        .writeTo("running");
    payments
        .keyBy(Payment::branch)
        .window(Windows.tumbling(Duration.ofMillis(200)))
        .aggregate(
            "turnover",
            Turnover.class,
            Aggregate.count(),
            (branch, _, _) -> new Turnover(branch, Instant.now().toEpochMilli(), DICE.nextLong()))
        .writeTo("turnover");
  }

  private void post(
      Lookup<Ask, Rate> rates, Payment payment, KeyState<Integer> state, Emitter<Note> out) {
    int before = state.orElse(0);
    Note note = note(rates, payment.id(), ask(payment, before));
    if (payment.amount() == FATAL) {
      throw new IllegalStateException("can't post " + note);
    }
    state.set(before + 1);
    state.wakeAt(payment.ts() + quietMillis());
    out.emit(note);
  }

  protected Ask ask(Payment payment, int before) {
    return new Ask(payment.account(), before, payment.amount());
  }

  private static Note note(Lookup<Ask, Rate> rates, long id, Ask ask) {
    String uuid = UUID.randomUUID().toString();
    Rate rate = new Rate(0, 0, 0);
    String text;
    try {
      rate = rates.get(ask);
      text = Long.toString(rate.nanos());
    } catch (LookupFailed e) {
      text = e.timedOut() + " " + e.getMessage();
    }
    return new Note(
        id,
        ask.account(),
        ask.payments(),
        System.currentTimeMillis(),
        uuid,
        text,
        rate.overlap(),
        rate.calls());
  }

  private static Rate rate(Ask ask) throws InterruptedException {
    int calls = CALLS.incrementAndGet();
    int overlap = AT_ONCE.incrementAndGet();
    try {
      if (ask.amount() == REFUSED) {
        throw new IllegalStateException("refused");
      }
      Thread.sleep(ask.amount() == HANGS && ask.account().equals("slow") ? 600_000 : 1 + calls % 5);
      return new Rate(System.nanoTime(), overlap, calls);
    } finally {
      AT_ONCE.decrementAndGet();
    }
  }

  /** Asks what production never did, for one payment. */
  public static final class Curious extends Rated {
    @Override
    protected Ask ask(Payment payment, int before) {
      return payment.id() == 2 ? new Ask("other", 0, 0) : super.ask(payment, before);
    }
  }
}
