package dev.reprise.formats;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.AsText;
import dev.reprise.formats.protobuf.WholeMessages;
import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Turns the values that a sink staged into those that are published. */
public final class OutgoingValues {
  private OutgoingValues() {}

  /** Returns what finishes messages for {@code receiver}, once any registry has their schema. */
  public static Sink.Receiver before(Sink.Receiver receiver, @Nullable Encoding encoding)
      throws IOException {
    return switch (encoding) {
      case Encoding.Avro avro ->
          finishing(avro.schema(), new byte[0], writer(avro.schema(), avro.published()), receiver);
      case Encoding.RegistryAvro avro -> {
        String published = Objects.requireNonNullElse(avro.published(), avro.schema());
        int id =
            new SchemaRegistry(avro.url())
                .register(
                    avro.subject(), PublishedSchema.of(avro.schema(), avro.published()), published);
        AvroCopier writer =
            AvroDecoder.isBare(AvroDecoder.lenientParser().parse(published))
                ? (in, out, _) -> out.write((byte[]) Scalars.read(Kind.BYTES, in))
                : writer(avro.schema(), avro.published());
        yield finishing(avro.schema(), prefix(id).toArray(), writer, receiver);
      }
      case Encoding.Protobuf protobuf ->
          finishing(protobuf.schema(), new byte[0], new ProtobufWriter(protobuf), receiver);
      case Encoding.RegistryProtobuf it -> {
        ByteWriter prefix = prefix(new SchemaRegistry(it.url()).register(it.subject(), it.files()));
        List<Integer> indexes = it.indexes().equals(List.of(0)) ? List.of() : it.indexes();
        prefix.writeZigzag(indexes.size());
        indexes.forEach(prefix::writeZigzag);
        yield finishing(
            it.values().schema(), prefix.toArray(), new ProtobufWriter(it.values()), receiver);
      }
      case null, default -> receiver;
    };
  }

  private static ByteWriter prefix(int id) {
    var prefix = new ByteWriter();
    prefix.write(ByteBuffer.allocate(AvroDecoder.PREFIX_BYTES).putInt(1, id).array());
    return prefix;
  }

  /** Null if a value's canonical bytes are what is published. */
  static @Nullable AvroCopier writer(String schema, @Nullable String published) {
    return published == null
        ? null
        : GeneratedAvro.writer(shape(schema), AvroDecoder.lenientParser().parse(published));
  }

  private static Shape shape(String schema) {
    return Shape.of(new Schema.Parser().parse(schema));
  }

  private static Sink.Receiver finishing(
      String schema, byte[] prefix, @Nullable AvroCopier writer, Sink.Receiver receiver) {
    var text = new AsText(shape(schema));
    var canonical = new ByteWriter();
    var in = new ByteReader();
    var out = new ByteWriter();
    return (id, staged) -> {
      byte[] value = staged.value();
      byte[] whole =
          value != null && writer instanceof ProtobufWriter ? WholeMessages.in(value) : null;
      out.clear();
      out.write(prefix);
      if (whole != null) {
        out.write(whole);
        value = out.toArray();
      } else if (value != null) {
        canonical.clear();
        text.parseJson(Bytes.of(value), writer == null ? out : canonical);
        if (writer != null) {
          writer.copy(in.reset(canonical.array(), 0, canonical.size()), out, 0);
        }
        value = out.toArray();
      }
      receiver.accept(id, new Message(staged.key(), value, staged.headers(), staged.timestamp()));
    };
  }
}
