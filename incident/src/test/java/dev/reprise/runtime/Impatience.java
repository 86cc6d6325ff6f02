package dev.reprise.runtime;

import java.time.Duration;

/** Has barriers pass records that wait for timers sooner than they do in production. */
public final class Impatience {
  private Impatience() {}

  public static void set(Worker worker, Duration longestWait) {
    worker.longestWaitForTimersNanos = longestWait.toNanos();
  }
}
