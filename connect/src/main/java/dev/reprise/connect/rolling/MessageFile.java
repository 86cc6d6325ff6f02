package dev.reprise.connect.rolling;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.reprise.api.Message;
import dev.reprise.api.connect.FileFormat;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.Compression;
import dev.reprise.formats.OutputFile;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A file in the format that the pipeline's code wrote. Each of its rows is one message. */
final class MessageFile implements FileFormat.Writer {
  private static final int PIECE_BYTES = 32 << 10;

  private final OutputFile records;
  private final OutputStream out;
  private final boolean isJson;
  private final ByteWriter line = new ByteWriter();

  MessageFile(OutputStream file, @Nullable Encoding encoding, Compression compression)
      throws IOException {
    isJson = encoding == null;
    records =
        new OutputFile(
            requireNonNullElse(encoding, new Encoding.Lines()),
            UUID.randomUUID().toString(),
            compression);
    out = encoding instanceof Encoding.Avro ? file : compression.around(file);
  }

  static Compression compression(@Nullable String name) {
    if (name != null && !name.matches("none|zstd|gzip")) {
      throw new IllegalArgumentException(
          "compression=%s is a bad option: compression takes none, zstd or gzip".formatted(name));
    }
    return name == null ? Compression.NONE : Compression.valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** An Avro file compresses its own blocks. */
  static String extension(@Nullable Encoding encoding, Compression compression) {
    return OutputFile.extension(encoding)
        + (encoding instanceof Encoding.Avro ? "" : compression.extension());
  }

  @Override
  public void write(List<? extends @Nullable Object> values) throws IOException {
    var message = (Message) requireNonNull(values.getFirst());
    if (isJson && (message.key() != null || message.value() == null)) {
      records.drainTo(out, 0);
      line.clear();
      MessageLines.write(MessageLines.NO_OFFSET, message, line);
      out.write(line.array(), 0, line.size());
    } else {
      records.accept("", message);
      records.drainTo(out, PIECE_BYTES);
    }
  }

  @Override
  public long bufferedBytes() {
    return PIECE_BYTES;
  }

  @Override
  public void close() throws IOException {
    try (out) {
      records.end();
      records.drainTo(out, 0);
    }
  }
}
