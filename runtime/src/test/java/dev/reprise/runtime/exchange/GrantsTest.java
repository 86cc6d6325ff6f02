package dev.reprise.runtime.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;

class GrantsTest {
  private static final long MILLI = 1_000_000;

  private final Grants grants = new Grants(new int[] {1, Credit.window(1, 3)});
  private int credit = Credit.window(1, 3);

  /** The producer spends all its credit, and the task then takes every batch. Returns the bytes. */
  private int burst(int batchBytes, long waitedNanos) {
    int batches = Math.ceilDiv(credit, batchBytes);
    credit -= batches * batchBytes;
    for (int i = 0; i < batches; i++) {
      credit += grants.taken(1, batchBytes) ? grants.settle(1, waitedNanos) : 0;
    }
    return batches * batchBytes;
  }

  @Test
  void aSlowTasksQueueShrinksAndAQuickOnesGrowsBack() {
    for (int i = 0; i < 5; i++) {
      burst(1_000, 500 * MILLI);
    }
    assertThat(burst(1_000, 500 * MILLI)).isLessThan(Credit.window(1, 3) / 7);
    for (int i = 0; i < 5; i++) {
      burst(1_000, MILLI);
    }
    assertThat(burst(1_000, MILLI)).isBetween(Credit.window(1, 3) / 2, Credit.window(1, 3) + 1_000);
  }

  @Test
  void aProducerWhoseBatchesWereAllTakenHasCredit() {
    var random = new Random(1);
    for (int i = 0; i < 10_000; i++) {
      burst(64 + random.nextInt(1 << random.nextInt(21)), random.nextLong(200 * MILLI));
      assertThat(credit).isBetween(1, Credit.window(1, 3));
    }
  }
}
