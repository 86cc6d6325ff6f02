package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Keys;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The objects that {@link TrackedValues} has let go in one call. A change to one is not stored, so
 * it is looked for.
 */
final class Originals<V> {
  /** Past so many bytes of entries, an object is watched only while the function may hold it. */
  private static final long MOST_BYTES_HELD = 8 << 20;

  private static final long BYTES_TO_WATCH_ONE = 64;

  private final class Original {
    final byte[] key;
    final long hash;

    /** That of the entry, or null for an object that was put, which may then be changed freely. */
    final @Nullable Long storedHash;

    final @Nullable V held;
    final @Nullable WeakReference<V> loose;

    Original(byte[] key, V value, long hash, @Nullable Long storedHash) {
      this.key = key;
      this.hash = hash;
      this.storedHash = storedHash;
      this.held = bytes <= MOST_BYTES_HELD ? value : null;
      this.loose = held == null ? new WeakReference<>(value) : null;
    }

    @Nullable V value() {
      return loose == null ? held : loose.get();
    }
  }

  private final PartTree tree;
  private final EntryCodec<V> codec;
  private final List<Original> all = new ArrayList<>();
  private long bytes;
  private long bytesAtSweep;

  Originals(PartTree tree, EntryCodec<V> codec) {
    this.tree = tree;
    this.codec = codec;
  }

  /** Notes an object that has just been put, since it may be one that was let go. */
  void addWritten(ByteWriter key, V value, ByteWriter written) {
    if (!all.isEmpty()) {
      add(key.toArray(), value, hashOf(written), null, written.size());
    }
  }

  /** Watches an object whose entry is up to date, if it has one. */
  void addLetGo(byte[] key, V value) {
    ByteReader stored = tree.get(key);
    if (stored != null) {
      int size = stored.remaining();
      long storedHash = hashOf(stored);
      add(key, value, hashOf(codec.encode(value)), storedHash, size);
    }
  }

  private void add(byte[] key, V value, long hash, @Nullable Long storedHash, int size) {
    bytes += BYTES_TO_WATCH_ONE + size;
    all.add(new Original(key, value, hash, storedHash));
    if (bytes - bytesAtSweep > Math.max(MOST_BYTES_HELD, all.size() * BYTES_TO_WATCH_ONE / 2)) {
      all.removeIf(it -> it.loose != null && it.loose.refersTo(null));
      bytesAtSweep = bytes;
    }
  }

  /** Gives the objects that have changed, and whose entries are still as they were. */
  void findChanged(Consumer<Object> changed) {
    for (int i = 0; i < all.size(); i++) {
      Original each = all.get(i);
      V value = each.value();
      if (value != null && each.storedHash != null && !isAsStored(each, value)) {
        ByteReader stored = tree.get(each.key);
        if (stored != null && hashOf(stored) == each.storedHash) {
          changed.accept(value);
        }
      }
    }
  }

  /** Gives the objects that are as they were when they were last stored. */
  void findUnchanged(Consumer<V> unchanged) {
    for (Original each : all) {
      V value = each.value();
      if (value != null && isAsStored(each, value)) {
        unchanged.accept(value);
      }
    }
  }

  private boolean isAsStored(Original original, V value) {
    try {
      ByteWriter now = codec.encode(value);
      long hash = hashOf(now);
      now.release();
      return hash == original.hash;
    } catch (IllegalArgumentException | NullPointerException _) {
      return false; // It has been changed into something that can't be stored.
    }
  }

  private static long hashOf(ByteWriter bytes) {
    return Keys.hash(bytes.array(), 0, bytes.size());
  }

  private static long hashOf(ByteReader bytes) {
    return Keys.hash(bytes.array(), bytes.position(), bytes.remaining());
  }

  void forget() {
    all.clear();
    bytes = 0;
    bytesAtSweep = 0;
  }
}
