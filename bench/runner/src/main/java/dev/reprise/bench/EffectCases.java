package dev.reprise.bench;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Lookup;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.bench.OperatorCases.Case;
import dev.reprise.bench.OperatorCases.Event;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;

/** Those of {@link OperatorCases} that add one recorded effect to {@link Case#PROCESS}. */
final class EffectCases {
  private EffectCases() {}

  static Flow<Long> results(Case chosen, Pipeline pipeline, KeyedFlow<Long, Event> all) {
    return switch (chosen) {
      case CLOCK -> keeping(all, _ -> System.currentTimeMillis());
      case RANDOM -> keeping(all, _ -> ThreadLocalRandom.current().nextInt(1000));
      case RANDOM_UUID -> keeping(all, _ -> UUID.randomUUID().hashCode());
      case EXP -> keeping(all, event -> (long) Math.exp(event.id() % 1000 / 100.0));
      case CLOCK_TIMER -> timed(all);
      case LOOKUP -> looking(all, echo(pipeline).calling(id -> id), Event::id);
      case CACHED_LOOKUP ->
          looking(
              all,
              echo(pipeline).cache(1000, Duration.ofHours(1)).calling(id -> id),
              event -> event.id() % 1000);
      default -> throw new IllegalArgumentException(chosen + " has no effect");
    };
  }

  private static Lookup.Builder<Long, Long> echo(Pipeline pipeline) {
    return pipeline.lookup("echo", Long.class, Long.class);
  }

  private static Flow<Long> keeping(KeyedFlow<Long, Event> all, ToLongFunction<Event> effect) {
    return all.process(
        "op",
        Long.class,
        Long.class,
        (event, state, out) -> {
          state.set(Math.max(state.orElse(0L), effect.applyAsLong(event)));
          out.emit(event.id());
        });
  }

  /** A wrong answer would change the output. */
  private static Flow<Long> looking(
      KeyedFlow<Long, Event> all, Lookup<Long, Long> echo, ToLongFunction<Event> question) {
    return all.process(
        "op",
        Long.class,
        Long.class,
        (event, state, out) -> {
          long before = state.orElse(0L);
          long asked = question.applyAsLong(event);
          out.emit(event.id() - asked + Objects.requireNonNull(echo.get(asked)));
          state.set(before + 1);
        });
  }

  /** Each event moves its key's timeout. */
  private static Flow<Long> timed(KeyedFlow<Long, Event> all) {
    var timers = StateField.clockTimers("timers", Integer.class);
    return all.keeping(timers)
        .process(
            "op",
            Long.class,
            Long.class,
            (event, state, out) -> {
              state.set(state.orElse(0L) + 1);
              state.get(timers).set(0, System.currentTimeMillis() + 1000);
              out.emit(event.id());
            },
            (_, state, _) -> state.remove());
  }
}
