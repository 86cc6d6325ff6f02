package dev.reprise.kafka;

/**
 * How large a lane's batches may be. Lanes read each other's batches and their predecessors', and a
 * broker never sends one that is larger than its fetch quota allows in a window. So batches start
 * small, and grow to half of what one fetch has been seen to bring.
 */
final class BatchLimit {
  private static final int FIRST_BYTES = 16 << 10;

  private final int most;
  private int bytes;
  private boolean mayAskEarly = true;

  /** It grows with each trial, so that a limit which can't rise soon costs nothing. */
  private long trialAfterBytes = 4L * FIRST_BYTES;

  BatchLimit(int most) {
    this.most = most;
    bytes = Math.min(most, FIRST_BYTES);
  }

  int bytes() {
    return bytes;
  }

  /**
   * How much to fetch as a trial, from a transaction that wrote so much to one partition; or 0 if
   * none is due.
   */
  int trialBytes(long written) {
    return bytes < most && written >= trialAfterBytes ? 2 * most : 0;
  }

  /**
   * Whether a transaction that has written so much to one partition should end now, since a trial
   * could lift the limit whole. It says so only once.
   */
  boolean wantsEarlyTrial(long written) {
    boolean wanted = mayAskEarly && written >= 2L * most && trialBytes(written) > 0;
    mayAskEarly &= !wanted;
    return wanted;
  }

  void tried(int fetchedBytes, boolean throttled) {
    bytes = Math.clamp(fetchedBytes / 2, bytes, most);
    trialAfterBytes *= throttled ? 16 : 2;
  }
}
