package dev.reprise.store;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Aligned native memory for one copy. Fresh pages cost more than the copy does, so large buffers
 * pass from one copy to the next, and are freed when none is under way.
 */
final class CopyBuffer implements AutoCloseable {
  private static final int LEAST_SHARED_BYTES = 256 << 10;

  // Guarded by the class.
  private static final List<CopyBuffer> FREE = new ArrayList<>();
  private static int lent;

  private final Arena arena;
  private final MemorySegment memory;

  private CopyBuffer(Arena arena, long bytes) {
    this.arena = arena;
    this.memory = arena.allocate(bytes, FileContent.PAGE);
  }

  @SuppressWarnings("MustBeClosedChecker") // The buffer closes its arena.
  static CopyBuffer of(long bytes) {
    if (bytes < LEAST_SHARED_BYTES) {
      return new CopyBuffer(Arena.ofConfined(), bytes);
    }
    CopyBuffer found = null;
    synchronized (CopyBuffer.class) {
      if (!FREE.isEmpty()) {
        found = FREE.removeLast();
        if (found.memory.byteSize() >= bytes) {
          lent++;
          return found;
        }
      }
    }
    if (found != null) {
      found.arena.close();
    }
    // Parts of one output differ a little in length.
    var made = new CopyBuffer(Arena.ofShared(), bytes + bytes / 8);
    synchronized (CopyBuffer.class) {
      lent++;
    }
    return made;
  }

  /** Its first bytes, which hold anything. */
  ByteBuffer first(long bytes) {
    return memory.asSlice(0, bytes).asByteBuffer();
  }

  @Override
  public void close() {
    List<CopyBuffer> unwanted = List.of(this);
    if (memory.byteSize() >= LEAST_SHARED_BYTES) {
      synchronized (CopyBuffer.class) {
        FREE.add(this);
        if (--lent > 0) {
          return;
        }
        unwanted = List.copyOf(FREE);
        FREE.clear();
      }
    }
    unwanted.forEach(buffer -> buffer.arena.close());
  }
}
