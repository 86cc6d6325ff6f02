package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteWriter;

/** Writes numbers in text other than JSON, as fast as in JSON. */
public final class DecimalText {
  /** Twenty-one characters, which are put a word at a time. */
  private static final int ROOM = 32;

  private DecimalText() {}

  public static void write(long value, ByteWriter out) {
    out.size(JsonOutput.putLong(value, out.reserve(ROOM), out.size()));
  }

  /** How many characters a number has. */
  public static int length(long value) {
    if (value <= 0) {
      return Long.toString(value).length();
    }
    int least = ((Long.SIZE - Long.numberOfLeadingZeros(value)) * 1233) >>> 12; // Times log 2.
    return value < JsonOutput.POWERS[least] ? least : least + 1;
  }

  /** Writes a number that is not negative, with a point before its last 0 to 18 digits. */
  public static void write(long digits, int scale, ByteWriter out) {
    out.size(JsonOutput.putScaled(digits, scale, out.reserve(ROOM), out.size()));
  }

  /** Writes a number that has at most {@code digits}, with zeros before it if it has fewer. */
  public static void writePadded(long value, int digits, ByteWriter out) {
    out.size(JsonOutput.putPadded(value, digits, out.reserve(ROOM), out.size()));
  }

  /** Writes seconds since 1970 as {@code 2027-01-31T03:00:00}. The year must have four digits. */
  public static void writeDateAndTime(long seconds, char between, ByteWriter out) {
    out.size(JsonOutput.putDateAndTime(seconds, between, out.reserve(ROOM), out.size()));
  }
}
