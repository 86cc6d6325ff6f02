package dev.reprise.engine.json;

import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.Utf8;
import java.util.HexFormat;

/** Writes JSON's scalar values. Generated writers call these methods by name. */
final class JsonOutput {
  private static final long ZEROS = 0x3030303030303030L;
  private static final long EIGHT_DIGITS = 100_000_000;

  private JsonOutput() {}

  static void writeAscii(String text, ByteWriter out) {
    for (int i = 0; i < text.length(); i++) {
      out.writeByte(text.charAt(i));
    }
  }

  static void writeBoolean(boolean value, ByteWriter out) {
    writeAscii(value ? "true" : "false", out);
  }

  static void writeInt(int value, ByteWriter out) {
    writeLong(value, out);
  }

  static void writeLong(long value, ByteWriter out) {
    if (value < 0 || value >= EIGHT_DIGITS * EIGHT_DIGITS) {
      writeRareLong(value, out);
    } else if (value < EIGHT_DIGITS) {
      writeWithoutZeros(value, out);
    } else {
      long high = value / EIGHT_DIGITS;
      writeWithoutZeros(high, out);
      out.writeFixedLong(digits(value - high * EIGHT_DIGITS) | ZEROS);
    }
  }

  private static void writeRareLong(long value, ByteWriter out) {
    if (value < 0 && value > -EIGHT_DIGITS) {
      out.writeByte('-');
      writeWithoutZeros(-value, out);
    } else {
      writeLong(value / EIGHT_DIGITS, out);
      out.writeFixedLong(digits(Math.abs(value % EIGHT_DIGITS)) | ZEROS);
    }
  }

  private static void writeWithoutZeros(long value, ByteWriter out) {
    long digits = digits(value);
    int zeroBits = Long.numberOfTrailingZeros(digits | 1L << 56) & ~7;
    out.writeLowBytes((digits | ZEROS) >>> zeroBits, 8 - (zeroBits >>> 3));
  }

  /** Splits a number below 10^8 into a digit a byte, by halving all lanes of a word at once. */
  private static long digits(long value) {
    long high = (value * 109_951_163) >>> 40; // value / 10,000
    long fours = high | (value - high * 10_000) << 32;
    high = ((fours * 10_486) >>> 20) & 0x0000007F0000007FL; // each / 100
    long twos = high | (fours - high * 100) << 16;
    high = ((twos * 103) >>> 10) & 0x000F000F000F000FL; // each / 10
    return high | (twos - high * 10) << 8;
  }

  static void writeFloat(float value, ByteWriter out) {
    writeReal(Float.toString(value), Float.isFinite(value), out);
  }

  static void writeDouble(double value, ByteWriter out) {
    writeReal(Double.toString(value), Double.isFinite(value), out);
  }

  private static void writeReal(String text, boolean finite, ByteWriter out) {
    if (finite) {
      writeAscii(text, out);
    } else {
      writeString(text, out);
    }
  }

  static void writeString(String value, ByteWriter out) {
    int length = value.length();
    byte[] array = out.reserve(length + 2);
    int at = out.size();
    for (int i = 0; i < length; i++) {
      char next = value.charAt(i);
      if ((char) ((next ^ 2) - 0x21) >= 0x5F || next == '\\') {
        writeAnyString(value, out);
        return;
      }
      array[at + 1 + i] = (byte) next;
    }
    array[at] = '"';
    array[at + 1 + length] = '"';
    out.size(at + length + 2);
  }

  private static void writeAnyString(String value, ByteWriter out) {
    out.writeByte('"');
    for (int i = 0; i < value.length(); ) {
      int point = value.codePointAt(i);
      i += Character.charCount(point);
      if (point < ' ' || point == '"' || point == '\\' || Utf8.isSurrogate(point)) {
        writeEscape((char) point, out);
      } else {
        Utf8.encode(point, out);
      }
    }
    out.writeByte('"');
  }

  private static void writeEscape(char unit, ByteWriter out) {
    out.writeByte('\\');
    int simple = "\"\\\b\f\n\r\t".indexOf(unit);
    if (simple >= 0) {
      out.writeByte("\"\\bfnrt".charAt(simple));
    } else {
      writeAscii("u" + HexFormat.of().withUpperCase().toHexDigits(unit), out);
    }
  }
}
