package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Values that code can change. What goes in is a copy. What comes out is the entry's own object
 * until it is given back, and is stored at the end of the call if it has changed.
 *
 * <p>Removals are not followed: an object whose entry is gone is not stored.
 */
@SuppressWarnings("ReferenceEquality") // Equal objects may belong to different entries.
final class TrackedValues<V> extends EntryValues<V> {
  /**
   * A collection may be larger than memory, so past this half are stored and let go. Those from the
   * start of the call stay, since a long loop may be adding to them.
   */
  private static final long MOST_BYTES = 32 << 20;

  private static final long BYTES_TO_TRACK_ONE = 128;

  /** An index pays only for more objects than this, and more searches. */
  private static final int FEW = 8;

  /** An object that was handed out. */
  private final class Tracked {
    private final byte[] key;
    private final V value;
    private final byte[] stored;
    private final long changesBefore = tree.changes();
    private boolean released;

    private Tracked(byte[] key, V value, byte[] stored) {
      this.key = key;
      this.value = value;
      this.stored = stored;
    }

    private long bytes() {
      return BYTES_TO_TRACK_ONE + key.length + stored.length;
    }
  }

  private final List<Tracked> all = new ArrayList<>();
  private long bytes;
  private int searches;

  // No key lies beyond these, so a scan in either direction needs no search.
  private byte[] lowest = PartTree.NOTHING;
  private byte[] highest = PartTree.NOTHING;

  // The latest of the first so many, for each key and each object.
  private Map<Bytes, Tracked> byKey = Map.of();
  private Map<Object, Tracked> byObject = Map.of();
  private int keysIndexed;
  private int objectsIndexed;

  final String name;
  final Originals<V> originals;

  TrackedValues(String name, PartTree tree, Codec<V> codec, LongSupplier time) {
    super(tree, codec, time);
    this.name = name;
    this.originals = new Originals<>(tree, this.codec);
  }

  @Override
  V read(ByteReader key, ByteReader value) {
    byte[] whole = Arrays.copyOf(key.array(), key.limit());
    // A cursor looks ahead, and the entry may have been replaced or removed since.
    ByteReader current = tree.isLent(value) ? value : tree.get(whole);
    return current == null ? codec.decode(value) : track(whole, current);
  }

  @Override
  V read(TreeNode found) {
    return track(found.key(), found.value());
  }

  @Override
  @Nullable V get(ByteWriter key) {
    ByteReader value = tree.get(key);
    return value == null ? null : track(key.toArray(), value);
  }

  private V track(byte[] key, ByteReader in) {
    if (all.isEmpty()) {
      lowest = highest = key;
    } else if (Arrays.compareUnsigned(key, highest) > 0) {
      highest = key;
    } else if (Arrays.compareUnsigned(key, lowest) < 0) {
      lowest = key;
    } else {
      Tracked known = at(key);
      if (known != null && !known.released) {
        return known.value;
      }
    }
    byte[] stored = Arrays.copyOfRange(in.array(), in.position(), in.limit());
    V value = codec.decode(in);
    add(new Tracked(key, value, stored));
    return value;
  }

  @Override
  void written(ByteWriter key, V value, ByteWriter encoded) {
    originals.addWritten(key, value, encoded);
    if (!all.isEmpty()) {
      Tracked replaced = at(key.toArray());
      release(replaced);
      if (replaced == null || replaced.value != value) {
        release(of(value));
      }
    }
  }

  private void release(@Nullable Tracked it) {
    if (it != null) {
      it.released = true;
    }
  }

  private void add(Tracked latest) {
    all.add(latest);
    bytes += latest.bytes();
    if (bytes > MOST_BYTES) {
      all.removeIf(it -> it.released);
      dropIndexes();
      count();
      if (bytes > MOST_BYTES * 3 / 4) {
        List<Tracked> middle = all.subList(all.size() / 4, all.size() * 3 / 4);
        middle.forEach(this::storeIfChanged);
        middle.forEach(it -> originals.addLetGo(it.key, it.value));
        middle.clear();
        count();
      }
    }
  }

  private void count() {
    bytes = all.stream().mapToLong(Tracked::bytes).sum();
  }

  private boolean searchesOneByOne() {
    return all.size() <= FEW || searches++ < FEW;
  }

  private @Nullable Tracked at(byte[] key) {
    if (searchesOneByOne()) {
      for (int i = all.size() - 1; i >= 0; i--) {
        if (Arrays.equals(all.get(i).key, key)) {
          return all.get(i);
        }
      }
      return null;
    }
    byKey = keysIndexed == 0 ? new HashMap<>() : byKey;
    for (; keysIndexed < all.size(); keysIndexed++) {
      byKey.put(Bytes.of(all.get(keysIndexed).key), all.get(keysIndexed));
    }
    return byKey.get(Bytes.of(key));
  }

  private @Nullable Tracked of(Object value) {
    if (searchesOneByOne()) {
      for (int i = all.size() - 1; i >= 0; i--) {
        if (all.get(i).value == value) {
          return all.get(i);
        }
      }
      return null;
    }
    byObject = objectsIndexed == 0 ? new IdentityHashMap<>() : byObject;
    for (; objectsIndexed < all.size(); objectsIndexed++) {
      byObject.put(all.get(objectsIndexed).value, all.get(objectsIndexed));
    }
    return byObject.get(value);
  }

  void storeChanges() {
    for (int i = 0; i < all.size(); i++) {
      storeIfChanged(all.get(i));
    }
  }

  /** Other bytes are no proof, since decoding alone may change a value, as a converter can. */
  private void storeIfChanged(Tracked it) {
    if (it.released || (it.changesBefore != tree.changes() && tree.get(it.key) == null)) {
      return;
    }
    ByteWriter encoded = codec.encode(it.value);
    if (!Arrays.equals(encoded.array(), 0, encoded.size(), it.stored, 0, it.stored.length)) {
      byte[] now = encoded.toArray();
      encoded = codec.encode(codec.decode(new ByteReader(it.stored)));
      if (!Arrays.equals(encoded.array(), 0, encoded.size(), now, 0, now.length)) {
        tree.put(it.key, time.getAsLong(), now);
      }
    }
    encoded.release();
  }

  /** Gives the objects that are their entries' own. */
  void findOwn(Consumer<V> own) {
    all.stream().filter(it -> !it.released).forEach(it -> own.accept(it.value));
  }

  void forget() {
    originals.forget();
    if (!all.isEmpty()) {
      all.clear();
      bytes = 0;
      searches = 0;
      dropIndexes();
    }
  }

  private void dropIndexes() {
    byKey = Map.of();
    byObject = Map.of();
    keysIndexed = 0;
    objectsIndexed = 0;
  }
}
