package dev.reprise.data.bytes;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.nio.ByteOrder;
import java.util.Objects;
import sun.misc.Unsafe;

/**
 * {@link LittleEndian} without bounds checks, for code that has checked its whole range once. A
 * check at each access was a third of a record's instructions. Offsets are longs, since a constant
 * that is added to one costs nothing, and to an int two instructions.
 *
 * <p>That takes {@code --sun-misc-unsafe-memory-access=allow}, as nodes run. Elsewhere every access
 * is checked after all, so that tests find a range that was wrong. The launcher turns it on, and a
 * JVM that only runs tests should leave it off. Its gain was not measured alone: with four other
 * changes it took a scan from 750 ns to 674 (journal/instructions-a-record.md).
 */
@SuppressWarnings("removal")
public final class Unchecked {
  /** Whether the JVM lets checks be left out. */
  public static final boolean ALLOWED =
      "allow".equals(System.getProperty("sun.misc.unsafe.memory.access"))
          && ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN);

  public static final int FEW_BYTES = 128;
  private static final Unsafe UNSAFE = find();
  private static final long BASE = Unsafe.ARRAY_BYTE_BASE_OFFSET;

  private Unchecked() {}

  private static Unsafe find() {
    try {
      var field = Unsafe.class.getDeclaredField("theUnsafe");
      field.setAccessible(true);
      return (Unsafe) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  /**
   * Reads a field, even in a package that is closed, and opens that to no other code. Unless this
   * is {@link #ALLOWED}, the JVM warns of it or refuses.
   */
  public static MethodHandle getter(Field field) throws ReflectiveOperationException {
    Class<?> type = field.getType().isPrimitive() ? field.getType() : Object.class;
    String name = type.getSimpleName();
    String method = "get" + Character.toUpperCase(name.charAt(0)) + name.substring(1);
    return MethodHandles.insertArguments(
        MethodHandles.lookup()
            .bind(UNSAFE, method, MethodType.methodType(type, Object.class, long.class)),
        1,
        UNSAFE.objectFieldOffset(field));
  }

  public static byte getByte(byte[] array, long at) {
    return ALLOWED ? UNSAFE.getByte(array, BASE + at) : array[Math.toIntExact(at)];
  }

  public static int getInt(byte[] array, long at) {
    return ALLOWED
        ? UNSAFE.getInt(array, BASE + at)
        : LittleEndian.getInt(array, Math.toIntExact(at));
  }

  public static long getLong(byte[] array, long at) {
    return ALLOWED
        ? UNSAFE.getLong(array, BASE + at)
        : LittleEndian.getLong(array, Math.toIntExact(at));
  }

  public static void putByte(byte[] array, long at, int value) {
    if (ALLOWED) {
      UNSAFE.putByte(array, BASE + at, (byte) value);
    } else {
      array[Math.toIntExact(at)] = (byte) value;
    }
  }

  public static void putInt(byte[] array, long at, int value) {
    if (ALLOWED) {
      UNSAFE.putInt(array, BASE + at, value);
    } else {
      LittleEndian.putInt(array, Math.toIntExact(at), value);
    }
  }

  public static void putLong(byte[] array, long at, long value) {
    if (ALLOWED) {
      UNSAFE.putLong(array, BASE + at, value);
    } else {
      LittleEndian.putLong(array, Math.toIntExact(at), value);
    }
  }

  /**
   * The last one to eight bytes of an array, from an offset that is a multiple of eight, and zeros.
   * An array's elements start at a multiple of four bytes, and its object ends at a multiple of
   * eight, so its last four-byte group is always within the object. The high half of a short word
   * lies over the low one, so that its length takes no branch.
   */
  public static long getLastWord(byte[] array, int at) {
    int count = array.length - at;
    if (!ALLOWED) {
      Objects.checkIndex(count - 1, Long.BYTES);
      return LittleEndian.getPartialLong(array, at, count);
    }
    long high = UNSAFE.getInt(array, BASE + at + ((count - 1) & 4));
    long word = high << 32 | Integer.toUnsignedLong(UNSAFE.getInt(array, BASE + at));
    return word & (-1L >>> (-8 * count));
  }

  /** Sets the bytes that {@link #getLastWord} gets. */
  public static void putLastWord(byte[] array, int at, long word) {
    int count = array.length - at;
    if (!ALLOWED) {
      for (int i = Objects.checkIndex(count - 1, Long.BYTES); i >= 0; i--) {
        array[at + i] = (byte) (word >>> (8 * i));
      }
    } else {
      UNSAFE.putInt(array, BASE + at + ((count - 1) & 4), (int) (word >>> 32));
      UNSAFE.putInt(array, BASE + at, (int) word);
    }
  }

  /** Whether a range is short but not empty, and the array goes on to the end of its last word. */
  public static boolean hasFewWords(byte[] array, int offset, int length) {
    return (offset | (length - 1) | (FEW_BYTES - length) | (array.length - 7 - length - offset))
        >= 0;
  }

  /**
   * Where the last word of so many bytes starts. A loop should run until it equals this: the JIT
   * would unroll one that counted up to it, which takes longer to enter than a few words take.
   */
  public static long lastWord(int length) {
    return (length - 1L) & -8;
  }

  /** The word at an address outside the heap. Only if {@link #ALLOWED}. */
  public static long load(long address) {
    return UNSAFE.getLong(address);
  }

  /** Copies from outside the heap to an array. Only if {@link #ALLOWED}. */
  public static void load(long address, byte[] to, int offset, int length) {
    UNSAFE.copyMemory(
        null, address, to, BASE + Objects.checkFromIndexSize(offset, length, to.length), length);
  }

  /** Copies the other way. Only if {@link #ALLOWED}. */
  public static void store(long address, byte[] from, int offset, int length) {
    UNSAFE.copyMemory(
        from,
        BASE + Objects.checkFromIndexSize(offset, length, from.length),
        null,
        address,
        length);
  }

  /** Sets the word at an address outside the heap. Only if {@link #ALLOWED}. */
  public static void store(long address, long value) {
    UNSAFE.putLong(address, value);
  }
}
