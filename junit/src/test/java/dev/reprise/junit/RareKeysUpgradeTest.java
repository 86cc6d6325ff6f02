package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.fixtures.KnownBug;
import org.junit.jupiter.api.Test;

/** A test's upgrade follows keys through the code, as a cluster's does. */
class RareKeysUpgradeTest {
  record Visit(String user) {}

  static class Counts implements PipelineDefinition {
    String key(Visit visit) {
      return visit.user();
    }

    long step() {
      return 1;
    }

    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("visits", Visit.class)
          .untimed()
          .keyBy(this::key)
          .process(
              "count",
              Long.class,
              Long.class,
              (_, n, out) -> out.emit(n.set(n.orElse(0L) + step())))
          .writeTo("counts");
    }
  }

  static final class ByTens extends Counts {
    @Override
    long step() {
      return 10;
    }
  }

  static final class Shortened extends Counts {
    @Override
    String key(Visit visit) {
      return visit.user().length() > 99 ? visit.user().substring(0, 99) : visit.user();
    }
  }

  @Test
  void aKeyThatNoSentRecordShowsIsRefused() {
    try (var test = TestPipeline.of(Counts::new).send("visits", new Visit("ann"))) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> test.upgrade(Shortened::new))
          .withMessageContaining("count (the code that its keys come from is different)");
      test.upgrade(ByTens::new).send("visits", new Visit("ann"));
      test.keepState("count").upgrade(Shortened::new).send("visits", new Visit("ann"));
      assertThat(test.output("counts", Long.class)).containsExactly(1L, 11L, 12L);
    }
  }

  @Test
  @SuppressWarnings("UnnecessaryMethodReference") // It makes a lambda of each definition.
  void aDefinitionThatCannotBeCopiedIsOnlyTriedOnRecords() {
    try (var test = TestPipeline.of(() -> new Counts()::define).send("visits", new Visit("ann"))) {
      test.run();
      KnownBug.breaks(() ->
          assertThatIllegalArgumentException()
              .isThrownBy(() -> test.upgrade(() -> new Shortened()::define)));
    }
  }
}
