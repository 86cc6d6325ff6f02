package dev.reprise.state.run;

import java.lang.ref.SoftReference;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Large buffers that flushes and compactions pass on to each other. A new one would outlive several
 * young collections, each of which copies it while every task stands still. There are never more
 * than were once in use together, and the collector may take them back.
 */
final class SpareBuffers<T> {
  private final Deque<SoftReference<T>> spare = new ConcurrentLinkedDeque<>();

  /** A buffer with any content. Spares that are passed over as unfit are dropped. */
  T take(Predicate<T> fits, Supplier<T> fresh) {
    for (SoftReference<T> next; (next = spare.pollFirst()) != null; ) {
      T buffer = next.get();
      if (buffer != null && fits.test(buffer)) {
        return buffer;
      }
    }
    return fresh.get();
  }

  void give(T buffer) {
    spare.addFirst(new SoftReference<>(buffer));
  }
}
