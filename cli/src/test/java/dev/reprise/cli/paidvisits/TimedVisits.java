package dev.reprise.cli.paidvisits;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.cli.paidvisits.PaidVisits.Payment;
import dev.reprise.cli.paidvisits.PaidVisits.Visit;
import java.time.Duration;

/** A timer reports each visit, or each order. The parameter "fix" has it wait twice as long. */
public final class TimedVisits implements PipelineDefinition {
  private static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);

  @Override
  public void define(Pipeline pipeline) {
    long wait = pipeline.parameter("fix", "").equals("longer") ? 20_000 : 10_000;
    var users =
        pipeline
            .read("in", Payment.class)
            .eventTime(Payment::ts, Duration.ZERO)
            .keyBy(Payment::user);
    if (pipeline.parameter("kind").equals("orders")) {
      users
          .keeping(DUE)
          .process(
              "visit",
              Long.class,
              Visit.class,
              (paid, state, _) -> state.get(DUE).set(paid.cents(), paid.ts() + wait),
              (user, state, out) ->
                  out.emit(new Visit(user, requireNonNull(state.get(DUE).firing()))))
          .writeTo("out");
    } else {
      users
          .process(
              "visit",
              Long.class,
              Visit.class,
              (paid, state, _) -> {
                state.set(state.orElse(0L) + paid.cents());
                state.wakeAt(paid.ts() + wait);
              },
              (user, state, out) -> out.emit(new Visit(user, requireNonNull(state.remove()))))
          .writeTo("out");
    }
  }
}
