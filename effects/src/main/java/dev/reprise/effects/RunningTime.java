package dev.reprise.effects;

import java.util.function.LongSupplier;

/**
 * One task's reading of the clock that leaves out stops. The task hears of a stop only after it has
 * begun, so the clock then stands until it has made up for that, and never falls.
 */
public final class RunningTime {
  private final LongSupplier known;
  private long readAt;
  private long stoppedMillis;

  /** It was so far behind at {@code readAt}, and {@code known} says how far it should be. */
  public RunningTime(long readAt, long stoppedMillis, LongSupplier known) {
    this.readAt = readAt;
    this.stoppedMillis = stoppedMillis;
    this.known = known;
  }

  /** How far it is behind a wall clock that says this. */
  public long stoppedAt(long wallMillis) {
    if (wallMillis > readAt) {
      long most = stoppedMillis + wallMillis - readAt;
      stoppedMillis = Math.clamp(known.getAsLong(), stoppedMillis, most);
      readAt = wallMillis;
    }
    return stoppedMillis;
  }
}
