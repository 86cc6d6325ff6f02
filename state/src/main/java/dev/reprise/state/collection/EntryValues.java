package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Reads and writes the values of a list or a map. Each reading decodes anew. */
sealed class EntryValues<V> permits TrackedValues {
  final PartTree tree;
  final EntryCodec<V> codec;
  final LongSupplier time;

  EntryValues(PartTree tree, Codec<V> codec, LongSupplier time) {
    this.tree = tree;
    this.codec = new EntryCodec<>(codec);
    this.time = time;
  }

  /** The value that a {@link TreeCursor} has found. Its key may have been read already. */
  V read(ByteReader key, ByteReader value) {
    return codec.decode(value);
  }

  V read(TreeNode found) {
    return codec.decode(found.value());
  }

  @Nullable V get(ByteWriter key) {
    return codec.decodeOrNull(tree.get(key));
  }

  /** Is told of each value that has been written. */
  void written(ByteWriter key, V value, ByteWriter bytes) {}

  final void put(ByteWriter key, V value) {
    ByteWriter bytes = codec.encode(value);
    tree.put(key, time.getAsLong(), bytes.array(), 0, bytes.size());
    written(key, value, bytes);
    bytes.release();
  }

  /** Leaves the new entry's key in {@code key}. */
  final void append(ByteWriter key, V value) {
    ByteWriter bytes = codec.encode(value);
    key.clear();
    tree.append(key, PartTree.NOTHING, time.getAsLong(), bytes.array(), 0, bytes.size());
    written(key, value, bytes);
    bytes.release();
  }

  /** Returns the value that the key had, or null. */
  final @Nullable V remove(ByteWriter key) {
    V value = get(key);
    tree.remove(key);
    return value;
  }
}
