package dev.reprise.store.upload;

import dev.reprise.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A node's queue of writes to the store. */
public interface Uploads {
  /** Earlier priorities go first, and later ones back off when earlier ones slow down. */
  enum Priority {
    /** State or staged output that a commit or a task is waiting for. */
    CHECKPOINT,
    /** Output that is staged ahead of its barrier. */
    OUTPUT,
    COMPACTION,
    CAPTURE
  }

  /**
   * Queues a write, without blocking, and retries it until it lands or this queue is closed. The
   * buffers are in use until the result completes. A capture that meets a full store fails with
   * {@link dev.reprise.store.StoreFull} instead.
   *
   * <p>Cancelling the result withdraws the write. One that is under way completes only when its
   * present try ends, so that completion always means that the buffers are free.
   */
  CompletableFuture<StoredObject> put(Priority priority, String name, ByteBuffer... content);

  /**
   * As above, for a caller that took the checksum while the bytes were in its cache. Reading them
   * again from memory would cost more than writing them to a disk does.
   */
  default CompletableFuture<StoredObject> put(
      Priority priority, StoredObject object, ByteBuffer... content) {
    return put(priority, object.name(), content);
  }

  /** Chooses, among names that would all do, one that can be written soon. */
  default String name(Supplier<String> choices) {
    return choices.get();
  }

  /** Says that so many bytes of logs have been made, though they may be put much later. */
  default void logged(long bytes) {}

  /** The most bytes for an object of logs, which could hold a checkpoint up once it has begun. */
  default long mostLogBytes() {
    return Long.MAX_VALUE;
  }
}
