package dev.reprise.capture.log;

import java.security.SecureRandom;

/**
 * Where one task's clock and random values start in an epoch. The seed has 128 bits, so that random
 * UUIDs collide no more often than the JDK's.
 */
public record Origin(long clock, long seedHigh, long seedLow) {
  private static final SecureRandom SEEDS = new SecureRandom();

  public static Origin fresh() {
    return new Origin(System.currentTimeMillis(), SEEDS.nextLong(), SEEDS.nextLong());
  }
}
