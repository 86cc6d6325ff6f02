package dev.reprise.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.state.memory.MemoryBudget;
import org.junit.jupiter.api.Test;

class SortBudgetTest {
  @Test
  void sortsAreCountedAndOneThatIsTooLargeRunsAlone() throws Exception {
    try (var memory = new MemoryBudget(1 << 30)) {
      var sorting = new SortBudget(1 << 20, memory.shared());
      Thread large;
      try (var _ = sorting.reserve(300 << 10);
          var _ = sorting.reserve(600 << 10)) {
        large = Thread.ofPlatform().start(() -> sorting.reserve(5 << 20).close());
        while (large.isAlive() && large.getState() != Thread.State.WAITING) {
          Thread.sleep(1);
        }
        assertThat(large.isAlive()).isTrue();
        assertThat(memory.used()).isEqualTo(900 << 10);
      }
      large.join();
      assertThat(memory.used()).isZero();
    }
  }
}
