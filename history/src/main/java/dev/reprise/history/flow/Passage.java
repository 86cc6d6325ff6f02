package dev.reprise.history.flow;

import dev.reprise.data.bytes.Bytes;

/** One of the things that a task sends on a channel in an epoch. They keep their order. */
sealed interface Passage {
  /** The sender's recorded clock. */
  long clock();

  /**
   * Records that stand where production sent {@code replaced} records. If the two counts are equal,
   * they go one for one. Otherwise they are all of one event, or production had no such channel.
   *
   * @param due if they replace nothing, the first of production's watermarks that they must precede
   * @param delay if their own times raise the sender's watermark, how far that is behind them; or 0
   * @param reached the highest watermark that their times can imply
   * @param told whether the sender would have sent each of those watermarks ahead of its records
   */
  record Sent(
      int replaced,
      int count,
      Bytes records,
      long clock,
      long due,
      long delay,
      long reached,
      boolean told)
      implements Passage {}

  /** How a sender stands to production's. */
  enum Course {
    /** While it is idle, it owes what production's said. */
    RECORDED,
    OWN,
    /** It is idle, and does what production's did not. No batch of production's comes with that. */
    MOVING,
    /** It is awake for records that production could not read, even if the log calls it idle. */
    AWAKE
  }

  /**
   * How the sender stands from here on: the watermark that it had in production, and its own.
   *
   * @param owedAfter while it is idle, the time after which it still has results
   * @param last at its end, its last watermark before that
   */
  record Stand(
      long was, long is, boolean idle, long owedAfter, long last, long clock, Course course)
      implements Passage {
    static Stand awake(long was, long is) {
      return new Stand(
          was, is, false, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, Course.RECORDED);
    }
  }
}
