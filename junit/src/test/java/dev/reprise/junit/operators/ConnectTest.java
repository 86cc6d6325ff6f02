package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.operators.Script.Event;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("slow")
class ConnectTest {
  // Each has an entry type of its own, and the two must not be confused within one schema.
  record Credit(Map<Long, Long> amounts) {}

  record Debit(Map<Integer, String> amounts) {}

  record Balance(String key, long events, long amount) {}

  @ParameterizedTest
  @MethodSource("dev.reprise.junit.operators.Script#seeds")
  void threeInputsShareAKeysState(long seed) {
    PipelineDefinition code =
        pipeline -> {
          var a = Script.read(pipeline, "a").keyBy(Event::key);
          var b = Script.read(pipeline, "b").keyBy(Event::key);
          a.mapValues(Credit.class, it -> new Credit(Map.of(1L, it.id())))
              .connect(b.mapValues(Debit.class, it -> new Debit(Map.of(1, "" + it.id()))))
              .connect(a)
              .process(
                  "balance",
                  Balance.class,
                  Balance.class,
                  (record, state, _) -> {
                    long change =
                        switch (record) {
                          case Either.Left(Either.Left(Credit credit)) -> credit.amounts.get(1L);
                          case Either.Left(Either.Right(Debit debit)) ->
                              -Long.parseLong(debit.amounts.get(1));
                          case Either.Right(Event again) -> again.id();
                        };
                    Balance old = state.orElse(new Balance("", 0, 0));
                    state.set(new Balance("", old.events + 1, old.amount + change));
                    state.wakeAt(Long.MAX_VALUE);
                  },
                  (key, state, out) ->
                      out.emit(new Balance(key, state.get().events, state.get().amount)))
              .writeTo("out");
        };
    var script = new Script(seed);
    try (var test = script.play(code)) {
      assertThat(test.output("out", Balance.class))
          .hasSize((int) script.sent.stream().map(it -> it.event().key()).distinct().count())
          .allSatisfy(balance -> {
            var own =
                script.sent.stream().filter(it -> it.event().key().equals(balance.key)).toList();
            assertThat(balance.events)
                .isEqualTo(own.stream().mapToLong(it -> it.onA() ? 2 : 1).sum());
            assertThat(balance.amount)
                .isEqualTo(
                    own.stream().mapToLong(it -> it.event().id() * (it.onA() ? 2 : -1)).sum());
          });
    }
  }

  @Test
  void aStepThatIsAnOperatorOfItsOwnKeepsItsPartitionsOrder() {
    PipelineDefinition code =
        pipeline ->
            Script.read(pipeline, "a")
                .operator("first")
                .map(Long.class, Event::id)
                .operator("second")
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code).parallelism(5)) {
      test.send("a", 0, LongStream.range(0, 500).mapToObj(i -> new Event(i, "k" + i, i)).toList());

      assertThat(test.output("out", Long.class)).isSorted().hasSize(500);
    }
  }

  @Test
  void whatAStepWouldIgnoreIsRefused() {
    PipelineDefinition code =
        pipeline -> {
          var keyed = Script.read(pipeline, "a").keyBy(Event::key);
          keyed.connect(keyed.expireAfter(Duration.ofSeconds(1)));
        };
    try (var test = TestPipeline.of(() -> code)) {
      assertThatThrownBy(test::run).hasMessageContaining("just before process, not before connect");
    }
  }

  private static PipelineDefinition coGrouped(Consumer<Flow<Either<Event, Event>>> late) {
    return pipeline ->
        Script.read(pipeline, "a")
            .keyBy(Event::key)
            .connect(Script.read(pipeline, "b").keyBy(Event::key))
            .window(Windows.tumbling(Duration.ofMillis(10)))
            .lateTo(late)
            .aggregate(
                "both",
                Long.class,
                Aggregate.sum(it -> it instanceof Either.Left ? 1 : 100),
                (_, _, sum) -> sum)
            .writeTo("out");
  }

  @Test
  void aWindowTakesBothInputsAndItsLateRecordsMustBeMappedToOneType() {
    try (var test =
        TestPipeline.of(
            () -> coGrouped(late -> late.map(String.class, Object::toString).writeTo("late")))) {
      test.send("a", new Event(1, "k", 1), new Event(2, "k", 2)).send("b", new Event(3, "k", 3));
      test.advanceWatermark("a", 9).advanceWatermark("b", 9).send("b", new Event(4, "k", 4));

      assertThat(test.lines("out")).containsExactly("102");
      assertThat(test.output("late", String.class))
          .singleElement()
          .asString()
          .contains("Right", "id=4");
    }
    try (var test = TestPipeline.of(() -> coGrouped(late -> late.writeTo("late")))) {
      assertThatThrownBy(test::run).hasMessageContaining("map them to one type first");
    }
  }
}
