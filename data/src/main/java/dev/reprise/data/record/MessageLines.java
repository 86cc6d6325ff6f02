package dev.reprise.data.record;

import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.data.bytes.LittleEndian.ONES;
import static dev.reprise.data.bytes.LittleEndian.getLong;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.DecimalText;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Message} as one line of text, so that whatever counts, cuts, searches and shows lines in
 * logs and staged output does the same for messages. No byte is lost.
 *
 * <pre>
 * line  = RS offset TAB timestamp TAB key TAB (header's name TAB header's value TAB)... value LF
 * bytes = nothing, for null | '=' UTF-8 without control characters | '#' Base64
 * </pre>
 *
 * RS is 0x1E, with which no line of JSON starts. A number is decimal, or nothing if it is unknown.
 */
public final class MessageLines {
  public static final long NO_OFFSET = -1;

  public static final byte MARK = 0x1E;
  private static final byte[] ONLY_A_VALUE = {MARK, '\t', '\t', '\t'};

  private MessageLines() {}

  /** Whether the line that starts here is a message, rather than a plain value. */
  public static boolean isMessage(byte[] array, int at) {
    return array[at] == MARK;
  }

  public static void write(long offset, Message message, ByteWriter out) {
    writeUpToValue(offset, message, out);
    writeBytes(message.value(), out);
    out.writeByte('\n');
  }

  /** A read's lines, in place of any {@link MessageFrame}s. */
  public static Bytes of(Bytes read) {
    if (!MessageFrame.startsAt(read.array(), read.from(), read.to())) {
      return read;
    }
    var lines = new ByteWriter();
    var reader = new Reader();
    for (var in = new ByteReader().reset(read.array(), read.from(), read.to());
        in.remaining() > 0; ) {
      write(reader.read(in).offset(), reader.message(), lines);
    }
    return Bytes.of(lines);
  }

  /** Writes a message that is only a value. */
  public static void writeValue(byte[] array, int from, int to, ByteWriter out) {
    out.write(ONLY_A_VALUE);
    writeBytes(array, from, to, out);
    out.writeByte('\n');
  }

  private static void writeUpToValue(long offset, Message message, ByteWriter out) {
    out.writeByte(MARK);
    writeNumber(Math.max(offset, NO_OFFSET), out);
    writeNumber(message.timestamp(), out);
    writeField(message.key(), out);
    for (Message.Header header : message.headers()) {
      writeField(header.name().getBytes(UTF_8), out);
      writeField(header.value(), out);
    }
  }

  /** Writes an offset or a timestamp, and its tab. */
  public static void writeNumber(long number, ByteWriter out) {
    if (number != -1) {
      DecimalText.write(number, out);
    }
    out.writeByte('\t');
  }

  private static void writeField(byte @Nullable [] bytes, ByteWriter out) {
    writeBytes(bytes, out);
    out.writeByte('\t');
  }

  private static void writeBytes(byte @Nullable [] bytes, ByteWriter out) {
    if (bytes != null) {
      writeBytes(bytes, 0, bytes.length, out);
    }
  }

  private static void writeBytes(byte[] array, int from, int to, ByteWriter out) {
    if (isText(array, from, to)) {
      out.writeByte('=');
      out.write(array, from, to - from);
    } else {
      out.writeByte('#');
      out.write(Base64.getEncoder().encode(Arrays.copyOfRange(array, from, to)));
    }
  }

  /** Whether the bytes are UTF-8 with no control character. */
  public static boolean isText(byte[] array, int from, int to) {
    int at = Objects.checkFromToIndex(from, to, array.length);
    if (to - from >= 32 && unusual(array, from) == 0) {
      // Four words a turn, of which the last four overlap those before them.
      long last = to - 32L;
      long found = 0;
      for (long next = from; next != last; next = Math.min(next + 32, last)) {
        found |= unusualInFour(array, next);
      }
      if ((found | unusualInFour(array, last)) == 0) {
        return true;
      }
    }
    for (; at <= to - 8; at += 8) {
      long found = unusual(array, at);
      if (found != 0) {
        at += Long.numberOfTrailingZeros(found) >>> 3;
        break;
      }
    }
    while (at < to) {
      int point = array[at] >= 0 ? array[at] : Utf8.codePointAt(array, at, to);
      if (point < ' ' || Utf8.isSurrogate(point)) {
        return false;
      }
      at += Utf8.width(point);
    }
    return true;
  }

  /** Marks the first byte of a word that is a control character or not ASCII, and perhaps more. */
  private static long unusual(byte[] array, long at) {
    long word = Unchecked.getLong(array, at);
    return (word - ' ' * ONES | word) & HIGH_BITS;
  }

  private static long unusualInFour(byte[] array, long at) {
    return unusual(array, at)
        | unusual(array, at + 8)
        | unusual(array, at + 16)
        | unusual(array, at + 24);
  }

  /** Where the next control character is, or the limit. Only those end fields and lines. */
  public static int nextControl(byte[] array, int from, int to) {
    int at = from;
    for (; at <= to - 8; at += 8) {
      long word = getLong(array, at);
      long found = (word - ' ' * ONES) & ~word & HIGH_BITS;
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
    while (at < to && (array[at] & 0xFF) >= ' ') {
      at++;
    }
    return at;
  }

  /**
   * Takes lines and frames apart, decoding only what is asked for. A plain line is a message's
   * value.
   */
  public static final class Reader {
    private static final int TIMESTAMP = 1;
    private static final int KEY = 2;

    private byte[] array = new byte[0];

    /** Field {@code i} lies between {@code bounds[i]} and {@code bounds[i + 1]}, both excluded. */
    private int[] bounds = new int[8];

    private int fields;
    private boolean plain;
    private boolean framed;
    private final MessageFrame frame = new MessageFrame();

    /**
     * Moves past the line at the cursor, even if it is bad. Its parts are valid while its array is.
     *
     * @throws BadLine if it starts as a message and is none
     */
    public Reader read(ByteReader in) {
      framed = MessageFrame.startsAt(in.array(), in.position(), in.limit());
      if (!framed) {
        return readLine(in);
      }
      frame.moveTo(in.array(), in.position());
      in.position(frame.end());
      plain = false;
      fields = KEY + frame.fields();
      return this;
    }

    private Reader readLine(ByteReader in) {
      array = in.array();
      int limit = in.limit();
      plain = !isMessage(array, in.position());
      int at = plain ? in.position() - 1 : in.position();
      bounds[0] = at;
      fields = 0;
      do {
        at = nextControl(array, at + 1, limit);
        if (at == limit || array[at] == '\n' || (array[at] == '\t' && !plain)) {
          if (++fields == bounds.length) {
            bounds = Arrays.copyOf(bounds, fields * 2);
          }
          bounds[fields] = at;
        }
      } while (at < limit && array[at] != '\n');
      in.position(Math.min(at + 1, limit));
      if (!plain && (fields < KEY + 2 || fields % 2 != 0)) {
        throw damaged();
      }
      return this;
    }

    /** Null for a tombstone. */
    public @Nullable Bytes value() {
      return plain ? new Bytes(array, bounds[0] + 1, bounds[1]) : bytes(fields - 1);
    }

    public @Nullable Bytes key() {
      return plain ? null : bytes(KEY);
    }

    /** Whether {@link #value} is null. */
    public boolean isTombstone() {
      return !plain && (framed ? value() == null : bounds[fields] == bounds[fields - 1] + 1);
    }

    /** The value of the last header of this name, or null. */
    public @Nullable Bytes header(Bytes name) {
      for (int field = fields - 3; field > KEY; field -= 2) {
        if (name.equals(bytes(field))) {
          return bytes(field + 1);
        }
      }
      return null;
    }

    /** Where the message stood in its partition, or {@link #NO_OFFSET}. */
    public long offset() {
      return plain ? NO_OFFSET : number(0);
    }

    public Message message() {
      return new Message(copy(key()), copy(value()), headers(), timestamp());
    }

    public long timestamp() {
      return plain ? Message.NO_TIMESTAMP : number(TIMESTAMP);
    }

    public List<Message.Header> headers() {
      return fields <= KEY + 2 ? List.of() : someHeaders();
    }

    private List<Message.Header> someHeaders() {
      List<Message.Header> headers = new ArrayList<>();
      for (int field = KEY + 1; field < fields - 1; field += 2) {
        Bytes name = bytes(field);
        if (name == null) {
          throw damaged();
        }
        headers.add(
            new Message.Header(
                new String(name.array(), name.from(), name.length(), UTF_8),
                copy(bytes(field + 1))));
      }
      return headers;
    }

    private static byte @Nullable [] copy(@Nullable Bytes bytes) {
      return bytes == null ? null : bytes.toArray();
    }

    private long number(int field) {
      if (framed) {
        return field == TIMESTAMP ? frame.timestamp() : frame.offset();
      }
      int from = bounds[field] + 1;
      int to = bounds[field + 1];
      boolean negative = field == TIMESTAMP && to - from > 1 && array[from] == '-';
      long number = 0;
      for (int at = negative ? from + 1 : from; at < to; at++) {
        if (array[at] < '0' || array[at] > '9') {
          throw damaged();
        }
        number = number * 10 + (array[at] - '0');
      }
      return from == to ? -1 : negative ? -number : number;
    }

    private @Nullable Bytes bytes(int field) {
      return framed ? frame.bytes(field - KEY) : bytesInLine(field);
    }

    private @Nullable Bytes bytesInLine(int field) {
      int from = bounds[field] + 1;
      int to = bounds[field + 1];
      if (from == to) {
        return null;
      }
      if (array[from] == '=') {
        return new Bytes(array, from + 1, to);
      }
      if (array[from] != '#') {
        throw damaged();
      }
      try {
        return Bytes.of(Base64.getDecoder().decode(Arrays.copyOfRange(array, from + 1, to)));
      } catch (IllegalArgumentException e) {
        throw damaged();
      }
    }

    private static BadLine damaged() {
      return new BadLine("the line starts with 0x1E, as a message does, but is not one");
    }
  }
}
