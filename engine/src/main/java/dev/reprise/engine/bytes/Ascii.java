package dev.reprise.engine.bytes;

import static dev.reprise.engine.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.engine.bytes.LittleEndian.ONES;
import static dev.reprise.engine.bytes.LittleEndian.getInt;
import static dev.reprise.engine.bytes.LittleEndian.getLong;
import static dev.reprise.engine.bytes.LittleEndian.putInt;
import static dev.reprise.engine.bytes.LittleEndian.putLong;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * Copies ASCII strings a word at a time. That takes a string's own array, which the JVM shows only
 * under {@code --add-opens java.base/java.lang=ALL-UNNAMED}, as nodes run. Elsewhere, such as in a
 * kept test, every string takes the path for strings that are not ASCII, and gives the same bytes.
 */
public final class Ascii {
  private static final @Nullable VarHandle ARRAY = findArray();

  private Ascii() {}

  private static @Nullable VarHandle findArray() {
    try {
      return MethodHandles.privateLookupIn(String.class, MethodHandles.lookup())
          .findVarHandle(String.class, "value", byte[].class);
    } catch (ReflectiveOperationException e) {
      return null;
    }
  }

  /** Makes a string of bytes that are known to be ASCII. */
  @SuppressWarnings("deprecation") // The only constructor that is a plain copy.
  public static String string(byte[] array, int offset, int length) {
    return new String(array, 0, offset, length);
  }

  /**
   * Copies a string's characters to an array, a byte each.
   *
   * @param json whether to give up also on characters that JSON escapes
   * @return false, leaving rubbish, if the string is not ASCII or can't be copied in this way
   */
  public static boolean copy(String text, byte[] to, int at, boolean json) {
    if (ARRAY == null) {
      return false;
    }
    byte[] from = (byte[]) ARRAY.get(text);
    int length = from.length;
    if (length != text.length()) { // Two bytes a character.
      return false;
    }
    // The first and last words overlap, so that no length needs a loop over its last bytes.
    if (length >= 4 && length <= 8) {
      int head = getInt(from, 0);
      int tail = getInt(from, length - 4);
      putInt(to, at, head);
      putInt(to, at + length - 4, tail);
      return unfit((long) head << 32 | Integer.toUnsignedLong(tail), json) == 0;
    }
    if (length >= 8 && length <= 16) {
      long head = getLong(from, 0);
      long tail = getLong(from, length - 8);
      putLong(to, at, head);
      putLong(to, at + length - 8, tail);
      return (unfit(head, json) | unfit(tail, json)) == 0;
    }
    return copyAnyLength(from, to, at, json);
  }

  private static boolean copyAnyLength(byte[] from, byte[] to, int at, boolean json) {
    long unfit = 0;
    if (from.length < 8) {
      for (int i = 0; i < from.length; i++) {
        unfit |= unfit((from[i] & 0xFF) * ONES, json);
        to[at + i] = from[i];
      }
      return unfit == 0;
    }
    for (int i = 0; i < from.length - 8; i += 8) {
      unfit |= unfit(getLong(from, i), json);
    }
    System.arraycopy(from, 0, to, at, from.length);
    return (unfit | unfit(getLong(from, from.length - 8), json)) == 0;
  }

  private static long unfit(long word, boolean json) {
    return json ? specialInJson(word) : word & HIGH_BITS;
  }

  /**
   * Sets the top bit of the word's first quote, backslash, control character or byte that is not
   * ASCII. Those of later bytes mean nothing.
   */
  public static long specialInJson(long word) {
    // Flipping bit 1 moves the quote (0x22) to 0x20, next to the control characters.
    long quoteOrControl = (word ^ 0x02 * ONES) - 0x21 * ONES;
    long backslash = (word ^ '\\' * ONES) - ONES;
    return (quoteOrControl | backslash | word) & HIGH_BITS;
  }
}
