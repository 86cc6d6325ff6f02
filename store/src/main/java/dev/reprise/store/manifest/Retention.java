package dev.reprise.store.manifest;

import java.time.Duration;

/**
 * When captures expire, oldest first, unless a {@link Hold} covers them.
 *
 * @param millis how long after its commit an epoch is kept
 * @param budgetBytes the most that captures alone may keep in the store
 */
public record Retention(long millis, long budgetBytes) {
  public static final long NO_BUDGET = Long.MAX_VALUE;
  public static final Retention DEFAULT = new Retention(Duration.ofDays(3).toMillis(), NO_BUDGET);
}
