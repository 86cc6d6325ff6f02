package dev.reprise.store.upload;

/**
 * How many bytes of logs a node may have in the link: sent, and not yet known to have crossed. The
 * link can narrow at any moment, and those bytes then stand before the next commit's. So they are
 * what the narrowest link that is allowed for carries in well under two epochs, however short those
 * are.
 *
 * <p>An idle pipeline has no record to delay, so its epochs are held against the link as it was
 * last seen, and not against the narrowest. Not thread-safe.
 */
final class LogWindow {
  private static final double NARROWEST_BYTES_A_SECOND = 200_000;

  /** For each second of an epoch. The narrowest link carries this in an epoch and a third. */
  private static final long BYTES_A_SECOND = 256 << 10;

  /** What is logged in this part of an epoch drains in two, on a link with a 20th of its rate. */
  private static final int PROMPT_PART = 12;

  /** A large log takes a while on one connection, however wide the link is. */
  private static final double CONNECTION_BYTES_A_SECOND = 64 << 20;

  private double epochSeconds;
  private double idleEpochSeconds;
  private double stateBytesASecond;

  /** What the link carried while parts last crossed it. */
  private double seenBytesASecond;

  /** What a receipt takes, less its time in any queue. */
  private double roundTrip;

  /** The bytes that have been logged within about a second before {@link #loggedAt}. */
  private double loggedBytes;

  private double loggedAt = Double.NEGATIVE_INFINITY;

  /** The most of those. It fades only while no log queues, so that a backlog drains to its end. */
  private double logBytesASecond;

  private double crossedAt = Double.NEGATIVE_INFINITY;
  private double promptAt = Double.NEGATIVE_INFINITY;

  /** Whether so many bytes took only a small part of an epoch. */
  static boolean isPrompt(long bytes, double took, double epochSeconds) {
    return took <= epochSeconds / PROMPT_PART + bytes / CONNECTION_BYTES_A_SECOND;
  }

  /**
   * Takes the shortest epoch that logs could delay now, the shortest if idle pipelines count too,
   * and the node's rate of state and output.
   */
  void protect(double epochSeconds, double idleEpochSeconds, double bytesASecond) {
    this.epochSeconds = epochSeconds;
    this.idleEpochSeconds = idleEpochSeconds;
    stateBytesASecond = bytesASecond;
  }

  void logged(long bytes, double now) {
    loggedBytes = loggedBytes * Math.exp(loggedAt - now) + bytes;
    loggedAt = now;
    logBytesASecond = Math.max(logBytesASecond, loggedBytes);
  }

  void crossed(long bytes, double sentAt, double now, boolean queuing) {
    logBytesASecond *= queuing ? 1 : Math.exp(crossedAt - now);
    crossedAt = now;
    if (isPrompt(bytes, now - sentAt, epochSeconds)) {
      promptAt = now;
    }
  }

  /** Says that so many bytes were sent and had all crossed within so long. */
  void measured(long bytes, double took) {
    if (took > 0) {
      // A part that was quick may only have had too few bytes to show what the link can do.
      double atLeast = took <= crossingThatIdleEpochsBear() ? seenBytesASecond : 0;
      seenBytesASecond = Math.max(atLeast, bytes / took);
    }
  }

  /** Says how long a receipt took, which was asked for behind so many bytes. */
  void receiptTook(long bytesInLink, double took) {
    roundTrip = Math.clamp(roundTrip, took - bytesInLink / NARROWEST_BYTES_A_SECOND, took);
  }

  /** A commit would queue for a round trip less, and no epoch lasts under two of those. */
  private double crossingThatIdleEpochsBear() {
    return (idleEpochSeconds + roundTrip) * 4 / 3;
  }

  double logBytesASecond() {
    return logBytesASecond;
  }

  /** So few bytes can stand before each request of a commit. */
  long safeBytes() {
    return (long) (epochSeconds * Math.max(LogBudget.SAFE_BYTES_A_SECOND, stateBytesASecond));
  }

  long bytes() {
    return isHeldByIdleEpochs() ? bytesForIdleEpochs() : bytesForBusyEpochs();
  }

  /** If so, it grows only as it is filled. */
  boolean isHeldByIdleEpochs() {
    return idleEpochSeconds < epochSeconds && bytesForIdleEpochs() < bytesForBusyEpochs();
  }

  private long bytesForBusyEpochs() {
    // Logs can't keep up with a store that is farther, so it is not worth asking more of its link.
    double toKeepUp = crossedAt - promptAt < epochSeconds ? logBytesASecond / PROMPT_PART : 0;
    return (long) Math.ceil(epochSeconds * Math.max(leastBytesASecond(), toKeepUp));
  }

  private long bytesForIdleEpochs() {
    double seen = seenBytesASecond * crossingThatIdleEpochsBear();
    return (long) Math.ceil(Math.max(idleEpochSeconds * leastBytesASecond(), seen));
  }

  private double leastBytesASecond() {
    return Math.max(BYTES_A_SECOND, stateBytesASecond);
  }
}
