package dev.reprise.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CarriersTest {
  private static final Semaphore GATE = new Semaphore(0);

  /** Each task that uses this class keeps its carrier until the gate opens. */
  private static final class Gated {
    static {
      GATE.acquireUninterruptibly();
    }

    static void use() {}
  }

  @Test
  void aTaskRunsThoughEveryCarrierWaitsForItInAClassInitializer() throws Exception {
    var begun = new CountDownLatch(Carriers.CORES);
    List<Thread> waiting = new ArrayList<>();
    try {
      for (int i = 0; i < Carriers.CORES; i++) {
        waiting.add(
            Carriers.virtual()
                .start(() -> {
                  begun.countDown();
                  Gated.use();
                }));
      }
      assertThat(begun.await(2, TimeUnit.MINUTES)).isTrue();
      Carriers.virtual().start(GATE::release);
      for (Thread task : waiting) {
        assertThat(task.join(Duration.ofMinutes(2))).isTrue();
      }
    } finally {
      GATE.release();
    }
  }
}
