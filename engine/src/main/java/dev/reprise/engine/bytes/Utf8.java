package dev.reprise.engine.bytes;

/**
 * Strings as UTF-8. A lone surrogate, which UTF-8 can't hold and the JDK would turn into '?', gets
 * the three bytes that its code point would have (as in WTF-8), so every string survives.
 */
public final class Utf8 {
  private Utf8() {}

  /** Decodes what {@link #encode} wrote, or throws {@link Malformed}. */
  public static String decode(byte[] array, int from, int length) {
    int to = from + length;
    int at = from;
    while (at <= to - 8 && (LittleEndian.getLong(array, at) & LittleEndian.HIGH_BITS) == 0) {
      at += 8;
    }
    while (at < to && array[at] >= 0) {
      at++;
    }
    if (at == to) {
      return Ascii.string(array, from, length);
    }
    char[] chars = new char[length];
    int count = 0;
    for (at = from; at < to; ) {
      if (array[at] >= 0) {
        chars[count++] = (char) array[at++];
      } else {
        int point = codePointAt(array, at, to);
        if (point < 0) {
          throw new Malformed("a string is not UTF-8");
        }
        count += Character.toChars(point, chars, count);
        at += width(point);
      }
    }
    return new String(chars, 0, count);
  }

  /** The code point of the multi-byte sequence at an offset, or -1 if there is no valid one. */
  public static int codePointAt(byte[] array, int offset, int limit) {
    int width = Integer.numberOfLeadingZeros(~array[offset] << 24);
    if (width < 2 || width > 4 || width > limit - offset) {
      return -1;
    }
    int point = array[offset] & (0x7F >>> width);
    for (int i = 1; i < width; i++) {
      int next = array[offset + i];
      if ((next & 0xC0) != 0x80) {
        return -1;
      }
      point = point << 6 | (next & 0x3F);
    }
    return width(point) == width && point <= Character.MAX_CODE_POINT ? point : -1;
  }

  /** How many bytes a code point takes. */
  public static int width(int point) {
    return point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
  }

  public static boolean isSurrogate(int point) {
    return point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE;
  }

  /** How many bytes {@link #encode} writes. */
  public static long length(String text) {
    long bytes = 0;
    for (int i = 0; i < text.length(); ) {
      int point = text.codePointAt(i);
      bytes += width(point);
      i += Character.charCount(point);
    }
    return bytes;
  }

  public static void encode(String text, ByteWriter out) {
    for (int i = 0; i < text.length(); ) {
      int point = text.codePointAt(i);
      encode(point, out);
      i += Character.charCount(point);
    }
  }

  public static void encode(int point, ByteWriter out) {
    int last = point & 0x3F;
    int middle = point >>> 6 & 0x3F;
    if (point < 0x80) {
      out.writeByte(point);
    } else if (point < 0x800) {
      out.writeLowBytes(0x80C0 | point >>> 6 | last << 8, 2);
    } else if (point < 0x10000) {
      out.writeLowBytes(0x8080E0 | point >>> 12 | middle << 8 | last << 16, 3);
    } else {
      out.writeFixedInt(
          0x808080F0 | point >>> 18 | (point >>> 12 & 0x3F) << 8 | middle << 16 | last << 24);
    }
  }
}
