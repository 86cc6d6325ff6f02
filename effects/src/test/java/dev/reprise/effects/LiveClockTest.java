package dev.reprise.effects;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LiveClockTest {
  @Test
  void slowWorkAfterManyQuickReadsSeesTheClockMove() {
    try (var outside = new LiveOutside(() -> 0, _ -> {})) {
      for (int round = 0; round < 5; round++) {
        long last = 0;
        for (int read = 0; read < 1000; read++) {
          last = outside.millis();
        }
        while (System.currentTimeMillis() <= last) {
          Thread.onSpinWait();
        }
        assertThat(outside.millis()).isGreaterThan(last);
      }
    }
  }
}
