package dev.reprise.store.upload;

/**
 * How many bytes of logs a node may have in the link: sent, and not yet known to have crossed. The
 * link can narrow at any moment, and those bytes then stand before the next commit's. So they are
 * what the narrowest link that is allowed for carries in well under two epochs, however short those
 * are. Not thread-safe.
 */
final class LogWindow {
  /** For each second of an epoch. A link of 200 kB/s carries this in an epoch and a third. */
  private static final long BYTES_A_SECOND = 256 << 10;

  /** What is logged in this part of an epoch drains in two, on a link with a 20th of its rate. */
  private static final int PROMPT_PART = 12;

  /** A large log takes a while on one connection, however wide the link is. */
  private static final double CONNECTION_BYTES_A_SECOND = 64 << 20;

  private double epochSeconds;
  private double stateBytesASecond;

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

  /** Takes the shortest epoch that logs could delay, and the node's rate of state and output. */
  void protect(double epochSeconds, double bytesASecond) {
    this.epochSeconds = epochSeconds;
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

  double logBytesASecond() {
    return logBytesASecond;
  }

  /** So few bytes can stand before each request of a commit. */
  long safeBytes() {
    return (long) (epochSeconds * Math.max(LogBudget.SAFE_BYTES_A_SECOND, stateBytesASecond));
  }

  long bytes() {
    // Logs can't keep up with a store that is farther, so it is not worth asking more of its link.
    double toKeepUp = crossedAt - promptAt < epochSeconds ? logBytesASecond / PROMPT_PART : 0;
    return (long)
        Math.ceil(epochSeconds * Math.max(Math.max(BYTES_A_SECOND, stateBytesASecond), toKeepUp));
  }
}
