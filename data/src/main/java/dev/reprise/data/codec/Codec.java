package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import org.apache.avro.Schema;

/** A type's canonical Avro encoding: equal values give equal bytes. Codecs are thread-safe. */
public interface Codec<T> {
  Schema schema();

  void write(T value, ByteWriter out);

  T read(ByteReader in);
}
