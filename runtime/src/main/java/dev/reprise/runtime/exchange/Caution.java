package dev.reprise.runtime.exchange;

/**
 * Holds queues and reads down in an attempt that follows a swamped one. That will meet the same
 * slow records after the same quick ones, so speed alone must not earn it long queues. It earns
 * them by committing short epochs, and so comes nearer to the slow records each time.
 */
public enum Caution {
  NONE,
  AFTER_SWAMPING;

  /** The leader keeps so many epochs short, and after those nothing is held down. */
  public static final int EPOCHS = 36;

  public static final long EPOCH_MILLIS = 1_000;
  public static final int FIRST_RECORDS = 16;
  private static final int EPOCHS_TO_DOUBLE = 3;

  /** About the most records that a task may be given at once, after so many epochs. */
  public int mostRecords(long epochs) {
    return this == NONE || epochs >= EPOCHS
        ? Integer.MAX_VALUE
        : FIRST_RECORDS << (int) (epochs / EPOCHS_TO_DOUBLE);
  }

  /** Whether another attempt could have no shorter queues, so that this one must go on. */
  public boolean isUtmost(long epochs) {
    return this == AFTER_SWAMPING && epochs < EPOCHS_TO_DOUBLE;
  }
}
