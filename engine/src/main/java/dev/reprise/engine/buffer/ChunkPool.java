package dev.reprise.engine.buffer;

import dev.reprise.engine.state.memory.HugePage;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Page-aligned off-heap buffers of one size, which a store can write without copying them. */
public final class ChunkPool {
  public static final int CHUNK_BYTES = 256 << 10;

  private final ArrayDeque<ByteBuffer> free = new ArrayDeque<>();
  private final long budget;
  private volatile long taken;

  public ChunkPool(long budgetBytes) {
    this.budget = Math.max(1, budgetBytes / CHUNK_BYTES);
  }

  /** The share of the budget that is in use. */
  public double used() {
    return share(taken);
  }

  /** The share of the budget that so many chunks are. */
  public double share(long chunks) {
    return (double) chunks / budget;
  }

  /** An empty chunk, or null if that share of the budget is in use. */
  public synchronized @Nullable ByteBuffer takeBelow(double share) {
    return used() < share ? take() : null;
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
