package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.skeleton.LinePacker;
import dev.reprise.formats.skeleton.LineUnpacker;
import dev.reprise.store.Json;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Writes log entries. An entry's payload goes to the sink as it is, with no copy here.
 *
 * <pre>
 * entry   = kind: u8 | fields' length: varint | payload's length: varint | fields | payload
 *
 * kind      fields                                              payload
 * Header    format version                                      JSON
 * Restart
 * Lines     partition, offset, first line, how it then stands,  lines
 *           any returns after their length, name's length,
 *           name, context (the rest)
 * Packed    a head (see {@link LineUnpacker}), then as Lines     rows
 * Input     channel, watermark: t, channel's watermark: t       records
 * Watermarks  as Input, for one with no records                 see {@link ChannelWatermarks}
 * Fired     the first timer's time: t                           see {@link TimerColumns}
 * Timers    time: i64, key (the rest)                           fired timers
 * DueKeys                                                       keys
 * Result    watermark: t, readings (the rest)                   see {@link TraceCodec}
 * Aligned   channel
 * Output    route                                               records
 * Held      channel                                             records
 * Anchors                                                       anchors
 * Trailer   events, outputs, state digest: i64
 * </pre>
 *
 * A time {@code t} is a zigzag varint, less the last watermark of an Input or Result, or 0. An
 * entry may depend in such ways on those before it, back to the last Restart, and one follows each
 * {@link Mark}. A slice of timers is written as Fired where it can be, and its bytes must last
 * until its Result is written.
 *
 * <p>Formats 1 and 2 had no Restart or Fired, and in place of Input and Result:
 *
 * <pre>
 * OldInput    channel, channel's watermark: i64, watermark: i64   records
 * OldResult   watermark: i64, readings (the rest)                 see {@link Trace#ofOldFormat}
 * </pre>
 *
 * Other fields are varints. Checksums are on the blocks or the bundle that hold the log.
 */
public final class LogEncoder {
  @FunctionalInterface
  public interface Sink {
    void write(byte[] bytes, int offset, int length);
  }

  static final int VERSION = 5;

  /** Set in the state of a partition if {@link LogEntry.Lines#returns} follow it. */
  static final int HAS_RETURNS = 0x40;

  static final int HEADER = 1;
  static final int LINES = 2;
  static final int OLD_INPUT = 3;
  static final int TIMERS = 4;
  static final int OLD_RESULT = 5;
  static final int ALIGNED = 6;
  static final int OUTPUT = 7;
  static final int TRAILER = 8;
  static final int ANCHORS = 9;
  static final int DUE_KEYS = 10;
  static final int RESTART = 11;
  static final int INPUT = 12;
  static final int RESULT = 13;
  static final int FIRED = 14;
  static final int PACKED_LINES = 18;
  static final int WATERMARKS = 24;
  static final int HELD = 25;

  private final ByteWriter fields = new ByteWriter();
  private final ByteWriter head = new ByteWriter();
  private final ByteWriter packed = new ByteWriter();
  private final ByteWriter scratch = new ByteWriter();
  private final Sink sink;
  private @Nullable LinePacker packer;
  private Function<Bytes, Bytes> hashKeys = TimerHashes::ofKeys;

  // What entries may depend on, until the next restart.
  private long watermark;
  private Bytes firedKeys = Bytes.EMPTY;
  private TraceCodec traces = new TraceCodec();
  private TimerColumns timerColumns = new TimerColumns();

  public LogEncoder(Sink sink) {
    this.sink = sink;
  }

  /** Has lines written as their task's parser packed them, where it did. */
  public void packLinesWith(LinePacker ofTask) {
    packer = ofTask;
    ofTask.restart();
  }

  /** Spares it hashing again the keys of the timers that its task has fired. */
  public void takeTimersFrom(TraceWriter ofTask) {
    hashKeys = ofTask::keyHashesOf;
  }

  /**
   * Makes the entries from here on independent of those before, so that a reader can start here.
   */
  public void restart() {
    write(RESTART, Bytes.EMPTY);
    if (packer != null) {
      packer.restart();
    }
    watermark = 0;
    firedKeys = Bytes.EMPTY;
    traces = new TraceCodec();
    timerColumns = new TimerColumns();
  }

  /** Apart from the rare entries, whose first use would undo the compilation of a task's loop. */
  public void append(LogEntry.Cause cause, LogEntry.Result result) {
    cause(cause);
    result(result);
  }

  public void append(LogEntry entry) {
    switch (entry) {
      case LogEntry.Cause cause -> cause(cause);
      case LogEntry.Result result -> result(result);
      case LogEntry.Aligned aligned -> {
        fields.writeVarint(aligned.channel());
        write(ALIGNED, Bytes.EMPTY);
      }
      case LogEntry.Output output -> {
        fields.writeVarint(output.route());
        write(OUTPUT, output.records());
      }
      case LogEntry.Held held -> {
        fields.writeVarint(held.channel());
        write(HELD, held.records());
      }
      case LogEntry.Anchors anchors -> write(ANCHORS, anchors.anchors());
      case LogEntry.Header header -> {
        fields.writeVarint(VERSION);
        write(HEADER, Bytes.of(Json.bytes(header.header())));
      }
      case LogEntry.Trailer trailer -> {
        fields.writeVarint(trailer.events());
        fields.writeVarint(trailer.outputs());
        fields.writeFixedLong(trailer.stateDigest());
        write(TRAILER, Bytes.EMPTY);
      }
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void cause(LogEntry.Cause cause) {
    switch (cause) {
      case LogEntry.Input input -> {
        batchHead(input.channel(), input.channelWatermark(), input.watermark());
        if (input.earlier().length() == 0) {
          write(INPUT, input.records());
        } else {
          write(WATERMARKS, input.earlier());
        }
      }
      case LogEntry.Lines lines -> {
        Bytes rows = packer == null ? null : packer.finish(lines.lines(), fields);
        fields.writeVarint(lines.partition());
        fields.writeVarint(lines.offset());
        fields.writeVarint(lines.firstLine());
        Bytes returns = lines.returns();
        fields.writeByte(lines.then().ordinal() | (returns == null ? 0 : HAS_RETURNS));
        if (returns != null) {
          fields.writeVarint(returns.length());
          fields.write(returns.array(), returns.from(), returns.length());
        }
        fields.writeVarint(Utf8.length(lines.name()));
        Utf8.encode(lines.name(), fields);
        fields.write(lines.context().array(), lines.context().from(), lines.context().length());
        write(
            rows == null ? LINES : PACKED_LINES,
            rows == null ? MessageLines.of(lines.lines()) : rows);
      }
      case LogEntry.Timers timers -> timers(timers);
      case LogEntry.DueKeys dueKeys -> write(DUE_KEYS, dueKeys.keys());
    }
  }

  private void batchHead(int channel, long channelWatermark, long lowest) {
    fields.writeVarint(channel);
    watermark(lowest);
    fields.writeZigzag(channelWatermark - watermark);
  }

  private void watermark(long next) {
    fields.writeZigzag(next - watermark);
    watermark = next;
  }

  private void timers(LogEntry.Timers timers) {
    packed.clear();
    if (timerColumns.write(timers, scratch, packed)) {
      fields.writeZigzag(TimerColumns.firstTime(timers) - watermark);
      write(FIRED, Bytes.of(packed));
      firedKeys = hashKeys.apply(timers.fired());
    } else {
      fields.writeFixedLong(timers.time());
      fields.write(timers.key().array(), timers.key().from(), timers.key().length());
      write(TIMERS, timers.fired());
    }
  }

  private void result(LogEntry.Result result) {
    watermark(result.watermark());
    Bytes readings = result.readings();
    fields.write(readings.array(), readings.from(), readings.length());
    packed.clear();
    traces.write(result.trace(), firedKeys, scratch, packed);
    firedKeys = Bytes.EMPTY;
    write(RESULT, Bytes.of(packed));
  }

  private void write(int kind, Bytes payload) {
    head.clear();
    head.writeByte(kind);
    head.writeVarint(fields.size());
    head.writeVarint(payload.length());
    head.write(fields.array(), 0, fields.size());
    fields.clear();
    sink.write(head.array(), 0, head.size());
    sink.write(payload.array(), payload.from(), payload.length());
  }
}
