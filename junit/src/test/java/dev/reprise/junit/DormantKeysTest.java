package dev.reprise.junit;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An upgrade that gives state a shorter life erases the keys that get no more records too. */
class DormantKeysTest {
  record Event(String key, long ts) {}

  private static Supplier<PipelineDefinition> remembering(boolean withAField, long lifetime) {
    return () ->
        pipeline -> {
          KeyedFlow<String, Event> keyed =
              pipeline.read("in", Event.class).eventTime(Event::ts, ZERO).keyBy(Event::key);
          keyed = withAField ? keyed.keeping(StateField.list("list", Long.class)) : keyed;
          keyed = lifetime > 0 ? keyed.expireAfter(ofMillis(lifetime)) : keyed;
          keyed
              .process(
                  "op",
                  Long.class,
                  Long.class,
                  (event, state, out) -> {
                    out.emit(state.orElse(-1L));
                    state.set(event.ts());
                  })
              .writeTo("out");
        };
  }

  @ParameterizedTest
  @CsvSource({"false,0", "true,0", "false,999999"})
  void aKeyIsErasedWithoutAnotherRecord(boolean withAField, long firstLifetime) {
    try (var test = TestPipeline.of(remembering(withAField, firstLifetime))) {
      test.send("in", new Event("dormant", 10)).upgrade(remembering(withAField, 100));
      test.send("in", new Event("live", 150), new Event("other", 200));

      // With no lifetime again, whatever was only hidden would come back.
      test.upgrade(remembering(withAField, 0));
      test.send("in", new Event("dormant", 201), new Event("live", 202));

      assertThat(test.output("out", Long.class))
          .containsExactlyInAnyOrder(-1L, -1L, -1L, -1L, 150L);
    }
  }

  private static final StateField<ListState<Long>> LIST = StateField.list("list", Long.class);

  /** A record before the time 1000 is kept in the value and the list. A later one shows both. */
  private static Supplier<PipelineDefinition> keeping(long lifetime) {
    return () ->
        pipeline -> {
          KeyedFlow<String, Event> keyed =
              pipeline
                  .read("in", Event.class)
                  .eventTime(Event::ts, ZERO)
                  .keyBy(Event::key)
                  .keeping(LIST);
          (lifetime > 0 ? keyed.expireAfter(ofMillis(lifetime)) : keyed)
              .process(
                  "op",
                  Long.class,
                  String.class,
                  (event, state, out) -> {
                    if (event.ts() < 1000) {
                      state.get(LIST).add(state.set(event.ts()));
                    } else if (event.key().equals("a")) {
                      out.emit(state.get() + " " + state.get(LIST).size());
                    }
                  })
              .writeTo("out");
        };
  }

  private static List<Event> early() {
    return LongStream.range(0, 900).mapToObj(time -> new Event("a", time)).toList();
  }

  @Test
  void allThatBeginsToExpireCountsAsWrittenAtTheUpgrade() {
    try (var test = TestPipeline.of(keeping(0))) {
      test.send("in", 0, early()).send("in", new Event("b", 5001)).upgrade(keeping(100));
      test.send("in", new Event("a", 5100), new Event("a", 5101)).run();
      assertThat(test.output("out", String.class)).containsExactly("899 900", "null 0");
    }
  }

  /** The key is next swept at 1700. */
  @ParameterizedTest
  @ValueSource(longs = {0, 9000})
  void whatHasExpiredStaysGoneUnderALongerLifetime(long lifetime) {
    try (var test = TestPipeline.of(keeping(1600))) {
      test.send("in", 0, early()).send("in", new Event("b", 1601)).run();
      test.send("in", new Event("b", 1650)).upgrade(keeping(lifetime));
      test.send("in", new Event("a", 1651)).run();
      assertThat(test.output("out", String.class)).containsExactly("899 850");
    }
  }

  @Test
  void stateCannotBeginToExpireBeforeThereIsAWatermark() {
    try (var test = TestPipeline.of(keeping(0)).partitions("in", 2)) {
      test.send("in", 0, early());
      assertThatThrownBy(() -> test.upgrade(keeping(100))).hasMessageContaining("no watermark");
    }
  }

  @Test
  void anUntimedInputBesideATimedOneIsRefused() {
    PipelineDefinition mixed =
        pipeline ->
            pipeline
                .read("timed", Event.class)
                .eventTime(Event::ts, ZERO)
                .union(pipeline.read("untimed", Event.class).untimed().operator("before"))
                .keyBy(Event::key)
                .expireAfter(ofMillis(100))
                .process("op", Long.class, Long.class, (_, _, _) -> {});
    assertThatThrownBy(() -> TestPipeline.of(() -> mixed).run())
        .hasMessageContaining("the records of untimed write in op would expire at once");
  }
}
