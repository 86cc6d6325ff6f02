package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.engine.graph.Dataflow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.ServiceConfigurationError;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Pipelines whose functions interrupt their thread or throw errors. */
class UnrulyCodeTest {
  private static final int LINES = 100_000;

  record Line(String key) {}

  @TempDir Path in;

  @BeforeEach
  void writeInput() throws IOException {
    Files.write(
        in.resolve("0"),
        IntStream.range(0, LINES).mapToObj("{\"key\":\"%d\"}"::formatted).toList());
  }

  private static PipelineDefinition keyed(KeyedFlow.OnRecord<Line, Long, Line> function) {
    return pipeline ->
        pipeline
            .read("in", Line.class)
            .untimed()
            .keyBy(Line::key)
            .process("keyed", Long.class, Line.class, function)
            .writeTo("out");
  }

  @Test
  void codeThatLeavesItsThreadInterruptedStillFinishes() throws Exception {
    PipelineDefinition interrupting =
        pipeline ->
            pipeline
                .read("in", Line.class)
                .untimed()
                .<Line>flatMap(
                    Line.class,
                    (line, out) -> {
                      Thread.currentThread().interrupt();
                      out.emit(new Line(line.key.repeat(50))); // Enough to fill a part.
                    })
                .writeTo("out");
    try (var run = new LocalPipeline(interrupting, in.toString()).start(1, "in").finish()) {
      assertThat(run.committed.get("out").size()).isEqualTo(LINES);
    }
  }

  @Test
  void whatDefineThrowsIsThePipelinesFault() {
    PipelineDefinition unshaded =
        _ -> {
          throw new NoClassDefFoundError("com/example/Library");
        };
    PipelineDefinition broken =
        _ -> {
          throw new NoSuchElementException();
        };

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Dataflow.of(unshaded, Map.of()))
        .withMessageContaining("needs the class com/example/Library");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Dataflow.of(broken, Map.of()))
        .withMessageContaining("define threw java.util.NoSuchElementException");
  }

  @Test
  void anErrorOfAnyKindLeavesItsEventAndEvidence() throws Exception {
    PipelineDefinition unfinished =
        keyed((line, state, out) -> {
          throw new ServiceConfigurationError("no provider");
        });
    try (var run = new LocalPipeline(unfinished, in.toString()).start(1)) {
      Report.Failed failed = run.await(Report.Failed.class);
      assertThat(failed.event()).isEqualTo("{\"key\":\"0\"}");
      assertThat(failed.crash()).isNotNull();
    }
  }
}
