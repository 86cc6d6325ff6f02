package dev.reprise.engine.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.Scripted;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NewTextColumnsTest {
  record Invoice(String status, String town) {}

  private static class EarlierScript implements PipelineDefinition, Scripted {
    @Override
    public void define(Pipeline pipeline) {
      pipeline.read("t", Invoice.class).untimed().writeTo("o");
    }

    @Override
    public List<Part> parts() {
      return List.of();
    }
  }

  @Test
  void aColumnIsNewUnlessTheEarlierScriptAskedForIt() {
    Dataflow fix = asking("status", "town");
    assertThat(fix.textColumnsBeyond(asking("status"), "t")).containsExactly("town");
    assertThat(fix.textColumnsBeyond(Dataflow.of(new EarlierScript(), Map.of()), "t"))
        .containsExactly("status", "town");
  }

  private static Dataflow asking(String... columns) {
    var script =
        new EarlierScript() {
          @Override
          public Map<String, List<String>> textColumns() {
            return Map.of("t", List.of(columns));
          }
        };
    return Dataflow.of(script, Map.of());
  }
}
