package dev.reprise.engine.state.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.reprise.engine.bytes.LittleEndian;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Memory outside the heap, by address. Nothing here checks that an address is valid. */
final class Native {
  /** One constant segment over all addresses lets the compiler drop its liveness checks. */
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

  private static final VarHandle INT =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();
  private static final VarHandle LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN).varHandle();

  private static final MethodHandle MALLOC =
      libc("malloc", FunctionDescriptor.of(JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = libc("free", FunctionDescriptor.ofVoid(JAVA_LONG));
  private static final int MADV_HUGEPAGE = 14;

  private Native() {}

  private static MethodHandle libc(String name, FunctionDescriptor signature) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
  }

  /** Unlike an arena, this leaves the memory untouched, so it is not resident until it is used. */
  static long allocate(long bytes) {
    long address;
    try {
      address = (long) MALLOC.invokeExact(bytes);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    if (address == 0) {
      throw new OutOfMemoryError("no memory for " + bytes + " bytes of state");
    }
    return address;
  }

  static void free(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Asks Linux for huge pages. It may decline, which costs only speed. */
  static void adviseHugePages(long address, long bytes) {
    if (System.getProperty("os.name").equals("Linux")) {
      try {
        var signature = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        int _ = (int) libc("madvise", signature).invokeExact(address, bytes, MADV_HUGEPAGE);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }
  }

  static int getInt(long address) {
    return (int) INT.get(ALL, address);
  }

  static long getLong(long address) {
    return (long) LONG.get(ALL, address);
  }

  static void putInt(long address, int value) {
    INT.set(ALL, address, value);
  }

  static void putLong(long address, long value) {
    LONG.set(ALL, address, value);
  }

  static void read(long address, byte[] to, int offset, int length) {
    if (!isFewWords(length)) {
      MemorySegment.copy(ALL, JAVA_BYTE, address, to, offset, length);
      return;
    }
    int last = length - 8;
    int second = Math.min(8, last);
    int third = Math.min(16, last);
    LittleEndian.putLong(to, offset, getLong(address));
    LittleEndian.putLong(to, offset + second, getLong(address + second));
    LittleEndian.putLong(to, offset + third, getLong(address + third));
    LittleEndian.putLong(to, offset + last, getLong(address + last));
  }

  static void write(long address, byte[] from, int offset, int length) {
    if (!isFewWords(length)) {
      MemorySegment.copy(from, offset, ALL, JAVA_BYTE, address, length);
      return;
    }
    int last = length - 8;
    int second = Math.min(8, last);
    int third = Math.min(16, last);
    putLong(address, LittleEndian.getLong(from, offset));
    putLong(address + second, LittleEndian.getLong(from, offset + second));
    putLong(address + third, LittleEndian.getLong(from, offset + third));
    putLong(address + last, LittleEndian.getLong(from, offset + last));
  }

  /** Four words that may overlap copy most keys and values, with no call and no branch on size. */
  private static boolean isFewWords(int length) {
    return length >= 8 && length <= 32;
  }

  static void copy(long from, long to, int length) {
    MemorySegment.copy(ALL, from, ALL, to, length);
  }

  static void zero(long address, int length) {
    ALL.asSlice(address, length).fill((byte) 0);
  }

  static ByteBuffer buffer(long address, int length) {
    return ALL.asSlice(address, length).asByteBuffer();
  }

  /** Compares bytes. The word at {@code address} must be readable even if they are fewer. */
  static boolean matches(long address, byte[] bytes, int offset, int length) {
    if (length < 8) {
      return LittleEndian.lowBytes(getLong(address), length)
          == LittleEndian.getPartialLong(bytes, offset, length);
    }
    int last = length - 8;
    long difference = getLong(address) ^ LittleEndian.getLong(bytes, offset);
    for (int i = 8; i < last; i += 8) {
      difference |= getLong(address + i) ^ LittleEndian.getLong(bytes, offset + i);
    }
    return (difference | (getLong(address + last) ^ LittleEndian.getLong(bytes, offset + last)))
        == 0;
  }
}
