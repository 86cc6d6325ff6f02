package dev.reprise.capture.log;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.store.manifest.Plan;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One step of a log. A log is a {@link Header}, any number of {@link Cause}s each followed by its
 * {@link Result}, with {@link Aligned}, {@link Output}, {@link Held} and {@link Anchors} between
 * those pairs, and a {@link Trailer}.
 */
public sealed interface LogEntry {
  record Header(LogHeader header) implements LogEntry {}

  /** What a task consumes. Each line, record or timer in it is one <em>event</em>. */
  sealed interface Cause extends LogEntry {}

  /**
   * Whole lines of a source's partition, as they were read; a message is a line too. Blank lines
   * are events. An entry with no lines says only that the partition is new, or how it now stands.
   *
   * @param name empty where the plan has it
   * @param offset the reader's, before these lines
   * @param firstLine counted from 1
   * @param context what the format needs to decode these lines
   * @param lines in a running source, messages are still {@link
   *     dev.reprise.data.record.MessageFrame}s
   * @param returns bits, from the lowest of the first byte. The first is set if a byte order mark
   *     was cut from the first line, and then each line's if a carriage return was cut from its
   *     end. Null if that was not recorded
   */
  record Lines(
      int partition,
      String name,
      long offset,
      long firstLine,
      Then then,
      Bytes context,
      Bytes lines,
      @Nullable Bytes returns)
      implements Cause {
    public Lines(
        int partition,
        String name,
        long offset,
        long firstLine,
        Then then,
        Bytes context,
        Bytes lines) {
      this(partition, name, offset, firstLine, then, context, lines, null);
    }

    public String nameIn(Plan.Operator source) {
      return name.isEmpty() && partition < source.partitions().size()
          ? source.partitions().get(partition).name()
          : name;
    }

    public Lines withContext(Bytes other) {
      return new Lines(partition, name, offset, firstLine, then, other, lines, returns);
    }

    /** This read with other lines, of which the first has the number {@code line}. */
    public Lines with(long line, Bytes others) {
      return new Lines(partition, name, offset, line, then, context, others);
    }

    /** How the partition stands after the lines. Logs hold the ordinal. */
    public enum Then {
      MORE,
      ENDED,
      IDLE,
      GONE,
      /** There are more, which may be older: these lines leave its watermark as it was. */
      UNORDERED,
      /** It has yet to be read, and its watermark rises to what {@code offset} holds. */
      RAISED
    }

    /** Lines of a planned partition, which ends after them if they are the {@code last}. */
    public Lines(int partition, long offset, long firstLine, boolean last, Bytes lines) {
      this(partition, "", offset, firstLine, last ? Then.ENDED : Then.MORE, Bytes.EMPTY, lines);
    }

    /** These lines, with the partition left open. */
    public Lines withoutEnd() {
      return new Lines(partition, name, offset, firstLine, Then.MORE, context, lines, returns);
    }

    /** Says no more than how the partition stands, after these {@code count} lines. */
    public Lines endAfter(long count) {
      return new Lines(
          partition,
          name,
          offset + lines.length(),
          firstLine + count,
          then,
          Bytes.EMPTY,
          Bytes.EMPTY);
    }

    /** The one of these lines that lay at {@code from} in their array. */
    public Lines part(int from, long line, Bytes one) {
      var before = new SourceLines(new Bytes(lines.array(), lines.from(), from));
      int place = returns == null ? 0 : (int) before.skip(Long.MAX_VALUE);
      return part(from, line, one, new int[] {place});
    }

    /**
     * Some of these lines, of which the first lay at {@code from} in their array.
     *
     * @param places for each, how many of these lines came before it
     */
    public Lines part(int from, long line, Bytes some, int[] places) {
      Bytes own = returns == null ? null : returnsAt(places, BitSet.valueOf(returns.toArray()));
      return new Lines(
          partition,
          name,
          offset + from - lines.from(),
          line,
          then == Then.UNORDERED ? then : Then.MORE,
          context,
          some,
          own);
    }

    private static Bytes returnsAt(int[] places, BitSet all) {
      var some = new BitSet();
      some.set(0, places[0] == 0 && all.get(0));
      for (int i = 0; i < places.length; i++) {
        some.set(1 + i, all.get(1 + places[i]));
      }
      return Bytes.of(some.toByteArray());
    }
  }

  /**
   * A batch of records from one channel. Its watermarks hold after its records.
   *
   * @param watermark the lowest of all channels, which is the one that the operator sees
   * @param earlier the {@link ChannelWatermarks} that came just before it, each as if in an empty
   *     batch. Only a batch with no records has any
   */
  record Input(int channel, long channelWatermark, long watermark, Bytes records, Bytes earlier)
      implements Cause {
    public Input(int channel, long channelWatermark, long watermark, Bytes records) {
      this(channel, channelWatermark, watermark, records, Bytes.EMPTY);
    }
  }

  /**
   * Fires every timer up to and including this time and key, in timer order.
   *
   * @param fired the timers that this fired in production, as records without values; replay goes
   *     by the cursor alone
   */
  record Timers(long time, Bytes key, Bytes fired) implements Cause {}

  /**
   * Visits keys whose timers were due out of turn. The clock and the watermark decide which fire.
   *
   * @param keys as records. One has a value only if its visit stopped while more were due, and that
   *     says how many times were fired, as a varint
   */
  record DueKeys(Bytes keys) implements Cause {}

  /**
   * What the cause before it did.
   *
   * @param watermark the task's emitted watermark afterwards
   * @param readings see {@link OutsideReadings}
   */
  record Result(long watermark, Trace trace, Bytes readings) implements LogEntry {
    /** Of a cause that learnt nothing from outside. */
    public Result(long watermark, Trace trace) {
      this(watermark, trace, Bytes.EMPTY);
    }
  }

  /** The barrier has arrived on the channel, and from format 5 on every other of its shuffle. */
  record Aligned(int channel) implements LogEntry {}

  /**
   * The next records on a route whose consumer is not recorded. They are in their causes' segment.
   */
  record Output(int route, Bytes records) implements LogEntry {}

  /**
   * The last records of a channel, which the barrier passed as they waited for timers. They are no
   * events here, and come again in a later log, as {@link LogHeader#carried} says.
   */
  record Held(int channel, Bytes records) implements LogEntry {}

  /** May end a segment. See {@link SegmentNotes}; a replay does not need it. */
  record Anchors(Bytes anchors) implements LogEntry {}

  /**
   * Ends the log.
   *
   * @param stateDigest of each event's key and the state that it left, in order
   */
  record Trailer(long events, long outputs, long stateDigest) implements LogEntry {}
}
