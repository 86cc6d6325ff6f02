package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.api.Message;
import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericDatumWriter;
import org.jspecify.annotations.Nullable;

/** Lays published values out as a file, whose bytes follow from them and its name alone. */
public final class OutputFile implements Sink.Receiver {
  private final Encoding encoding;
  private final Compression compression;
  private final ByteWriter out = new ByteWriter();
  private final @Nullable DataFileWriter<?> container;

  public OutputFile(Encoding encoding, String name, Compression compression) throws IOException {
    this.encoding = encoding;
    this.compression = compression;
    if (encoding instanceof Encoding.Csv csv && csv.header() != null) {
      out.write((csv.header() + "\n").getBytes(UTF_8));
    }
    container =
        encoding instanceof Encoding.Avro avro
            ? container(PublishedSchema.of(avro.schema(), avro.published()), name)
            : null;
  }

  public static String extension(@Nullable Encoding encoding) {
    return switch (encoding) {
      case null -> ".jsonl";
      case Encoding.Lines _ -> ".txt";
      case Encoding.Csv _ -> ".csv";
      case Encoding.Avro _ -> ".avro";
      case Encoding.Delimited _, Encoding.Protobuf _, Encoding.Registered _ -> ".bin";
    };
  }

  private DataFileWriter<?> container(String schema, String name) throws IOException {
    var stream =
        new OutputStream() {
          @Override
          public void write(int value) {
            out.writeByte(value);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            out.write(bytes, offset, length);
          }
        };
    byte[] marker = Hashing.murmur3_128().hashCharsTo128Bits(name).toByteArray();
    var writer = new DataFileWriter<>(new GenericDatumWriter<>());
    return (compression == Compression.NONE ? writer : writer.setCodec(compression.avroCodec()))
        .create(AvroDecoder.lenientParser().parse(schema), stream, marker);
  }

  /** A file has no place for a key, headers or a tombstone. */
  @Override
  public void accept(String id, Message message) throws IOException {
    byte[] value = message.value();
    if (value == null) {
      return;
    }
    if (container != null) {
      container.appendEncoded(ByteBuffer.wrap(value));
    } else if (encoding instanceof Encoding.Lines || encoding instanceof Encoding.Csv) {
      out.write(value);
      out.writeByte('\n');
    } else {
      out.writeVarint(value.length);
      out.write(value);
    }
  }

  /**
   * Hands the bytes so far over, if there are that many. They are not compressed, unless Avro's.
   */
  public void drainTo(OutputStream file, int leastBytes) throws IOException {
    if (out.size() >= leastBytes) {
      file.write(out.array(), 0, out.size());
      out.clear();
    }
  }

  /** Follows the last value. */
  public void end() throws IOException {
    if (container != null) {
      container.close();
    }
  }

  /** Ends the file, and returns all of it. */
  public ByteBuffer finish() throws IOException {
    end();
    var bytes = ByteBuffer.wrap(out.array(), 0, out.size());
    return container != null ? bytes : compression.apply(bytes);
  }
}
