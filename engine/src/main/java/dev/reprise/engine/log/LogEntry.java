package dev.reprise.engine.log;

import dev.reprise.engine.record.Bytes;

/**
 * One step of a log. A log is a {@link Header}, any number of {@link Cause}s each followed by its
 * {@link Effects}, with {@link Aligned}, {@link Output} and {@link Anchors} between those pairs,
 * and a {@link Trailer}.
 */
public sealed interface LogEntry {
  record Header(LogHeader header) implements LogEntry {}

  /** What a task consumes. Each line, record or timer in it is one <em>event</em>. */
  sealed interface Cause extends LogEntry {}

  /**
   * Whole lines of a source's partition, as they were read. Blank lines are events too.
   *
   * @param firstLine counted from 1
   * @param last whether the partition ends here
   */
  record Lines(int partition, long offset, long firstLine, boolean last, Bytes lines)
      implements Cause {}

  /**
   * A batch of records from one channel. Its watermarks hold after its records.
   *
   * @param watermark the lowest of all channels, which is the one that the operator sees
   */
  record Input(int channel, long channelWatermark, long watermark, Bytes records)
      implements Cause {}

  /**
   * Fires every timer up to and including this time and key, in timer order.
   *
   * @param fired the timers that this fired in production, as records without values; replay goes
   *     by the cursor alone
   */
  record Timers(long time, Bytes key, Bytes fired) implements Cause {}

  /**
   * What the cause before it did.
   *
   * @param watermark the task's emitted watermark afterwards
   * @param trace see {@link Trace}
   */
  record Effects(long watermark, Bytes trace) implements LogEntry {}

  /** The channel's barrier arrived, so it is held until the epoch ends. */
  record Aligned(int channel) implements LogEntry {}

  /**
   * The next records on a route whose consumer is not recorded. They are in their causes' segment.
   */
  record Output(int route, Bytes records) implements LogEntry {}

  /** May end a segment. See {@link SegmentNotes}; a replay does not need it. */
  record Anchors(Bytes anchors) implements LogEntry {}

  /**
   * Ends the log.
   *
   * @param stateDigest of each event's key and the state that it left, in order
   */
  record Trailer(long events, long outputs, long stateDigest) implements LogEntry {}
}
