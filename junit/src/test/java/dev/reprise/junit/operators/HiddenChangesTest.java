package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.generated.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Changes to parts of a record that its declaration does not show to be open to change. */
class HiddenChangesTest {
  record Signed(Digest digest) {}

  record Basket(List<Long> items) {
    Basket {
      items = new ArrayList<>(items);
    }
  }

  @Test
  void aChangeToAnAvroFixedStaysInItsBranch() {
    PipelineDefinition masking =
        pipeline -> {
          Flow<Signed> all = pipeline.read("in", Signed.class).untimed();
          all.map(Integer.class, it -> (int) --it.digest.bytes()[0]).writeTo("masked");
          all.map(Integer.class, it -> (int) it.digest.bytes()[0]).writeTo("whole");
        };
    try (var test = TestPipeline.of(() -> masking)) {
      test.send("in", new Signed(new Digest(new byte[] {7, 7})));
      assertThat(test.lines("masked")).containsExactly("6");
      assertThat(test.lines("whole")).containsExactly("7");
    }
  }

  @Test
  void aChangeToTheListThatARecordMadeForItselfIsStored() {
    PipelineDefinition filling =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .untimed()
                .keyBy(_ -> "key")
                .process(
                    "basket",
                    Basket.class,
                    Integer.class,
                    (item, state, out) -> {
                      Basket kept = state.get();
                      Basket basket = kept == null ? state.set(new Basket(List.of())) : kept;
                      basket.items.add(item);
                      out.emit(basket.items.size());
                    })
                .writeTo("out");
    try (var test = TestPipeline.of(() -> filling)) {
      assertThat(test.send("in", 1L).run().send("in", 2L).run().send("in", 3L).lines("out"))
          .containsExactly("1", "2", "3");
    }
  }

  static final class Visit {
    long second;
    long gap = 1;
  }

  @Test
  void aSessionsLateRecordIsNotTheOneThatItsGapsFunctionChanged() {
    PipelineDefinition sessions =
        pipeline ->
            pipeline
                .read("in", Visit.class)
                .eventTime(it -> 1000 * it.second, Duration.ZERO)
                .keyBy(_ -> "key")
                .sessions(it -> Duration.ofSeconds(it.gap++))
                .lateTo(late -> late.map(Long.class, it -> it.gap).writeTo("late"))
                .aggregate("visits", Long.class, Aggregate.count(), (_, _, count) -> count)
                .writeTo("out");
    try (var test = TestPipeline.of(() -> sessions)) {
      test.sendLines("in", "{\"second\":100}\n").run().sendLines("in", "{\"second\":1}\n");
      assertThat(test.lines("late")).containsExactly("1");
    }
  }
}
