package dev.reprise.replay.sample;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Timers that a key keeps in sets, long lists and equal records, each of which can mislead a trace.
 */
public class Reminders extends Bank {
  /** A payment of this amount adds so many elements to its account's list. */
  public static final int BULK = 300_000;

  private static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);
  private static final StateField<TimerState<Long>> ALARMS =
      StateField.clockTimers("alarms", Long.class);
  private static final StateField<ListState<Long>> SEEN = StateField.list("seen", Long.class);

  @Override
  public void define(Pipeline pipeline) {
    var payments = pipeline.read("in", Payment.class).eventTime(Payment::ts, Duration.ZERO);
    payments.filter(_ -> false).writeTo("large");
    payments.filter(_ -> false).writeTo("turnover");
    var counted =
        payments
            .keyBy(Payment::account)
            .keeping(DUE, ALARMS, SEEN)
            .process("ledger", Long.class, Running.class, Reminders::note, Reminders::remind);
    counted.writeTo("posted");
    counted
        .keyBy(Running::branch)
        .process(
            "branches",
            Long.class,
            Long.class,
            (_, state, out) -> out.emit(state.set(state.orElse(0L) + 1)))
        .writeTo("running");
  }

  /** A payment's branch says what to do. */
  private static void note(Payment it, KeyState<Long> state, Emitter<Running> out) {
    state.set(state.orElse(0L) + 1);
    switch (it.branch()) {
      case "due" -> state.get(DUE).set(it.id(), it.amount());
      case "alarm" -> state.get(ALARMS).set(it.id(), System.currentTimeMillis() + it.amount());
      case "list" -> LongStream.range(0, it.amount()).forEach(state.get(SEEN)::add);
      case "size" -> out.emit(new Running(it.id(), "size", state.get(SEEN).size()));
      case "same" -> out.emit(new Running(0, "same", 0));
      default -> {}
    }
  }

  private static void remind(String account, KeyState<Long> state, Emitter<Running> out) {
    Long due = state.get(DUE).firing();
    out.emit(
        new Running(
            due == null ? Objects.requireNonNull(state.get(ALARMS).firing()) : due, account, 0));
  }
}
