package dev.reprise.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CapacityTest {
  @Test
  void aDiskIsWarnedOfBeforeItIsFull() {
    assertThat(new Capacity.Disk("a:1", 0.5).warning()).isNull();
    assertThat(new Capacity.Disk("a:1", 0.8).warning())
        .isEqualTo(
            "state is 80% of --disk on a:1, and will slow down past 100%: raise --disk, or add"
                + " nodes");
    assertThat(new Capacity.Disk("a:1", 2).warning()).contains("200%", "read from the store");
  }
}
