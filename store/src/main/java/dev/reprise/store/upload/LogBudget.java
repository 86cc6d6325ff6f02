package dev.reprise.store.upload;

/**
 * How many bytes of logs a node may have under way, from their first byte to the store's answer.
 * Those that a {@link LogWindow} no longer counts can be aborted, but share the link until they
 * are.
 *
 * <p>The budget rests at the <em>safe</em> bytes. While logs wait for it, each one that lands
 * promptly adds its size, and any other takes that much back. Not thread-safe.
 */
final class LogBudget {
  /** Smaller objects would cost more in requests than they could save in delay. */
  static final long LEAST_BYTES = 128 << 10;

  /** The safe bytes of each second of an epoch, if state and output come to less. */
  static final long SAFE_BYTES_A_SECOND = 64 << 10;

  /** The manifest names each object, and sweeps list it, for as long as it is retained. */
  private static final int MOST_OBJECTS_A_SECOND = 48;

  private long bytes;
  private long safeBytes;
  private double epochSeconds;
  private double idleEpochSeconds;

  /** The bytes of logs that have landed within about a second before {@link #landedAt}. */
  private double landedBytes;

  private double landedAt = Double.NEGATIVE_INFINITY;

  /** For how long small logs have queued, and have each taken longer than a usual commit. */
  private double stuckSeconds;

  /** Takes what {@link LogWindow#protect} does. */
  void protect(double epochSeconds, double idleEpochSeconds, double bytesASecond) {
    boolean resting = bytes == safeBytes || idleEpochSeconds < this.idleEpochSeconds;
    this.epochSeconds = epochSeconds;
    this.idleEpochSeconds = idleEpochSeconds;
    double safeBytesASecond = Math.max(bytesASecond, SAFE_BYTES_A_SECOND);
    safeBytes = Math.max(LEAST_BYTES, (long) (idleEpochSeconds * safeBytesASecond));
    bytes = resting ? safeBytes : bytes;
  }

  /** One object may always go, whatever its size. */
  long bytes() {
    return bytes;
  }

  long safeBytes() {
    return safeBytes;
  }

  /** The most bytes of a new object. Each costs a request, so it takes all that is safe. */
  long objectBytes(double logBytesASecond) {
    long few = (long) logBytesASecond / MOST_OBJECTS_A_SECOND;
    return Math.max(
        Math.min(bytes, Math.max(safeBytes, few)), (long) landedBytes / MOST_OBJECTS_A_SECOND);
  }

  /** Whether the link is narrow, or else the store has turned slow since the usual commit. */
  boolean isStuck() {
    return stuckSeconds > epochSeconds;
  }

  void halve() {
    shrinkTo(bytes / 2);
  }

  /** Takes a log that was late or was aborted. No other is to take its place. */
  void forfeit(long logBytes) {
    shrinkTo(bytes - logBytes);
    landedBytes = 0;
    stuckSeconds = 0;
  }

  /**
   * Takes a log that has landed in time.
   *
   * @param queuing whether other logs wait
   * @param spent whether it is the budget that they wait for
   * @param usualCommit in seconds. A commit is several requests, so a log that takes longer met a
   *     queue.
   */
  void landed(
      long logBytes,
      double startedAt,
      double now,
      boolean queuing,
      boolean spent,
      double usualCommit) {
    landedBytes = landedBytes * Math.exp(landedAt - now) + logBytes;
    landedAt = now;
    double took = now - startedAt;
    boolean prompt = took <= usualCommit || LogWindow.isPrompt(logBytes, took, epochSeconds);
    boolean stuck = queuing && !prompt && logBytes < Pack.MOST_PIECE_BYTES;
    stuckSeconds = stuck ? stuckSeconds + took : 0;
    long wanted = !(queuing && prompt) ? safeBytes : spent ? Long.MAX_VALUE : bytes;
    bytes = Math.clamp(wanted, bytes - logBytes, bytes + logBytes);
  }

  private void shrinkTo(long fewer) {
    bytes = Math.max(LEAST_BYTES, fewer);
  }
}
