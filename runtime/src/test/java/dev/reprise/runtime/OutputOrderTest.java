package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.PipelineDefinition;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OutputOrderTest {
  @Test
  void whatATaskWritesToOneOutputBySeveralWaysIsStagedInOrder(@TempDir Path in) throws Exception {
    PipelineDefinition code =
        pipeline -> {
          var numbers = pipeline.read("in", Long.class).untimed();
          numbers.filter(n -> n % 3 == 0).union(numbers.filter(n -> n % 3 == 1)).writeTo("out");
          numbers.writeTo("other");
          numbers.filter(n -> n % 3 == 2).writeTo("out");
        };
    List<String> lines = List.of("1", "2", "3", "4", "5", "6");
    Files.write(in.resolve("a"), lines);
    try (var run = new LocalPipeline(code, in.toString()).start(1).finish()) {
      assertThat(run.committed.get("out")).isEqualTo(lines);
      assertThat(run.committed.get("other")).isEqualTo(lines);
    }
  }
}
