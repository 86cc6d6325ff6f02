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

  T decode(ByteReader in) {
    return codec.read(in);
  }

  @Nullable T decodeOrNull(@Nullable ByteReader in) {
    return in == null ? null : codec.read(in);
  }
}
