package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.store.Json;

/**
 * Writes log entries. An entry's payload goes to the sink as it is, with no copy here.
 *
 * <pre>
 * entry   = kind: u8 | fields' length: varint | payload's length: varint | fields | payload
 *
 * kind      fields                                              payload
 * Header    format version                                      JSON
 * Lines     partition, offset, first line, how it then stands,  lines
 *           name's length, name, context (the rest)
 * Input     channel, channel's watermark: i64, watermark: i64   records
 * Timers    time: i64, key (the rest)                           fired timers
 * Alarms                                                        keys
 * Effects   watermark: i64, readings (the rest)                 trace
 * Aligned   channel
 * Output    route                                               records
 * Anchors                                                       anchors
 * Trailer   events, outputs, state digest: i64
 * </pre>
 *
 * Other fields are varints. Checksums are on the blocks or the bundle that hold the log.
 */
public final class LogEncoder {
  @FunctionalInterface
  public interface Sink {
    void write(byte[] bytes, int offset, int length);
  }

  static final int VERSION = 2;
  static final int HEADER = 1;
  static final int LINES = 2;
  static final int INPUT = 3;
  static final int TIMERS = 4;
  static final int EFFECTS = 5;
  static final int ALIGNED = 6;
  static final int OUTPUT = 7;
  static final int TRAILER = 8;
  static final int ANCHORS = 9;
  static final int ALARMS = 10;

  private final ByteWriter fields = new ByteWriter();
  private final ByteWriter head = new ByteWriter();
  private final Sink sink;

  public LogEncoder(Sink sink) {
    this.sink = sink;
  }

  /** Apart from the rare entries, whose first use would undo the compilation of a task's loop. */
  public void append(LogEntry.Cause cause, LogEntry.Effects effects) {
    cause(cause);
    effects(effects);
  }

  public void append(LogEntry entry) {
    switch (entry) {
      case LogEntry.Cause cause -> cause(cause);
      case LogEntry.Effects effects -> effects(effects);
      case LogEntry.Aligned aligned -> {
        fields.writeVarint(aligned.channel());
        write(ALIGNED, Bytes.EMPTY);
      }
      case LogEntry.Output output -> {
        fields.writeVarint(output.route());
        write(OUTPUT, output.records());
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
        fields.writeVarint(input.channel());
        fields.writeFixedLong(input.channelWatermark());
        fields.writeFixedLong(input.watermark());
        write(INPUT, input.records());
      }
      case LogEntry.Lines lines -> {
        fields.writeVarint(lines.partition());
        fields.writeVarint(lines.offset());
        fields.writeVarint(lines.firstLine());
        fields.writeVarint(lines.then().ordinal());
        fields.writeVarint(Utf8.length(lines.name()));
        Utf8.encode(lines.name(), fields);
        fields.write(lines.context().array(), lines.context().from(), lines.context().length());
        write(LINES, lines.lines());
      }
      case LogEntry.Timers timers -> {
        fields.writeFixedLong(timers.time());
        fields.write(timers.key().array(), timers.key().from(), timers.key().length());
        write(TIMERS, timers.fired());
      }
      case LogEntry.Alarms alarms -> write(ALARMS, alarms.keys());
    }
  }

  private void effects(LogEntry.Effects effects) {
    fields.writeFixedLong(effects.watermark());
    Bytes readings = effects.readings();
    fields.write(readings.array(), readings.from(), readings.length());
    write(EFFECTS, effects.trace());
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
