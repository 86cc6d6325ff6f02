package dev.reprise.formats;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Sink;
import dev.reprise.data.bytes.BufferView;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.AsText;
import dev.reprise.data.json.BadLine;
import dev.reprise.formats.decoding.SchemaId;
import dev.reprise.formats.protobuf.WholeMessages;
import dev.reprise.formats.table.LimitCheck;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Turns the values that a sink staged into those that are published. */
public final class OutgoingValues {
  private static final RegisteredIds IDS = new RegisteredIds();

  private OutgoingValues() {}

  /** Returns what finishes messages for {@code receiver}, once any registry has their schema. */
  public static Sink.Receiver before(Sink.Receiver receiver, @Nullable Encoding encoding)
      throws IOException {
    return before(receiver, encoding, it -> IDS.of(it, System.nanoTime()));
  }

  /** The same for one that only measures messages. It asks no registry. */
  public static UnaryOperator<Sink.Receiver> unregistered(@Nullable Encoding encoding) {
    return receiver -> before(receiver, encoding, _ -> 0);
  }

  private interface SchemaIds<E extends Exception> {
    int of(Encoding.Registered encoding) throws E;
  }

  private static <E extends Exception> Sink.Receiver before(
      Sink.Receiver receiver, @Nullable Encoding encoding, SchemaIds<E> ids) throws E {
    return switch (encoding) {
      case Encoding.Avro avro ->
          finishing(avro.schema(), new byte[0], writer(avro.schema(), avro.published()), receiver);
      case Encoding.RegistryAvro avro -> {
        String published = Objects.requireNonNullElse(avro.published(), avro.schema());
        AvroCopier writer =
            AvroDecoder.isBare(AvroDecoder.lenientParser().parse(published))
                ? (in, out, _) -> out.write((byte[]) Scalars.read(Kind.BYTES, in))
                : writer(avro.schema(), avro.published());
        Encoding.Registered key = avro.key();
        Sink.Receiver next =
            key == null ? receiver : framingKeys(prefix(key, ids).toArray(), receiver);
        yield finishing(avro.schema(), prefix(avro, ids).toArray(), writer, next);
      }
      case Encoding.Protobuf protobuf ->
          finishing(protobuf.schema(), new byte[0], new ProtobufWriter(protobuf), receiver);
      case Encoding.RegistryProtobuf it -> {
        ByteWriter prefix = prefix(it, ids);
        List<Integer> indexes = it.indexes().equals(List.of(0)) ? List.of() : it.indexes();
        prefix.writeZigzag(indexes.size());
        indexes.forEach(prefix::writeZigzag);
        yield finishing(
            it.values().schema(), prefix.toArray(), new ProtobufWriter(it.values()), receiver);
      }
      case null, default -> receiver;
    };
  }

  /** What throws {@link BadLine} for a staged message that a port's sink could not be given. */
  public static Consumer<Message> trial(Plan.Port port) {
    if (port.rows() != null) {
      var rows = new StagedRows(port.rows());
      return message -> rows.read("", message);
    }
    String schema =
        switch (port.encoding()) {
          case Encoding.Avro it -> it.schema();
          case Encoding.RegistryAvro it -> it.schema();
          case Encoding.Protobuf it -> it.schema();
          case Encoding.RegistryProtobuf it -> it.values().schema();
          case null, default -> null;
        };
    AsText text = schema == null ? null : new AsText(shape(schema));
    return message -> {
      byte[] value = message.value();
      if (text != null && value != null && WholeMessages.in(value) == null) {
        text.parseJson(Bytes.of(value), new ByteWriter());
      }
    };
  }

  private static <E extends Exception> ByteWriter prefix(
      Encoding.Registered encoding, SchemaIds<E> ids) throws E {
    var prefix = new ByteWriter();
    prefix.write(SchemaId.prefix(ids.of(encoding)));
    return prefix;
  }

  /** Null if a value's canonical bytes are what is published. */
  static @Nullable AvroCopier writer(String schema, @Nullable String published) {
    return published == null
        ? null
        : GeneratedAvro.writer(shape(schema), AvroDecoder.lenientParser().parse(published));
  }

  /** Keys are staged as bare Avro, since a task never asks the registry for an id. */
  private static Sink.BufferReceiver framingKeys(byte[] prefix, Sink.Receiver receiver) {
    return (id, timestamp, key, headers, value) ->
        receiver.accept(
            id,
            timestamp,
            key == null
                ? null
                : ByteBuffer.allocate(prefix.length + key.remaining())
                    .put(prefix)
                    .put(key.duplicate())
                    .flip(),
            without(SchemaId.KEY_HEADER, headers),
            value);
  }

  private static Shape shape(String schema) {
    return Shape.of(new Schema.Parser().parse(schema));
  }

  private static Sink.BufferReceiver finishing(
      String schema, byte[] prefix, @Nullable AvroCopier writer, Sink.Receiver receiver) {
    var text = new AsText(shape(schema));
    var canonical = new ByteWriter();
    var in = new ByteReader();
    var out = new ByteWriter();
    var view = new BufferView();
    return (id, timestamp, key, headers, staged) -> {
      out.clear();
      out.write(prefix);
      if (staged != null) {
        int start = staged.arrayOffset();
        var json = new Bytes(staged.array(), start + staged.position(), start + staged.limit());
        byte[] whole = writer instanceof ProtobufWriter ? WholeMessages.in(json.toArray()) : null;
        if (whole != null) {
          out.write(whole);
        } else if (writer == null) {
          text.parseJson(json, out);
        } else {
          canonical.clear();
          text.parseJson(json, canonical);
          writer.copy(in.reset(canonical.array(), 0, canonical.size()), out, 0);
        }
      }
      receiver.accept(
          id,
          timestamp,
          key,
          prefix.length == 0 ? headers : without(SchemaId.HEADER, headers),
          staged == null ? null : view.of(out));
    };
  }

  /**
   * Readers prefer an id in a header, and one that was copied from an input is another schema's.
   */
  private static List<Message.Header> without(String name, List<Message.Header> headers) {
    for (Message.Header header : headers) {
      if (header.name().equals(name)) {
        return headers.stream().filter(it -> !it.name().equals(name)).toList();
      }
    }
    return headers;
  }

  /** Checks a port's lines, as they would be published, against its sink's stored limits. */
  public static LimitCheck limitCheck(Plan.Port port, String stored) {
    return new LimitCheck(port.target(), port.rows(), unregistered(port.encoding()), stored);
  }
}
