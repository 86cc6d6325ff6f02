package dev.reprise.formats.decoding;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.LineReader;
import org.jspecify.annotations.Nullable;

/** Reads a message's JSON, which unlike a line's may be spread over several. */
final class JsonDecoder<T> implements Decoder<T> {
  private final LineReader<T> reader;
  private final ByteReader in = new ByteReader();

  JsonDecoder(LineReader<T> reader) {
    this.reader = reader;
  }

  @Override
  public @Nullable T decode(Bytes bytes) {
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
