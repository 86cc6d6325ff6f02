package dev.reprise.capture.log;

import java.security.SecureRandom;

/**
 * Where one task's clock and random values start in an epoch. The seed has 128 bits, so that random
 * UUIDs collide no more often than the JDK's.
 *
 * @param keyed whether the seed is a cipher's key, and static initializers take no part in events.
 *     It is false in logs of release 0.2.0
 */
public record Origin(long clock, long seedHigh, long seedLow, boolean keyed) {
  private static final SecureRandom SEEDS = new SecureRandom();

  public static Origin fresh() {
    return new Origin(System.currentTimeMillis(), SEEDS.nextLong(), SEEDS.nextLong(), true);
  }
}
