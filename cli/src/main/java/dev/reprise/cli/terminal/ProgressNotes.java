package dev.reprise.cli.terminal;

import dev.reprise.replay.Progress;
import dev.reprise.replay.bundle.Plurals;
import java.time.Duration;
import java.util.Locale;

/** Says how long work is going, every two seconds. Short work says nothing. */
public final class ProgressNotes implements Progress {
  private static final long PAUSE_NANOS = Duration.ofSeconds(2).toNanos();

  private long lastNanos = System.nanoTime();

  @Override
  public void advanced(String what, long doneBytes, long totalBytes) {
    if (isDue()) {
      Terminal.note(
          what + ": " + Plurals.ofBytes(doneBytes) + " of " + Plurals.ofBytes(totalBytes));
    }
  }

  @Override
  public void counted(String what, long done, long total) {
    if (isDue()) {
      Terminal.note(String.format(Locale.ROOT, "%s: %,d of %,d", what, done, total));
    }
  }

  private synchronized boolean isDue() {
    boolean due = System.nanoTime() - lastNanos >= PAUSE_NANOS;
    lastNanos = due ? System.nanoTime() : lastNanos;
    return due;
  }
}
