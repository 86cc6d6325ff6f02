package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Capacity;
import dev.reprise.runtime.TaskWork;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputCountsTest {
  @Test
  void aBacklogThatWasCountedBeforeSomeOfItWasReadDoesNotWaitForEver() {
    var counts = new InputCounts();
    counts.observe(0, List.of(new TaskWork(0, 30, 0, 100L)), 0);
    counts.observe(0, List.of(new TaskWork(0, 60, 0, 50L)), 1_000);
    assertThat(counts.waiting()).isEqualTo(new Capacity.Waiting(50, 1_000));

    counts.observe(0, List.of(new TaskWork(0, 100, 0, 0L)), 60_000);
    assertThat(counts.waiting()).isEqualTo(new Capacity.Waiting(0, 0));
    counts.observe(0, List.of(new TaskWork(0, 100, 0, 5L)), 61_000);
    assertThat(counts.waiting()).isEqualTo(new Capacity.Waiting(5, 0));
  }
}
