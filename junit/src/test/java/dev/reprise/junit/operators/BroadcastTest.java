package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.operators.Script.Event;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BroadcastTest {
  private static final String SEEDS = "dev.reprise.junit.operators.Script#seeds";

  record Rule(String name, long limit) {}

  /** Writes, for each event, the rule of its key and all rules; and again from a timer. */
  private static void judge(
      Pipeline pipeline, Flow<Rule> changes, UnaryOperator<KeyedFlow<String, Event>> setUp) {
    Broadcast<String, Long> rules =
        changes
            .keyBy(Rule::name)
            .broadcast("limits", Long.class, (rule, _) -> rule.limit < 0 ? null : rule.limit);
    setUp
        .apply(Script.read(pipeline, "a").keyBy(Event::key).reading(rules))
        .process(
            "judge",
            Long.class,
            String.class,
            (event, state, out) -> {
              out.emit(event.key() + "=" + rules.get(event.key()) + rules.values());
              state.wakeAt(event.time() + 100);
            },
            (key, _, out) -> out.emit(key + " woke to " + rules.get(key)))
        .writeTo("out");
  }

  private static PipelineDefinition untimed(UnaryOperator<KeyedFlow<String, Event>> setUp) {
    return pipeline -> judge(pipeline, pipeline.read("rules", Rule.class).untimed(), setUp);
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void everyTaskSeesEachChangeAndAnUntimedTableHoldsNoTimerBack(long seed) {
    try (var test = TestPipeline.of(() -> untimed(keyed -> keyed)).seed(seed)) {
      test.send("rules", new Rule("z", 1), new Rule("x", 2), new Rule("y", 3), new Rule("x", 4))
          .run();
      test.send("a", new Event(0, "x", 0), new Event(0, "y", 0), new Event(0, "w", 0)).run();
      test.send("rules", new Rule("y", -1), new Rule("w", 5)).advanceWatermark("a", 100);

      assertThat(test.output("out", String.class))
          .containsExactlyInAnyOrder(
              "x=4[4, 3, 1]",
              "y=3[4, 3, 1]",
              "w=null[4, 3, 1]",
              "x woke to 4",
              "y woke to null",
              "w woke to 5");
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void inTimeOrderWaitsForAnUntimedTableToEnd(long seed) {
    try (var test = TestPipeline.of(() -> untimed(keyed -> keyed.inTimeOrder("late"))).seed(seed)) {
      test.send("a", new Event(0, "x", 0)).advanceWatermark("a", 500);
      assertThat(test.lines("out")).isEmpty();

      test.send("rules", new Rule("x", 1), new Rule("x", 2)).finish();
      assertThat(test.output("out", String.class)).containsExactly("x=2[2]", "x woke to 2");
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void recordsFindABoundedTableLoaded(long seed) {
    try (var test = TestPipeline.of(() -> untimed(keyed -> keyed)).seed(seed)) {
      test.send("a", new Event(0, "x", 0));
      test.send("rules", new Rule("x", 1), new Rule("y", 3), new Rule("x", 2)).finish();

      assertThat(test.output("out", String.class)).containsExactly("x=2[2, 3]", "x woke to 2");
    }
  }

  @Test
  void aTimedTableHoldsTimersBack() {
    PipelineDefinition code =
        pipeline ->
            judge(
                pipeline,
                Script.read(pipeline, "b").map(Rule.class, it -> new Rule(it.key(), it.id())),
                keyed -> keyed);
    try (var test = TestPipeline.of(() -> code)) {
      test.send("a", new Event(0, "x", 0)).advanceWatermark("a", 500);
      test.send("b", new Event(7, "x", 90)).advanceWatermark("b", 100);

      assertThat(test.output("out", String.class)).isEqualTo(List.of("x=null[]", "x woke to 7"));
    }
  }

  @Test
  void anOperatorThatDidNotAskForATableIsToldSo() {
    PipelineDefinition code =
        pipeline -> {
          var events = Script.read(pipeline, "a");
          Broadcast<String, Event> latest = events.keyBy(Event::key).broadcast("latest");
          events.filter(event -> latest.get(event.key()) == null).writeTo("out");
        };
    try (var test = TestPipeline.of(() -> code)) {
      assertThatThrownBy(() -> test.send("a", new Event(0, "x", 0)).run())
          .hasMessageContaining("no copy of latest: pass it to reading");
    }
  }

  @Test
  void aTableThatOutgrowsItsLimitIsRefused() {
    PipelineDefinition code =
        pipeline -> {
          var events = Script.read(pipeline, "a").keyBy(Event::key);
          var large = events.broadcast("large", byte[].class, (_, _) -> new byte[14 << 20]);
          events.reading(large).operator("reader");
        };
    try (var test = TestPipeline.of(() -> code).parallelism(1)) {
      List.of("a", "b", "c", "d", "a").forEach(key -> test.send("a", new Event(0, key, 0)).run());
      assertThatThrownBy(() -> test.send("a", new Event(0, "e", 0)).run())
          .hasMessageContaining("large has outgrown 64 MB");
    }
  }
}
