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
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Values that code can change. An object that a call has got or put stands for its entry until the
 * call ends, and is then stored again if it has changed.
 *
 * <p>It stands for at most one entry of a collection, which is the latest, since code may fill one
 * object again for each. Removals are not followed: an object whose entry is gone is not stored.
 */
@SuppressWarnings("ReferenceEquality") // Equal objects may stand for different entries.
final class TrackedValues<V> extends EntryValues<V> {
  /**
   * A collection may be larger than memory, so past this half are stored and let go. Those from the
   * start of the call stay, since a long loop may be adding to them.
   */
  private static final long MOST_BYTES = 32 << 20;

  private static final long BYTES_TO_TRACK_ONE = 128;

  /** Up to so many are searched one by one. */
  private static final int FEW = 8;

  /** An object that stands for an entry. */
  final class Tracked {
    private final Bytes key;
    private final V value;
    private final boolean wasRead;
    private final long changesBefore = tree.changes();
    private byte[] stored;
    private boolean superseded;
    private boolean appended;

    /** The entry of another collection that it was read from, and stands for while that lasts. */
    private TrackedValues<?>.@Nullable Tracked origin;

    private Tracked(byte[] key, V value, byte[] stored, boolean wasRead) {
      this.key = Bytes.of(key);
      this.value = value;
      this.stored = stored;
      this.wasRead = wasRead;
    }

    private boolean hasEntry() {
      return !superseded && tree.get(key.array()) != null;
    }

    private boolean standsForEntry() {
      return !superseded && (origin == null || !origin.hasEntry());
    }

    private long bytes() {
      return BYTES_TO_TRACK_ONE + key.length() + stored.length;
    }
  }

  private final ChangedEntries owner;
  private final List<Tracked> all = new ArrayList<>();
  private long bytes;

  // The latest of the first so many, for each key and each object.
  private Map<Bytes, Tracked> byKey = Map.of();
  private Map<Object, Tracked> byObject = Map.of();
  private int keysIndexed;
  private int objectsIndexed;

  TrackedValues(PartTree tree, Codec<V> codec, LongSupplier time, ChangedEntries owner) {
    super(tree, codec, time);
    this.owner = owner;
  }

  @Override
  V read(ByteReader key, ByteReader value) {
    return track(Arrays.copyOf(key.array(), key.limit()), value);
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
    Tracked known = at(Bytes.of(key));
    if (known != null && known.standsForEntry()) {
      return known.value;
    }
    byte[] stored = Arrays.copyOfRange(in.array(), in.position(), in.limit());
    V value = codec.decode(in);
    supersede(known);
    add(new Tracked(key, value, stored, true));
    return value;
  }

  @Override
  void written(ByteWriter key, V value, ByteWriter encoded, boolean appended) {
    Tracked known = at(Bytes.of(key));
    if (known != null && known.value == value && !known.superseded) {
      bytes += encoded.size() - known.stored.length;
      known.stored = encoded.toArray();
      return;
    }
    supersede(known);
    if (!owner.isKeysValue(value)) {
      supersede(of(value));
      var made = new Tracked(key.toArray(), value, encoded.toArray(), false);
      made.origin = owner.originOf(value, this);
      made.appended = appended;
      add(made);
    }
  }

  private void supersede(@Nullable Tracked earlier) {
    if (earlier != null) {
      earlier.superseded = true;
    }
  }

  private void add(Tracked latest) {
    all.add(latest);
    bytes += latest.bytes();
    if (bytes > MOST_BYTES) {
      List<Tracked> middle = all.subList(all.size() / 4, all.size() * 3 / 4);
      middle.forEach(this::storeIfChanged);
      middle.clear();
      bytes = all.stream().mapToLong(Tracked::bytes).sum();
      dropIndexes();
    }
  }

  private @Nullable Tracked at(Bytes key) {
    if (all.size() <= FEW) {
      for (int i = all.size() - 1; i >= 0; i--) {
        if (all.get(i).key.equals(key)) {
          return all.get(i);
        }
      }
      return null;
    }
    byKey = keysIndexed == 0 ? new HashMap<>() : byKey;
    for (; keysIndexed < all.size(); keysIndexed++) {
      byKey.put(all.get(keysIndexed).key, all.get(keysIndexed));
    }
    return byKey.get(key);
  }

  private @Nullable Tracked of(Object value) {
    if (all.size() <= FEW) {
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

  /** The entry that an object was read from, if it was one of this collection's. */
  @Nullable Tracked originOf(Object value) {
    Tracked known = of(value);
    return known != null && known.wasRead ? known : null;
  }

  void storeChanges() {
    for (int i = 0; i < all.size(); i++) {
      storeIfChanged(all.get(i));
    }
  }

  /** Other bytes are no proof, since decoding alone may change a value, as a converter can. */
  private void storeIfChanged(Tracked it) {
    if (!it.standsForEntry() || (it.changesBefore != tree.changes() && !it.hasEntry())) {
      return;
    }
    // A key's first value may be set only after a list has been given its past.
    if (it.appended && owner.isKeysValue(it.value)) {
      return;
    }
    ByteWriter encoded = codec.encode(it.value);
    if (!Arrays.equals(encoded.array(), 0, encoded.size(), it.stored, 0, it.stored.length)) {
      byte[] now = encoded.toArray();
      encoded = codec.encode(codec.decode(new ByteReader(it.stored)));
      if (!Arrays.equals(encoded.array(), 0, encoded.size(), now, 0, now.length) && it.hasEntry()) {
        tree.put(it.key.array(), time.getAsLong(), now);
      }
    }
    encoded.release();
  }

  void forget() {
    if (!all.isEmpty()) {
      all.clear();
      bytes = 0;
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
