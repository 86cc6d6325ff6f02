package dev.reprise.capture.log;

import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.formats.skeleton.LineUnpacker;
import dev.reprise.store.Json;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** Reads what {@link LogEncoder} wrote. Entries own their bytes. */
public final class LogReader {
  private static final int MAX_ENTRY_BYTES = 1 << 30;
  private static final int TRUSTED_BYTES = 1 << 20;

  private final InputStream in;

  // What entries may depend on, until the next restart.
  private long watermark;
  private Bytes fired = Bytes.EMPTY;
  private LineUnpacker unpacker = new LineUnpacker();
  private TraceCodec traces = new TraceCodec();
  private TimerColumns timerColumns = new TimerColumns();

  private boolean packed;

  public LogReader(InputStream in) {
    this.in = in;
  }

  /** From now on, gives batches of input as they crossed their edge, and not in canonical form. */
  public void leaveInputPacked() {
    packed = true;
  }

  /**
   * The next entry, or null at the end of the stream. The caller checks that it saw a trailer.
   *
   * @throws Malformed if the stream is no log, or ends inside an entry
   */
  public @Nullable LogEntry next() throws IOException {
    int kind = in.read();
    for (; kind == LogEncoder.RESTART; kind = in.read()) {
      restart();
    }
    if (kind < 0) {
      return null;
    }
    int fieldsLength = readLength();
    int payloadLength = readLength();
    var fields = new ByteReader(read(fieldsLength));
    Bytes payload = Bytes.of(read(payloadLength));
    return switch (kind) {
      case LogEncoder.HEADER -> header(fields.readVarint(), payload);
      case LogEncoder.LINES -> lines(fields, payload);
      case LogEncoder.INPUT ->
          input(fields, packed ? payload : Rows.canonical(payload), Bytes.EMPTY);
      case LogEncoder.WATERMARKS -> input(fields, Bytes.EMPTY, payload);
      case LogEncoder.PACKED_LINES -> lines(fields, unpacker.unpack(fields, payload));
      case LogEncoder.FIRED -> timers(fields, payload);
      case LogEncoder.RESULT -> result(fields, payload);
      case LogEncoder.OLD_INPUT ->
          new LogEntry.Input(
              (int) fields.readVarint(), fields.readFixedLong(), fields.readFixedLong(), payload);
      case LogEncoder.TIMERS -> new LogEntry.Timers(fields.readFixedLong(), rest(fields), payload);
      case LogEncoder.OLD_RESULT ->
          new LogEntry.Result(fields.readFixedLong(), Trace.ofOldFormat(payload), rest(fields));
      case LogEncoder.ALIGNED -> new LogEntry.Aligned((int) fields.readVarint());
      case LogEncoder.OUTPUT ->
          new LogEntry.Output((int) fields.readVarint(), Rows.canonical(payload));
      case LogEncoder.HELD -> new LogEntry.Held((int) fields.readVarint(), payload);
      case LogEncoder.DUE_KEYS -> new LogEntry.DueKeys(payload);
      case LogEncoder.ANCHORS -> new LogEntry.Anchors(payload);
      case LogEncoder.TRAILER ->
          new LogEntry.Trailer(fields.readVarint(), fields.readVarint(), fields.readFixedLong());
      default -> throw new Malformed("a log has an entry of unknown kind " + kind);
    };
  }

  private void restart() throws IOException {
    int fieldsLength = readLength();
    if (fieldsLength != 0 || readLength() != 0) {
      throw new Malformed("a log has a restart that is not empty");
    }
    watermark = 0;
    fired = Bytes.EMPTY;
    unpacker = new LineUnpacker();
    traces = new TraceCodec();
    timerColumns = new TimerColumns();
  }

  private LogEntry input(ByteReader fields, Bytes records, Bytes earlier) {
    int channel = (int) fields.readVarint();
    long lowest = watermark(fields);
    return new LogEntry.Input(channel, lowest + fields.readZigzag(), lowest, records, earlier);
  }

  private LogEntry timers(ByteReader fields, Bytes payload) {
    LogEntry.Timers timers = timerColumns.read(watermark + fields.readZigzag(), payload);
    fired = timers.fired();
    return timers;
  }

  private LogEntry result(ByteReader fields, Bytes payload) {
    var result = new LogEntry.Result(watermark(fields), traces.read(payload, fired), rest(fields));
    fired = Bytes.EMPTY;
    return result;
  }

  private long watermark(ByteReader fields) {
    watermark += fields.readZigzag();
    return watermark;
  }

  /** In format 1, the fields end before the name. */
  @SuppressWarnings("EnumOrdinal")
  private static LogEntry lines(ByteReader fields, Bytes payload) {
    int partition = (int) fields.readVarint();
    long offset = fields.readVarint();
    long firstLine = fields.readVarint();
    int then = fields.readByte();
    Bytes returns = null;
    if ((then & LogEncoder.HAS_RETURNS) != 0) {
      then -= LogEncoder.HAS_RETURNS;
      returns = new Bytes(fields.array(), fields.skip(fields.readVarint()), fields.position());
    }
    if (then >= LogEntry.Lines.Then.values().length) {
      throw new Malformed("a log has a partition in the unknown state " + then);
    }
    long length = fields.remaining() == 0 ? 0 : fields.readVarint();
    return new LogEntry.Lines(
        partition,
        Utf8.decode(fields.array(), fields.skip(length), (int) length),
        offset,
        firstLine,
        LogEntry.Lines.Then.values()[then],
        rest(fields),
        payload,
        returns);
  }

  private static Bytes rest(ByteReader fields) {
    return new Bytes(fields.array(), fields.position(), fields.limit());
  }

  private static LogEntry header(long version, Bytes json) throws IOException {
    if (version < 1 || version > LogEncoder.VERSION) {
      throw new Malformed("the log has format " + version + "; read it with a later release");
    }
    return new LogEntry.Header(Json.parse(json.array(), LogHeader.class));
  }

  private int readLength() throws IOException {
    long length = 0;
    for (int shift = 0; shift < 35; shift += 7) {
      int next = in.read();
      length |= (long) (next & 0x7F) << shift;
      if (next < 0 || length > MAX_ENTRY_BYTES) {
        break;
      }
      if (next < 0x80) {
        return (int) length;
      }
    }
    throw new Malformed("a log entry has no valid length");
  }

  /** Allocates a large length only as its bytes arrive. */
  private byte[] read(int length) throws IOException {
    byte[] bytes = length <= TRUSTED_BYTES ? new byte[length] : in.readNBytes(length);
    int got = length <= TRUSTED_BYTES ? in.readNBytes(bytes, 0, length) : bytes.length;
    if (got < length) {
      throw new Malformed("a log ends inside an entry");
    }
    return bytes;
  }
}
