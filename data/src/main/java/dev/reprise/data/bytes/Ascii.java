package dev.reprise.data.bytes;

import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.data.bytes.LittleEndian.ONES;
import static dev.reprise.data.bytes.Unchecked.getInt;
import static dev.reprise.data.bytes.Unchecked.getLong;
import static dev.reprise.data.bytes.Unchecked.putInt;
import static dev.reprise.data.bytes.Unchecked.putLong;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Copies ASCII strings a word at a time. That takes a string's own array, which the JVM shows only
 * under {@code --add-opens java.base/java.lang=ALL-UNNAMED}, as nodes run. Elsewhere, such as in a
 * kept test, every string takes the path for strings that are not ASCII, and gives the same bytes.
 */
public final class Ascii {
  private static final @Nullable MethodHandle ARRAY;
  private static final @Nullable MethodHandle WRAP;

  /** Makes an array without first filling it with zeros, as the JDK does for its own strings. */
  private static final @Nullable MethodHandle BLANK;

  static {
    MethodHandle array = null;
    MethodHandle wrap = null;
    MethodHandle blank = null;
    try {
      var strings = MethodHandles.privateLookupIn(String.class, MethodHandles.lookup());
      array = strings.findGetter(String.class, "value", byte[].class);
      if ((boolean)
          strings.findStaticVarHandle(String.class, "COMPACT_STRINGS", boolean.class).get()) {
        wrap =
            strings.findConstructor(
                String.class, MethodType.methodType(void.class, byte[].class, byte.class));
      }
      blank =
          strings.findStatic(
              Class.forName("java.lang.StringConcatHelper"),
              "newArray",
              MethodType.methodType(byte[].class, int.class));
    } catch (ReflectiveOperationException e) {
      // The package is closed.
    }
    ARRAY = array;
    WRAP = wrap;
    BLANK = blank;
  }

  private Ascii() {}

  /** Makes a string of bytes that are known to be ASCII. */
  @SuppressWarnings("deprecation") // The only public constructor that is a plain copy.
  public static String string(byte[] array, int offset, int length) {
    return new String(array, 0, offset, length);
  }

  /** As {@link #string}, for 8 to 16 bytes that are known to be in the array. */
  public static String ofTwoWords(byte[] array, int offset, int length) {
    byte[] bytes = blank(length);
    putLong(bytes, 0, getLong(array, offset));
    putLong(bytes, length - 8L, getLong(array, (long) offset + length - 8));
    return wrap(bytes);
  }

  /** As {@link #string}, for the first bytes of a word, which are fewer than eight. */
  public static String ofWord(long word, int length) {
    byte[] bytes = blank(length);
    if (length >= 4) {
      putInt(bytes, 0, (int) word);
      putInt(bytes, length - 4L, (int) (word >>> (8 * (length - 4))));
    } else if (length > 0) {
      bytes[0] = (byte) word;
      bytes[length >> 1] = (byte) (word >>> (8 * (length >> 1)));
      bytes[length - 1] = (byte) (word >>> (8 * (length - 1)));
    }
    return wrap(bytes);
  }

  private static byte[] blank(int length) {
    try {
      return BLANK == null ? new byte[length] : (byte[]) BLANK.invokeExact(length);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static String wrap(byte[] bytes) {
    try {
      return WRAP == null
          ? string(bytes, 0, bytes.length)
          : (String) WRAP.invokeExact(bytes, (byte) 0);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  private static byte[] array(MethodHandle getter, String text) {
    try {
      return (byte[]) getter.invokeExact(text);
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Copies a string's characters to an array that has room for them, a byte each.
   *
   * @param json whether to give up also on characters that JSON escapes
   * @return false, leaving rubbish, if the string is not ASCII or can't be copied in this way
   */
  public static boolean copy(String text, byte[] to, int at, boolean json) {
    if (ARRAY == null) {
      return false;
    }
    byte[] from = array(ARRAY, text);
    int length = from.length;
    if (length != text.length()) { // Two bytes a character.
      return false;
    }
    // The first and last words overlap, so that no length needs a loop over its last bytes.
    if (length >= 8) {
      if (length <= 16) {
        long head = getLong(from, 0);
        long tail = getLong(from, length - 8L);
        putLong(to, at, head);
        putLong(to, (long) at + length - 8L, tail);
        return (json ? specialInJson(head) | specialInJson(tail) : unfit(head | tail, false)) == 0;
      }
    } else if (length >= 4) {
      int head = getInt(from, 0);
      int tail = getInt(from, length - 4L);
      putInt(to, at, head);
      putInt(to, (long) at + length - 4L, tail);
      return json
          ? specialInJson((long) head << 32 | Integer.toUnsignedLong(tail)) == 0
          : ((head | tail) & 0x80808080) == 0;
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
    return (unfit | unfit(getLong(from, from.length - 8L), json)) == 0;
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
