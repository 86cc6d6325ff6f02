package dev.reprise.junit.operators;

import static dev.reprise.junit.operators.Script.sorted;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.TimerState;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.operators.Script.Event;
import dev.reprise.junit.operators.Script.Sent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class TimersTest {
  private static final StateField<TimerState<Long>> DUE = StateField.timers("due", Long.class);

  /** One call of a key's functions. {@code id} is a record's, a timer's, or at the end a count. */
  record Call(String key, String kind, long id, long time, long timers) {}

  /** A record cancels a timer, or sets it for a time that may be long past. */
  private static Long timeFor(long id, long time) {
    return id % 5 == 0 ? null : time + id * 31 % 400;
  }

  @ParameterizedTest
  @MethodSource("dev.reprise.junit.operators.Script#seeds")
  void recordsAndTimersComeInTimeOrderAndEachKeyIsVisitedAtTheEnd(long seed) {
    var script = new Script(seed);
    long ids = script.any(3, 1000);
    PipelineDefinition code =
        pipeline ->
            Script.read(pipeline, "a")
                .union(Script.read(pipeline, "b"))
                .keyBy(Event::key)
                .keeping(DUE)
                .inTimeOrder("late")
                .process(
                    "calls",
                    Long.class,
                    Call.class,
                    (event, state, out) -> {
                      state.set(state.orElse(0L) + 1);
                      Long time = timeFor(event.id(), event.time());
                      TimerState<Long> due = state.get(DUE);
                      boolean wasSet = due.timeOf(event.id() % ids) != null;
                      if (time == null) {
                        assertThat(due.cancel(event.id() % ids)).isEqualTo(wasSet);
                      } else {
                        due.set(event.id() % ids, time);
                      }
                      assertThat(due.timeOf(event.id() % ids)).isEqualTo(time);
                      assertThat(due.firing()).isNull();
                      out.emit(
                          new Call(event.key(), "record", event.id(), state.time(), due.size()));
                    },
                    (key, state, out) ->
                        out.emit(
                            new Call(
                                key,
                                "timer",
                                state.get(DUE).firing(),
                                state.time(),
                                state.get(DUE).size())),
                    (key, state, out) -> out.emit(new Call(key, "end", state.get(), 0, 0)))
                .writeTo("calls");
    try (var test = script.play(code)) {
      var late =
          script.sent.stream()
              .collect(
                  Collectors.partitioningBy(
                      it -> it.time() <= it.watermark(),
                      Collectors.mapping(Sent::event, Collectors.toList())));
      List<Call> calls = test.output("calls", Call.class);
      assertThat(sorted(test.output("late", Event.class))).isEqualTo(sorted(late.get(true)));
      assertThat(
              calls.stream()
                  .filter(it -> it.kind.equals("record"))
                  .map(it -> new Event(it.id, it.key, it.time)))
          .containsExactlyInAnyOrderElementsOf(late.get(false));
      calls.stream()
          .collect(Collectors.groupingBy(Call::key))
          .forEach((key, own) -> assertThat(own).isEqualTo(model(key, own, ids)));
    }
  }

  /** Takes from the calls only the order of records with equal times, which is that of arrival. */
  private static List<Call> model(String key, List<Call> calls, long ids) {
    List<Call> records =
        calls.stream()
            .filter(it -> it.kind.equals("record"))
            .sorted(Comparator.comparingLong(Call::time))
            .toList();
    List<Call> expected = new ArrayList<>();
    Map<Long, Long> timers = new HashMap<>();
    for (Call record : records) {
      fire(key, timers, record.time - 1, expected);
      timers.compute(record.id % ids, (_, _) -> timeFor(record.id, record.time));
      expected.add(new Call(key, "record", record.id, record.time, timers.size()));
    }
    fire(key, timers, Long.MAX_VALUE, expected);
    expected.add(new Call(key, "end", records.size(), 0, 0));
    return expected;
  }

  /** An id's bytes are its double, seven bits at a time from the lowest. */
  private static void fire(String key, Map<Long, Long> timers, long upTo, List<Call> calls) {
    Comparator<Long> order =
        Comparator.<Long, Long>comparing(timers::get)
            .thenComparingLong(id -> id < 64 ? id * 2 : id * 2 % 128 + 128)
            .thenComparing(id -> id);
    for (long id : timers.keySet().stream().sorted(order).toList()) {
      if (timers.get(id) <= upTo) {
        calls.add(new Call(key, "timer", id, timers.remove(id), timers.size()));
      }
    }
  }

  @Test
  void timersOutliveExpiryAndOneSetForThePastFiresFirst() {
    PipelineDefinition code =
        pipeline ->
            Script.read(pipeline, "a")
                .keyBy(Event::key)
                .keeping(DUE)
                .expireAfter(Duration.ofMillis(10))
                .process(
                    "calls",
                    Long.class,
                    String.class,
                    (event, state, _) -> {
                      state.set(event.id());
                      state.wakeAt(50);
                      List.of(5L, 100L, 101L)
                          .forEach(id -> state.get(DUE).set(id, Math.min(id, 100)));
                    },
                    (_, state, out) -> {
                      Long id = state.get(DUE).firing();
                      out.emit(id + " at " + state.time() + " saw " + state.get());
                      if (state.time() == 100 && state.get(DUE).size() > 0) {
                        state.get(DUE).set(7L, 70);
                      }
                    })
                .writeTo("calls");
    try (var test = TestPipeline.of(() -> code)) {
      assertThat(test.send("a", new Event(1, "k", 0)).finish().output("calls", String.class))
          .hasSize(5)
          .startsWith("5 at 5 saw 1", "null at 50 saw null")
          .satisfies(calls -> assertThat(calls.get(3)).isEqualTo("7 at 70 saw null"));
    }
  }

  @Test
  void whatOneOperatorEmitsAtTheEndReachesTheNextBeforeItsOwnEnd() {
    PipelineDefinition code =
        pipeline -> {
          var counts = countAtEnd("by-key", Script.read(pipeline, "a").keyBy(Event::key));
          countAtEnd("keys", counts.keyBy(_ -> "all")).writeTo("out");
        };
    try (var test = TestPipeline.of(() -> code)) {
      for (int i = 0; i < 100; i++) {
        test.send("a", new Event(i, "k" + i % 17, i));
      }
      assertThat(test.advanceWatermark("a", 1_000_000).lines("out")).isEmpty();
      assertThat(test.finish().lines("out")).containsExactly("17");
    }
  }

  private static Flow<Long> countAtEnd(String name, KeyedFlow<String, ?> records) {
    return records.process(
        name,
        Long.class,
        Long.class,
        (_, state, _) -> state.set(state.orElse(0L) + 1),
        KeyedFlow.OnTimer.none(),
        (_, state, out) -> out.emit(state.get()));
  }
}
