package dev.reprise.capture.buffer;

import dev.reprise.state.memory.HugePage;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Page-aligned off-heap buffers of one size, which a store can write without copying them. */
public final class ChunkPool {
  public static final int CHUNK_BYTES = 256 << 10;

  /** Just over the length that the launcher gives glibc. */
  public static final int LEAST_STREAMED_BYTES = 0x4140;

  private static final MethodHandle MEMCPY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("memcpy"),
              FunctionDescriptor.ofVoid(
                  ValueLayout.ADDRESS, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG),
              Linker.Option.critical(true));

  private final ArrayDeque<ByteBuffer> free = new ArrayDeque<>();
  private final long budget;
  private volatile long taken;

  public ChunkPool(long budgetBytes) {
    this.budget = Math.max(1, budgetBytes / CHUNK_BYTES);
  }

  /**
   * Appends bytes to a chunk. Only a device will read them, so a long run should pass the caches
   * by. The JVM's own copy can't do that, and glibc's does, above a length that the launcher sets.
   */
  public static void append(ByteBuffer chunk, byte[] bytes, int offset, int length) {
    if (length < LEAST_STREAMED_BYTES) {
      chunk.put(bytes, offset, length);
      return;
    }
    MemorySegment to = MemorySegment.ofBuffer(chunk).asSlice(0, length);
    try {
      MEMCPY.invokeExact(to, MemorySegment.ofArray(bytes).asSlice(offset, length), (long) length);
    } catch (Throwable e) {
      throw new IllegalStateException(e);
    }
    chunk.position(chunk.position() + length);
  }

  /** In chunks. */
  public long budget() {
    return budget;
  }

  /** The share of the budget that is in use. */
  public double used() {
    return share(taken);
  }

  /** The share of the budget that so many chunks are. */
  public double share(long chunks) {
    return (double) chunks / budget;
  }

  /** An empty chunk, or null if the budget is used up. */
  public synchronized @Nullable ByteBuffer tryTake() {
    return taken < budget ? take() : null;
  }

  /** An empty chunk, even past the budget. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the lock.
  public synchronized ByteBuffer take() {
    if (free.isEmpty()) {
      MemorySegment slab = HugePage.allocate();
      for (long at = 0; at < slab.byteSize(); at += CHUNK_BYTES) {
        free.push(slab.asSlice(at, CHUNK_BYTES).asByteBuffer());
      }
    }
    taken++;
    return free.pop();
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Writers hold the lock.
  public synchronized void give(ByteBuffer chunk) {
    taken--;
    free.push(chunk.clear());
  }
}
