package dev.reprise.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SpareCarriersTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final Semaphore GATE = new Semaphore(0);

  /** Each virtual thread that uses this class keeps its carrier until the gate opens. */
  private static final class Gated {
    static {
      GATE.acquireUninterruptibly();
    }

    static void use() {}
  }

  @Test
  void aThreadRunsThoughAllCarriersAndHundredsBeforeItWaitForItInAClassInitializer()
      throws Exception {
    SpareCarriers.provide();
    var begun = new Semaphore(0);
    List<Thread> waiting = new ArrayList<>();
    try {
      for (int i = 0; i < CORES + 300; i++) {
        waiting.add(
            Thread.startVirtualThread(() -> {
              begun.release();
              Gated.use();
            }));
        if (i < CORES) {
          assertThat(begun.tryAcquire(1, TimeUnit.MINUTES)).isTrue();
        }
      }
      Thread.startVirtualThread(GATE::release);
      for (Thread each : waiting) {
        assertThat(each.join(Duration.ofMinutes(1))).isTrue();
      }
    } finally {
      GATE.release();
    }
  }
}
