package dev.reprise.history.flow;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.output.Stamps;
import dev.reprise.runtime.exchange.Idleness;

/** One of the things that a task sends on a channel in an epoch. They keep their order. */
sealed interface Passage {
  /** The clock of what a sender had said before the run's first epoch. */
  long EARLIER = Long.MIN_VALUE;

  /** The sender's recorded clock. */
  long clock();

  /**
   * Records that stand where production sent {@code replaced} records. If the two counts are equal,
   * they go one for one. Otherwise they are all of one event, or production had no such channel.
   *
   * @param stamps one for each record, or empty if none has a stamp
   * @param positions the reading position of each record, or empty if they decide nothing
   * @param cause that of the records which replace none, as {@code RecordedCauses} has it
   */
  @SuppressWarnings("ArrayRecordComponent") // Passages are passed on, never compared.
  record Sent(
      int replaced,
      int count,
      Bytes records,
      long[] stamps,
      long[] positions,
      long clock,
      long cause)
      implements Passage {
    long stamp(int index) {
      return stamps.length == 0 ? Stamps.UNSTAMPED : stamps[index];
    }
  }

  /**
   * What a sender says of its time.
   *
   * @param was the watermark that production's sender had emitted by then. Each batch in the
   *     consumer's log has one too, which gives the signal its place there
   * @param is the sender's own watermark
   * @param idleness as {@link Idleness} has it
   * @param own whether production's sender may have said nothing at that point
   */
  record Signal(long was, long is, long idleness, long clock, boolean own) implements Passage {
    boolean idle() {
      return idleness != Idleness.AWAKE;
    }
  }
}
