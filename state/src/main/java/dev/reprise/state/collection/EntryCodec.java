package dev.reprise.state.collection;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codec;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A codec for a collection's keys or values, with a buffer to encode them in. */
final class EntryCodec<T> {
  private final Codec<T> codec;
  private final ByteWriter bytes = new ByteWriter();

  EntryCodec(Codec<T> codec) {
    this.codec = codec;
  }

  /** The bytes last until the next call. */
  ByteWriter encode(T value) {
    bytes.release();
    codec.write(Objects.requireNonNull(value, "state can't hold null"), bytes);
    return bytes;
  }

  /** Puts a value in a tree. */
  void put(PartTree tree, ByteWriter key, long time, T value) {
    encode(value);
    tree.put(key, time, bytes.array(), 0, bytes.size());
    bytes.release();
  }

  T decode(ByteReader in) {
    return codec.read(in);
  }

  @Nullable T decodeOrNull(@Nullable ByteReader in) {
    return in == null ? null : codec.read(in);
  }

  /** Removes a key's value from a tree, and returns it or null. */
  @Nullable T remove(PartTree tree, ByteWriter key) {
    T value = decodeOrNull(tree.get(key));
    tree.remove(key);
    return value;
  }
}
