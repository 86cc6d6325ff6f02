package dev.reprise.host;

import java.lang.ref.SoftReference;
import java.util.ArrayDeque;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Heap buffers that pass from one use to the next. A new one would outlive young collections, each
 * of which copies it while every task stands still. There are never more than were once in use
 * together, and the collector may take them back.
 */
public final class SpareBuffers<T> {
  private final long most;
  private SoftReference<@Nullable ArrayDeque<T>> spare = new SoftReference<>(null);

  public SpareBuffers() {
    this(Long.MAX_VALUE);
  }

  /** Keeps at most so many. */
  public SpareBuffers(long most) {
    this.most = most;
  }

  /** A buffer with any content. Spares that are passed over as unfit are dropped. */
  public T take(Predicate<T> fits, Supplier<T> fresh) {
    for (T buffer; (buffer = poll()) != null; ) {
      if (fits.test(buffer)) {
        return buffer;
      }
    }
    return fresh.get();
  }

  /** The buffer that was given back last, or null. */
  public synchronized @Nullable T poll() {
    ArrayDeque<T> kept = spare.get();
    return kept == null ? null : kept.pollLast();
  }

  public synchronized void give(T buffer) {
    ArrayDeque<T> kept = spare.get();
    if (kept == null) {
      kept = new ArrayDeque<>();
      spare = new SoftReference<>(kept);
    }
    if (kept.size() < most) {
      kept.addLast(buffer);
    }
  }
}
