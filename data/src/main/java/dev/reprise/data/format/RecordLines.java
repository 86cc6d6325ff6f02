package dev.reprise.data.format;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Records;
import org.jspecify.annotations.Nullable;

/** Decodes any of a source's lines: a record's own text, a message, or what stands for neither. */
public final class RecordLines<T> implements LineReader<T> {
  private final Decoder<T> decoder;
  private final MessageLines.Reader message = new MessageLines.Reader();

  public RecordLines(Decoder<T> decoder) {
    this.decoder = decoder;
  }

  /** Whether a line that starts so may be more than a record's own text. */
  public static boolean mayBeWrapped(byte first) {
    return (first | 1) == UnreadableLine.MARK;
  }

  public void context(Bytes context) {
    decoder.context(context);
  }

  @Override
  public @Nullable T read(ByteReader line) {
    if (UnreadableLine.enter(line)) {
      throw UnreadableLine.problem(line);
    }
    Bytes value = message.read(line).value();
    if (value != null && value.length() > Records.MAX_BYTES) {
      throw new BadLine(UnreadableLine.TOO_LONG);
    }
    if (decoder instanceof MessageDecoder<?, T> whole) {
      return whole.decode(message.message(), value);
    }
    return value == null ? null : decoder.decode(value);
  }
}
