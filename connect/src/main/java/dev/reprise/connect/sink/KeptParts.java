package dev.reprise.connect.sink;

import dev.reprise.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Staged parts that stay in memory until their epoch commits, so that a connector's sink need not
 * read them back. They only use memory that nothing else wants: the store has them too.
 */
public final class KeptParts {
  /** A part that waits longer was rolled back, or has been sent from elsewhere. */
  private static final long LIFE_MILLIS = 60_000;

  private record Kept(List<ByteBuffer> chunks, Consumer<ByteBuffer> free, long sinceMillis) {}

  private final SequencedMap<StoredObject, Kept> parts = new LinkedHashMap<>();
  private final LongSupplier millis;

  KeptParts(LongSupplier millis) {
    this.millis = millis;
  }

  /** {@code free} is given each chunk once it is no longer kept. */
  synchronized void keep(StoredObject part, List<ByteBuffer> chunks, Consumer<ByteBuffer> free) {
    parts.put(part, new Kept(chunks, free, millis.getAsLong()));
  }

  /** Moves a part to the start of an array, and returns whether it was here. */
  boolean moveInto(StoredObject part, byte[] array) {
    Kept kept;
    synchronized (this) {
      kept = parts.remove(part);
    }
    if (kept == null) {
      return false;
    }
    var into = ByteBuffer.wrap(array);
    kept.chunks.forEach(into::put);
    kept.chunks.forEach(kept.free);
    return true;
  }

  /** Frees the part that will be needed last, if there is one. */
  synchronized void dropNewest() {
    Map.Entry<StoredObject, Kept> newest = parts.pollLastEntry();
    if (newest != null) {
      newest.getValue().chunks.forEach(newest.getValue().free);
    }
  }

  synchronized void dropExpired() {
    while (!parts.isEmpty()
        && millis.getAsLong() - parts.firstEntry().getValue().sinceMillis > LIFE_MILLIS) {
      Kept oldest = parts.pollFirstEntry().getValue();
      oldest.chunks.forEach(oldest.free);
    }
  }
}
