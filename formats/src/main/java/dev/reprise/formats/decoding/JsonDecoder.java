package dev.reprise.formats.decoding;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.record.Rule;
import org.jspecify.annotations.Nullable;

/** Reads a message's JSON, which unlike a line's may be spread over several. */
final class JsonDecoder<T> implements Decoder<T> {
  private final LineReader<T> reader;
  private final ByteReader in = new ByteReader();
  private final boolean knowsIds;

  JsonDecoder(LineReader<T> reader, int rules) {
    this.reader = reader;
    this.knowsIds = Rule.SCHEMA_IDS.isIn(rules);
  }

  @Override
  public @Nullable T decode(Bytes bytes) {
    SchemaId id = knowsIds ? SchemaId.of(bytes) : null;
    return decodeLine(id == null ? bytes : objectAfter(id, bytes));
  }

  /** No JSON starts as an id does. Only an object is taken, since Avro can look like a number. */
  private static Bytes objectAfter(SchemaId id, Bytes bytes) {
    int from = bytes.from() + id.length();
    if (from == bytes.to() || bytes.array()[from] != '{') {
      throw new BadLine(
          "it starts as a schema registry's messages do, with the id %s, but no JSON object follows; read Avro with Format.avro(URL) and Protobuf with Format.protobuf(URL), and convert UTF-16 to UTF-8"
              .formatted(id));
    }
    return new Bytes(bytes.array(), from, bytes.to());
  }

  @Override
  public @Nullable T decodeLine(Bytes bytes) {
    byte[] array = bytes.array();
    if (bytes.to() < array.length && array[bytes.to()] == '\n') {
      // It lies in a line, so it has no line feed of its own and can be parsed in place.
      return reader.read(in.reset(array, bytes.from(), bytes.to() + 1));
    }
    byte[] line = bytes.toArray();
    for (int i = 0; i < line.length; i++) {
      line[i] = line[i] == '\n' ? (byte) '\r' : line[i]; // The same to JSON, but it ends no line.
    }
    return reader.read(in.reset(line, 0, line.length));
  }
}
