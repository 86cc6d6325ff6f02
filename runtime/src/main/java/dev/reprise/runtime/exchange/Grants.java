package dev.reprise.runtime.exchange;

/**
 * The credit that a task owes each node that sends on a shuffle. A barrier queues behind all that
 * is in flight, which takes a slow task seconds. So while batches wait long, it keeps some of the
 * credit back.
 */
final class Grants {
  private static final long LONG_WAIT_NANOS = 100_000_000;
  private static final long SHORT_WAIT_NANOS = LONG_WAIT_NANOS / 4;

  /** What is left is still enough for a task to look ahead for its lookups and cold keys. */
  private static final int MOST_NARROWING = 8;

  private final int[] widest;
  private final int[] windows;
  private final int[] owed;

  Grants(int[] widest) {
    this.widest = widest;
    this.windows = widest.clone();
    this.owed = new int[widest.length];
  }

  /** Notes a batch that was taken, and returns whether a grant is due. */
  boolean taken(int node, int cost) {
    owed[node] += cost;
    return owed[node] >= windows[node] / 2;
  }

  /** The bytes to grant, given how long the node's last batch waited. */
  int settle(int node, long waitedNanos) {
    int before = windows[node];
    if (waitedNanos > LONG_WAIT_NANOS && owed[node] >= before / 2) {
      windows[node] = Math.max(widest[node] / MOST_NARROWING, before - before / 2);
    } else if (waitedNanos < SHORT_WAIT_NANOS) {
      windows[node] = Math.min(widest[node], before * 2);
    }
    int bytes = owed[node] + windows[node] - before;
    owed[node] = 0;
    return bytes;
  }
}
