package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Checkup.Write;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimedWritesTest {
  private final List<Runnable> hung = new ArrayList<>();
  private final List<Boolean> crowded = new ArrayList<>();
  private boolean hangs;
  private long nanos;
  private final TimedWrites writes =
      new TimedWrites(
          beside -> {
            crowded.add(beside);
            return 0;
          },
          write -> {
            if (hangs) {
              hung.add(write);
            } else {
              write.run();
            }
          },
          () -> nanos);

  private Write checkup(boolean itsWriteHangs) throws InterruptedException {
    hangs = itsWriteHangs;
    writes.begin();
    nanos += SECONDS.toNanos(2);
    return writes.await(nanos);
  }

  @Test
  void oneLateWriteCountsOnce() throws InterruptedException {
    assertThat(checkup(true)).isEqualTo(new Write(2_000, null, true));
    assertThat(checkup(false)).isEqualTo(new Write(0, null, false));
    assertThat(checkup(true)).isEqualTo(new Write(2_000, null, true));
    assertThat(crowded).containsExactly(true);
  }

  @Test
  void writesThatAllHangCountForEverLongerAndDoNotPileUp() throws InterruptedException {
    for (int round = 1; round <= 5; round++) {
      assertThat(checkup(true).millis()).isEqualTo(2_000L * round);
    }
    for (int round = 0; round < 50; round++) {
      assertThat(checkup(true).millis()).isGreaterThan(10_000);
    }
    assertThat(hung).hasSize(8);

    hung.getFirst().run();
    assertThat(checkup(false).unfinished()).isFalse();
  }
}
