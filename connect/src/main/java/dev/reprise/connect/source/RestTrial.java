package dev.reprise.connect.source;

/**
 * Finds out whether long rests hold a reader back. One that says only that it has nothing now may
 * have emptied a buffer, or be waiting for its server, and so gives no more after a longer rest.
 * Now and then the source goes without rests, and sees whether lines come faster.
 */
final class RestTrial {
  private static final int MOST_LINGERS_BETWEEN_CHECKS = 32;
  private static final int LINGERS_AFTER_HARM = 100;
  private static final double HARMFUL_RATIO = 1.5;

  /** So few lines more may be chance. */
  private static final int FEW_LINES = 8;

  private enum Phase {
    RESTING,
    CHECKING,
    HURRYING
  }

  private Phase phase = Phase.HURRYING;
  private long startedAt;
  private long lengthNanos;
  private long lines;
  private double restingLinesANano;
  private int lingersBetweenChecks = 1;

  RestTrial(long now) {
    startedAt = now;
  }

  /** Takes the lines of a sweep that has just ended, and returns whether a rest may follow. */
  boolean allowsRest(long sweptLines, long now, long lingerNanos) {
    lines += sweptLines;
    long nanos = Math.max(1, now - startedAt);
    if (nanos < lengthNanos) {
      return phase == Phase.RESTING;
    }
    if (phase == Phase.RESTING) {
      restingLinesANano = (double) lines / nanos;
      begin(Phase.CHECKING, now, lingerNanos);
    } else if (phase == Phase.CHECKING
        && lines > HARMFUL_RATIO * restingLinesANano * nanos + FEW_LINES) {
      lingersBetweenChecks = 1;
      begin(Phase.HURRYING, now, LINGERS_AFTER_HARM * lingerNanos);
    } else {
      begin(Phase.RESTING, now, lingersBetweenChecks * lingerNanos);
      lingersBetweenChecks = Math.min(2 * lingersBetweenChecks, MOST_LINGERS_BETWEEN_CHECKS);
    }
    return phase == Phase.RESTING;
  }

  private void begin(Phase next, long now, long nanos) {
    phase = next;
    startedAt = now;
    lengthNanos = nanos;
    lines = 0;
  }
}
