package dev.reprise.runtime.exchange;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The credit that one node has with a shuffle's consumers, and is not using. Any thread may call.
 *
 * <p>A producer stops at the first consumer that has no credit. With one record of credit at each
 * of 128, chance would stop it after a dozen, and so little work would never earn it more. So a
 * consumer may be sent a few records on the credit of others. Queues are then no longer on average.
 */
final class SpareCredit {
  /** About the {@link Credit#cost} of the one small record that may always be sent. */
  private static final int RECORD_COST = 104;

  private static final int CONSUMERS_A_RECORD = 16;
  private static final int MOST_RECORDS = 7;

  private final AtomicLong unused = new AtomicLong();
  private final int loan;

  SpareCredit(int consumers) {
    loan = RECORD_COST * Math.min(consumers / CONSUMERS_A_RECORD, MOST_RECORDS);
  }

  /** One consumer's part of it, for one thread at a time. */
  final class Part {
    private long own;

    Part() {
      update(0, 0);
    }

    void update(long credit, long inFlight) {
      long change = Math.max(credit, RECORD_COST) - inFlight - own;
      if (loan > 0 && change != 0) {
        own += change;
        unused.addAndGet(change);
      }
    }

    /** What the consumer may now be sent beyond its own credit. */
    int loan() {
      return unused.get() > 0 ? loan : 0;
    }
  }
}
