package dev.reprise.junit;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
}
