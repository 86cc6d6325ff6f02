package dev.reprise.bench;

import static dev.reprise.api.Aggregate.sum;
import static dev.reprise.api.Windows.tumbling;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.WindowedFlow;
import java.time.Duration;
import java.util.Objects;

/** One operator behind a source. Its results are numbers, of which a sample is written. */
public final class OperatorCases implements PipelineDefinition {
  static final int SAMPLE = 61;
  static final int DISORDER_MILLIS = 1000;
  static final int SHORT_GAP_MILLIS = 3;

  /** {@code left} says which input of a join has it. */
  public record Event(long id, long key, long ts, boolean left) {}

  enum Case {
    PROCESS,
    OWN_OPERATOR,
    UNION,
    CONNECT,
    BROADCAST,
    AT_END,
    WINDOW,
    WINDOW_LATENESS,
    SESSIONS,
    SHORT_SESSIONS,
    INTERVAL_JOIN,
    OUTER_JOIN,
    WINDOW_JOIN,
    LIST,
    TIMERS,
    IN_TIME_ORDER,
    CLOCK,
    RANDOM,
    RANDOM_UUID,
    EXP,
    CLOCK_TIMER,
    LOOKUP,
    CACHED_LOOKUP
  }

  @Override
  public void define(Pipeline pipeline) {
    Case chosen = Case.valueOf(pipeline.parameter("case"));
    Duration span = ofMillis(Long.parseLong(pipeline.parameter("span")));
    // These two hold state for as long as the watermark lags.
    boolean lags = chosen == Case.IN_TIME_ORDER || chosen == Case.SHORT_SESSIONS;
    Duration lag = ofMillis(DISORDER_MILLIS).plus(lags ? span : ZERO);
    results(chosen, pipeline, pipeline.read("events", Event.class).eventTime(Event::ts, lag), span)
        .filter(number -> number % SAMPLE == 0)
        .writeTo("sample");
  }

  private static Flow<Long> results(
      Case chosen, Pipeline pipeline, Flow<Event> events, Duration span) {
    var all = keyed(events);
    var left = keyed(events.filter(Event::left));
    var right = keyed(events.filter(event -> !event.left));
    Duration half = span.dividedBy(2);
    return switch (chosen) {
      case PROCESS -> counted(all);
      case OWN_OPERATOR -> events.operator("op").map(Long.class, Event::id);
      case UNION -> counted(keyed(events.filter(Event::left).union(events.filter(it -> !it.left))));
      case CONNECT ->
          left.connect(right)
              .process(
                  "op",
                  Long.class,
                  Long.class,
                  (either, state, out) -> {
                    state.set(state.orElse(0L) + 1);
                    switch (either) {
                      case Either.Left(Event event) -> out.emit(event.id);
                      case Either.Right(Event event) -> out.emit(event.id);
                    }
                  });
      case BROADCAST -> {
        Broadcast<Long, Event> table =
            events
                .filter(it -> it.id % 100 == 0)
                .keyBy(Long.class, it -> it.id / 100 % (span.toMillis() / 100))
                .broadcast("table");
        yield all.reading(table)
            .process(
                "op",
                Long.class,
                Long.class,
                (event, state, out) -> {
                  state.set(Objects.requireNonNullElse(table.get(event.key / 25), event).id);
                  out.emit(event.id);
                });
      }
      case AT_END ->
          all.process(
              "op",
              Long.class,
              Long.class,
              (event, state, _) -> state.set(state.orElse(0L) + event.id),
              KeyedFlow.OnTimer.none(),
              (_, state, out) -> out.emit(state.orElse(0L)));
      case WINDOW -> summed(all.window(tumbling(span)));
      case WINDOW_LATENESS -> summed(all.window(tumbling(span)).allowLateness(half));
      case SESSIONS -> summed(all.sessions(half));
      case SHORT_SESSIONS -> summed(all.sessions(ofMillis(SHORT_GAP_MILLIS)));
      case INTERVAL_JOIN ->
          left.join(right, ZERO, span).inner("op", Long.class, (a, b) -> a.id + b.id);
      case OUTER_JOIN ->
          left.join(right, ZERO, span)
              .leftOuter("op", Long.class, (a, b) -> a.id + (b == null ? 0 : b.id));
      case WINDOW_JOIN ->
          left.join(right, tumbling(span)).inner("op", Long.class, (a, b) -> a.id + b.id);
      case LIST -> {
        var ids = StateField.list("ids", Long.class);
        yield all.keeping(ids)
            .expireAfter(span)
            .process(
                "op",
                Long.class,
                Long.class,
                (event, state, out) -> {
                  state.get(ids).add(event.id);
                  out.emit(event.id);
                });
      }
      case TIMERS -> {
        var due = StateField.timers("due", Long.class);
        yield all.keeping(due)
            .process(
                "op",
                Long.class,
                Long.class,
                (event, state, _) -> state.get(due).set(event.id, event.ts + span.toMillis()),
                (_, state, out) -> out.emit(Objects.requireNonNull(state.get(due).firing())));
      }
      case IN_TIME_ORDER -> counted(all.inTimeOrder(_ -> {}));
      case CLOCK, RANDOM, RANDOM_UUID, EXP, CLOCK_TIMER, LOOKUP, CACHED_LOOKUP ->
          EffectCases.results(chosen, pipeline, all);
    };
  }

  private static KeyedFlow<Long, Event> keyed(Flow<Event> events) {
    return events.keyBy(Long.class, Event::key);
  }

  private static Flow<Long> counted(KeyedFlow<Long, Event> events) {
    return events.process(
        "op",
        Long.class,
        Long.class,
        (event, state, out) -> {
          state.set(state.orElse(0L) + 1);
          out.emit(event.id);
        });
  }

  private static Flow<Long> summed(WindowedFlow<Long, Event> windows) {
    return windows.aggregate("op", Long.class, sum(Event::id), (_, _, ids) -> ids);
  }
}
