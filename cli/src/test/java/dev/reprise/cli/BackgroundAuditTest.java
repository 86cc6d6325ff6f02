package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.audit.Sampler.Sampled;
import dev.reprise.protocol.Sampling.Result;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackgroundAuditTest {
  private static final List<Object> CODE = List.of("first");

  private final List<String> taken = new ArrayList<>();
  private boolean busy;
  private String divergence;
  private final BackgroundAudit audit =
      new BackgroundAudit(
          Duration.ZERO,
          (pipeline, epoch, _) -> {
            taken.add(pipeline + epoch);
            return List.of(new Sampled("op", 0, epoch, 10, divergence, null));
          },
          () -> busy);

  private void turns(int count) throws InterruptedException {
    for (int i = 0; i < count; i++) {
      audit.sampleNext();
    }
  }

  @Test
  void pipelinesTakeTurnsAndOneWithNothingNewCostsNothing() throws Exception {
    audit.offer("a", 1, CODE);
    audit.offer("b", 1, CODE);
    audit.offer("a", 2, CODE);
    turns(1);
    audit.offer("a", 3, CODE);
    turns(2);
    audit.offer("a", 3, CODE);
    audit.offer("b", 1, CODE);
    turns(5);

    assertThat(taken).containsExactly("a2", "b1", "a3");
  }

  @Test
  void aBusyNodeSamplesNothingUntilItIsIdle() throws Exception {
    audit.offer("a", 1, CODE);
    busy = true;
    turns(3);
    assertThat(taken).isEmpty();

    busy = false;
    turns(1);
    assertThat(taken).containsExactly("a1");
  }

  @Test
  void aDivergenceStaysUntilTheCodeChanges() throws Exception {
    divergence = "an output differs";
    audit.offer("a", 1, CODE);
    turns(1);
    divergence = null;
    audit.offer("a", 2, CODE);
    turns(1);
    assertThat(audit.results("a"))
        .containsExactly(new Result("op", 2, 20, 1, 1, 0, "an output differs", null));

    audit.offer("a", 3, List.of("second"));
    assertThat(audit.results("a")).isEmpty();
  }
}
