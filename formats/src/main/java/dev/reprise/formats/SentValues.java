package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.decoding.SchemaId;
import dev.reprise.formats.protobuf.ProtobufLayout;
import dev.reprise.types.AvroClasses;
import dev.reprise.types.Reflected;
import java.util.Objects;

/** Writes records as a producer would have sent them, for tests, which have no registry. */
public final class SentValues {
  private SentValues() {}

  /** Writes a source's line, and returns its context. */
  public static <T> Bytes write(T record, Format<T> format, Class<T> type, ByteWriter line) {
    if (!Formats.isStagedAsJson(format) || format instanceof Format.Json) {
      Formats.writer(format, type).write(record, line);
      return Bytes.EMPTY;
    }
    var value = new ByteWriter();
    String context = "";
    if (format instanceof Format.RegistryAvro || format instanceof Format.RegistryProtobuf) {
      value.write(SchemaId.prefix(0));
      context = "0 ";
    }
    if (format instanceof Format.Avro || format instanceof Format.RegistryAvro) {
      Codecs.of(type).write(record, value);
      context +=
          context.isEmpty() && AvroClasses.schemaOf(type) == null ? "" : Codecs.of(type).schema();
    } else {
      if (format instanceof Format.RegistryProtobuf) {
        value.writeZigzag(0);
        context += ProtobufLayout.path(type).getFirst().text("getName");
      }
      value.write(
          (byte[]) new Reflected(Objects.requireNonNull(record)).get("toByteArray").object());
    }
    MessageLines.writeValue(value.array(), 0, value.size(), line);
    return Bytes.of(context.getBytes(UTF_8));
  }
}
