package dev.reprise.junit.operators;

import static dev.reprise.api.Aggregate.sum;
import static dev.reprise.api.Windows.tumbling;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofDays;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Flow;
import dev.reprise.api.Input;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.api.WindowedFlow;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.operators.Script.Event;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The edges of event time: ties, times that can't be right, revised results and endless timers. */
class TimeRulesTest {
  private static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);
  private static final long NOW = System.currentTimeMillis();
  private static final long DAY = ofDays(1).toMillis();

  private static Flow<Event> read(Pipeline pipeline, long lag) {
    return pipeline.read("in", Event.class).eventTime(Event::time, ofMillis(lag));
  }

  private static Flow<Event> sums(String name, WindowedFlow<String, Event> windows) {
    return windows.aggregate(
        name,
        Event.class,
        sum(Event::id),
        (key, window, ids) -> new Event(ids, key, window.start()));
  }

  private static List<Event> oneByOne(PipelineDefinition code, long... times) {
    try (var test = TestPipeline.of(() -> code)) {
      for (long time : times) {
        test.send("in", new Event(1, "a", time)).run();
      }
      return test.finish().output("out", Event.class);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 30})
  void aRecordIsLateOnlyIfItIsMoreThanTheLagBehind(long lag) {
    PipelineDefinition code =
        p ->
            sums("each", read(p, lag).keyBy(Event::key).window(tumbling(ofMillis(1))))
                .writeTo("out");

    assertThat(oneByOne(code, 100, 100 + lag, 100, 99).getFirst())
        .isEqualTo(new Event(lag == 0 ? 3 : 2, "a", 100));
  }

  private static List<Event> copied(UnaryOperator<Input<Event>> setting, long... times) {
    return oneByOne(
        p -> setting.apply(p.read("in", Event.class)).eventTime(Event::time, ZERO).writeTo("out"),
        times);
  }

  @Test
  void aTimeThatLeapsIntoTheFutureStopsThePipelineAtItsRecord() {
    long[][] inputs = {
      {NOW, NOW * 1000}, {NOW * 1000}, {NOW, NOW + 3 * DAY}, {0, NOW + 3 * DAY}, {NOW + 9000 * DAY}
    };
    for (long[] times : inputs) {
      assertThatThrownBy(() -> copied(it -> it, times))
          .hasMessageContainingAll("is in the future", "line " + times.length);
      assertThat(copied(Input::allowFutureTimes, times)).hasSize(times.length);
    }
  }

  @Test
  void gapsInThePastAndDataThatIsAllInTheFutureAreAccepted() {
    assertThat(copied(it -> it, 0, NOW - 900 * DAY, NOW, NOW + DAY / 2)).hasSize(4);
    assertThat(copied(it -> it, NOW + 400 * DAY, NOW + 800 * DAY)).hasSize(2);
  }

  private static PipelineDefinition afterLateness(Consumer<Flow<Event>> next) {
    return p ->
        next.accept(
            sums(
                "first",
                read(p, 0)
                    .keyBy(Event::key)
                    .window(tumbling(ofMillis(10)))
                    .allowLateness(ofMillis(50))));
  }

  @Test
  void resultsThatAreGivenAgainCanNotBeCountedAgain() {
    List<Consumer<Flow<Event>>> counters =
        List.of(
            it -> sums("second", it.keyBy(Event::key).window(tumbling(ofDays(1)))),
            it ->
                sums(
                    "second",
                    it.filter(_ -> true).operator("on").keyBy(Event::key).sessions(ofDays(1))),
            it ->
                it.keyBy(Event::key)
                    .join(it.keyBy(Event::key), ZERO, ZERO)
                    .inner("second", Event.class, (left, _) -> left));
    for (Consumer<Flow<Event>> counter : counters) {
      assertThatThrownBy(() -> oneByOne(afterLateness(counter), 1))
          .hasMessageContainingAll("first allows lateness", "second would count");
    }
  }

  @Test
  void differencesOfResultsAddUp() {
    Consumer<Flow<Event>> differences =
        results -> {
          Flow<Event> changes =
              results
                  .keyBy(it -> it.key() + it.time())
                  .process(
                      "change",
                      Long.class,
                      Event.class,
                      (it, state, out) -> {
                        out.emit(new Event(it.id() - state.orElse(0L), it.key(), it.time()));
                        state.set(it.id());
                      });
          sums("second", changes.keyBy(Event::key).window(tumbling(ofDays(1)))).writeTo("out");
        };

    assertThat(oneByOne(afterLateness(differences), 1, 11, 2, 200))
        .containsExactly(new Event(4, "a", 0));
  }

  /** Sets a timer {@code period} after each record and each timer, up to {@code last}. */
  private static PipelineDefinition beating(boolean inASet, long period, long last) {
    return p -> {
      KeyedFlow<String, Event> keyed = read(p, 0).keyBy(Event::key);
      Consumer<KeyState<Long>> again =
          state -> {
            if (inASet) {
              state.get(DUE).set(state.time() % 2, state.time() + period);
            } else {
              state.wakeAt(state.time() + period);
            }
          };
      (inASet ? keyed.keeping(DUE) : keyed)
          .process(
              "beat",
              Long.class,
              Event.class,
              (_, state, _) -> again.accept(state),
              (key, state, out) -> {
                if (state.time() <= last) {
                  out.emit(new Event(0, key, state.time()));
                }
                if (state.time() != last) {
                  again.accept(state);
                }
              })
          .writeTo("out");
    };
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChainOfTimersRunsOutAtTheEndOfInputUnlessItHasNoEnd(boolean inASet) {
    assertThat(oneByOne(beating(inASet, 7, 21), 0))
        .extracting(Event::time)
        .containsExactly(7L, 14L, 21L);
    assertThatThrownBy(() -> oneByOne(beating(inASet, 7, -1), 0))
        .hasMessageContaining("the input has ended, and this timer keeps setting another");
    assertThatThrownBy(() -> oneByOne(beating(inASet, 0, -1), 0, 5))
        .hasMessageContaining("this timer keeps setting another that is no later");
  }
}
