package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.decoding.Decoder;
import java.util.Arrays;

/** Records that are lines of UTF-8. */
public final class TextLines {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

  private TextLines() {}

  /** A record's text, without the byte order mark and the carriage return that Windows adds. */
  static String line(Bytes bytes) {
    boolean crlf = bytes.length() > 0 && bytes.array()[bytes.to() - 1] == '\r';
    String text = text(new Bytes(bytes.array(), bytes.from(), bytes.to() - (crlf ? 1 : 0)));
    return text.startsWith("\uFEFF") ? text.substring(1) : text;
  }

  static String text(Bytes bytes) {
    try {
      return Utf8.decode(bytes.array(), bytes.from(), bytes.length());
    } catch (Malformed e) {
      throw new BadLine("it is not UTF-8; save the input in that encoding");
    }
  }

  /** Writes a record as a line of its own text if it can be one, and else as a message. */
  public static void writeLine(byte[] array, int from, int to, ByteWriter out) {
    if (isPlain(array, from, to)) {
      out.write(array, from, to - from);
      out.writeByte('\n');
    } else {
      MessageLines.writeValue(array, from, to, out);
    }
  }

  private static boolean isPlain(byte[] array, int from, int to) {
    for (int at = from; at < to; ) {
      int tab = find(array, at, to, '\t', '\t');
      if (!MessageLines.isText(array, at, tab)) {
        return false;
      }
      at = tab + 1;
    }
    return true;
  }

  /** Where the first of either byte is, or {@code to}. It looks at eight at a time. */
  public static int find(byte[] array, int from, int to, int one, int other) {
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = LittleEndian.getLong(array, at);
      long found =
          zeros(word ^ (one & 0xFF) * LittleEndian.ONES)
              | zeros(word ^ (other & 0xFF) * LittleEndian.ONES);
      if (found != 0) {
        return at + (Long.numberOfTrailingZeros(found) >>> 3);
      }
    }
    while (at < to && array[at] != (byte) one && array[at] != (byte) other) {
      at++;
    }
    return at;
  }

  /** The top bit of the lowest byte that is zero, and perhaps of higher ones. */
  private static long zeros(long word) {
    return (word - LittleEndian.ONES) & ~word & LittleEndian.HIGH_BITS;
  }

  /** Where the text starts, after any byte order mark. */
  public static int afterByteOrderMark(byte[] array, int from, int to) {
    int end = from + BYTE_ORDER_MARK.length;
    return end <= to && Arrays.equals(array, from, end, BYTE_ORDER_MARK, 0, BYTE_ORDER_MARK.length)
        ? end
        : from;
  }

  /**
   * A stored string as UTF-8. Parsers refuse half of a surrogate pair, for which the JDK and
   * Protobuf's own writer put a '?'.
   */
  static Bytes wellFormed(Bytes text) {
    return find(text.array(), text.from(), text.to(), 0xED, 0xED) == text.to()
        ? text
        : Bytes.of(text(text).getBytes(UTF_8));
  }

  /** Refuses what would be two records in a file. */
  static <T> Encoder<T> oneLine(Encoder<T> encoder) {
    return (value, out) -> {
      int start = out.size();
      encoder.encode(value, out);
      if (find(out.array(), start, out.size(), '\n', '\n') < out.size()) {
        throw new IllegalArgumentException(
            "a record has a line feed in it, but its format has a record a line");
      }
    };
  }

  /** Reads a message as it is. A connector's line may still have what Windows adds. */
  static <T> Decoder<T> decoder(Class<T> type) {
    return new Decoder<>() {
      @Override
      public T decode(Bytes bytes) {
        return type.cast(text(bytes));
      }

      @Override
      public T decodeLine(Bytes bytes) {
        return type.cast(line(bytes));
      }
    };
  }
}
