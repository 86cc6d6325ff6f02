package dev.reprise.connect.sink;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.host.Interrupts;
import dev.reprise.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a node's sinks share. Half of it gathers parts, and half holds those on their way to the
 * store. Output is never dropped, so a task waits when that half is full. What neither half is
 * using holds {@link KeptParts}.
 */
public final class OutputMemory {
  private static final int LARGEST_PART_CHUNKS = 64;
  private static final long LATELY_NANOS = 10_000_000_000L;

  private final ChunkPool chunks;
  private final KeptParts kept;
  private final AtomicLong gathering = new AtomicLong();
  private final int halfChunks;
  private final Semaphore uploading;
  private volatile long awaitedAt = System.nanoTime() - LATELY_NANOS;

  public OutputMemory(long bytes, KeptParts kept) {
    this.kept = kept;
    chunks = new ChunkPool(bytes);
    halfChunks = Math.clamp(bytes / 2 / ChunkPool.CHUNK_BYTES, 1, Integer.MAX_VALUE);
    uploading = new Semaphore(halfChunks, true);
  }

  /** Whether a task has lately had to wait for the store to take output. */
  public boolean isAwaited() {
    return uploading.hasQueuedThreads() || System.nanoTime() - awaitedAt < LATELY_NANOS;
  }

  ByteBuffer take() {
    if (chunks.used() >= 1) {
      kept.dropNewest();
    }
    gathering.incrementAndGet();
    return chunks.take();
  }

  /**
   * The size at which to cut a part. It falls as the memory fills, so busy sinks use what quiet
   * ones leave. Each part costs the store's calls, however small it is.
   */
  long partBytes() {
    long largest = Math.min(LARGEST_PART_CHUNKS, halfChunks / 2);
    // Whole chunks of a part go to a disk without a copy, and the last should be nearly full.
    long whole = Math.max(1, largest * (halfChunks - gathering.get()) / halfChunks);
    return whole * ChunkPool.CHUNK_BYTES - ChunkPool.CHUNK_BYTES / 4;
  }

  /**
   * Waits for room to upload a part, and returns whether so little is left that logs should give
   * way.
   */
  boolean beginUpload(int count) throws InterruptedException {
    boolean waits = uploading.availablePermits() < Math.min(count, halfChunks);
    Interrupts.outlastPause(() -> uploading.acquire(Math.min(count, halfChunks)));
    if (waits) {
      awaitedAt = System.nanoTime();
    }
    gathering.addAndGet(-count);
    return uploading.availablePermits() < Math.max(count, halfChunks / 2);
  }

  /** For chunks that went to the store in a pack, with no {@link #beginUpload}. */
  void endGathering(int count) {
    gathering.addAndGet(-count);
  }

  void endUpload(int count) {
    uploading.release(Math.min(count, halfChunks));
  }

  /** Takes back the chunks of a part whose upload has begun, once nothing reads them. */
  void free(List<ByteBuffer> part) {
    part.forEach(chunks::give);
  }

  /** The same, but not until the part has been published, or its memory is needed. */
  void keep(StoredObject object, List<ByteBuffer> part) {
    kept.keep(object, part, chunks::give);
  }

  void discard(List<ByteBuffer> part) {
    part.forEach(chunks::give);
    gathering.addAndGet(-part.size());
  }
}
