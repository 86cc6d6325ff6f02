package dev.reprise.faults.rig;

import java.io.IOException;
import java.time.Duration;

/** Polls for something that another process should bring about. */
public final class Wait {
  @FunctionalInterface
  public interface Condition {
    boolean holds() throws IOException, InterruptedException;
  }

  private Wait() {}

  /** Returns whether the condition came to hold in time. */
  public static boolean until(Duration limit, Condition condition)
      throws IOException, InterruptedException {
    long deadline = System.nanoTime() + limit.toNanos();
    while (!condition.holds()) {
      if (System.nanoTime() > deadline) {
        return false;
      }
      Thread.sleep(20);
    }
    return true;
  }
}
