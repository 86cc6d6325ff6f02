package dev.reprise.state.offheap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Memory outside the heap, by address. Nothing here checks that an address is valid. */
public final class Native {
  /** One constant segment over all addresses lets the compiler drop its liveness checks. */
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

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
  public static long allocate(long bytes) {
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

  public static void free(long address) {
    try {
      FREE.invokeExact(address);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
  }

  /** Asks Linux for huge pages. It may decline, which costs only speed. */
  public static void adviseHugePages(long address, long bytes) {
    if (System.getProperty("os.name").equals("Linux")) {
      try {
        var signature = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
        int _ = (int) libc("madvise", signature).invokeExact(address, bytes, MADV_HUGEPAGE);
      } catch (Throwable e) {
        throw new IllegalStateException(e);
      }
    }
  }

  public static long getLong(long address) {
    return Unchecked.ALLOWED ? Unchecked.load(address) : (long) LONG.get(ALL, address);
  }

  public static void putLong(long address, long value) {
    if (Unchecked.ALLOWED) {
      Unchecked.store(address, value);
    } else {
      LONG.set(ALL, address, value);
    }
  }

  /** Copies bytes to an array. The rest of the last word may be copied too. */
  public static void readWords(long address, byte[] to, int offset, int length) {
    if (!Unchecked.hasFewWords(to, offset, length)) {
      read(address, to, offset, length);
      return;
    }
    long last = Unchecked.lastWord(length);
    Unchecked.putLong(to, offset + last, getLong(address + last));
    for (long at = 0; at != last; at += 8) {
      Unchecked.putLong(to, offset + at, getLong(address + at));
    }
  }

  private static void read(long address, byte[] to, int offset, int length) {
    if (Unchecked.ALLOWED) {
      Unchecked.load(address, to, offset, length);
    } else if (length > 0) {
      MemorySegment.copy(ALL, JAVA_BYTE, address, to, offset, length);
    }
  }

  /** As {@link #write}, but it may fill the last word. */
  public static void writeWords(long address, byte[] from, int offset, int length) {
    if (!Unchecked.hasFewWords(from, offset, length)) {
      write(address, from, offset, length);
      return;
    }
    long last = Unchecked.lastWord(length);
    putLong(address + last, Unchecked.getLong(from, offset + last));
    for (long at = 0; at != last; at += 8) {
      putLong(address + at, Unchecked.getLong(from, offset + at));
    }
  }

  public static void write(long address, byte[] from, int offset, int length) {
    if (Unchecked.ALLOWED) {
      Unchecked.store(address, from, offset, length);
    } else if (length > 0) {
      MemorySegment.copy(from, offset, ALL, JAVA_BYTE, address, length);
    }
  }

  /** Copies bytes, and the rest of their last word. */
  public static void copyWords(long from, long to, int length) {
    if (length == 0 || length > Unchecked.FEW_BYTES) {
      MemorySegment.copy(ALL, from, ALL, to, length);
      return;
    }
    long last = Unchecked.lastWord(length);
    putLong(to + last, getLong(from + last));
    for (long at = 0; at != last; at += 8) {
      putLong(to + at, getLong(from + at));
    }
  }

  public static void zero(long address, int length) {
    ALL.asSlice(address, length).fill((byte) 0);
  }

  public static ByteBuffer buffer(long address, int length) {
    return ALL.asSlice(address, length).asByteBuffer();
  }

  /** Compares bytes. A word at {@code address} must be readable even if they are fewer. */
  public static boolean matches(long address, byte[] bytes, int offset, int length) {
    if ((offset | (length - 1) | (bytes.length - 7 - length - offset)) < 0) {
      return matchesAtEnd(address, bytes, offset, length);
    }
    long last = Unchecked.lastWord(length);
    long difference =
        (getLong(address + last) ^ Unchecked.getLong(bytes, offset + last)) << (-8 * length);
    for (long at = 0; at != last; at += 8) {
      difference |= getLong(address + at) ^ Unchecked.getLong(bytes, offset + at);
    }
    return difference == 0;
  }

  private static boolean matchesAtEnd(long address, byte[] bytes, int offset, int length) {
    int at = 0;
    long difference = 0;
    for (; length - at > 8; at += 8) {
      difference |= getLong(address + at) ^ LittleEndian.getLong(bytes, offset + at);
    }
    long last =
        getLong(address + at) ^ LittleEndian.getPartialLong(bytes, offset + at, length - at);
    return (difference | LittleEndian.lowBytes(last, length - at)) == 0;
  }
}
