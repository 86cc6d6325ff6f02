package dev.reprise.cli;

import dev.reprise.replay.Progress;
import dev.reprise.replay.bundle.Counts;
import java.time.Duration;

/** Says how long work is going, every two seconds. Short work says nothing. */
final class ProgressNotes implements Progress {
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private long lastNanos = System.nanoTime();

  @Override
  public synchronized void advanced(String what, long doneBytes, long totalBytes) {
    if (System.nanoTime() - lastNanos >= PAUSE_NANOS) {
      lastNanos = System.nanoTime();
      Terminal.note(what + ": " + Counts.ofBytes(doneBytes) + " of " + Counts.ofBytes(totalBytes));
    }
  }
}
