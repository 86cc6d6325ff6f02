package dev.reprise.formats;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.CollectionWriter;
import dev.reprise.formats.protobuf.WireTypes;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Encoding.ProtobufField;
import dev.reprise.store.manifest.Encoding.ProtobufField.Label;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Rewrites a message's canonical bytes as Protobuf, without its class. */
final class ProtobufWriter implements AvroCopier {
  private final List<AvroCopier[]> messages = new ArrayList<>();

  ProtobufWriter(Encoding.Protobuf encoding) {
    encoding
        .messages()
        .forEach(
            fields -> messages.add(fields.stream().map(this::field).toArray(AvroCopier[]::new)));
  }

  @Override
  public void copy(ByteReader in, ByteWriter out, int depth) {
    copy(0, in, out);
  }

  private void copy(int message, ByteReader in, ByteWriter out) {
    for (AvroCopier field : messages.get(message)) {
      field.copy(in, out, 0);
    }
  }

  private AvroCopier field(ProtobufField field) {
    AvroCopier value = value(field);
    long tag =
        (long) field.number() << 3
            | (field.label() == Label.PACKED ? WireTypes.WITH_LENGTH : WireTypes.of(field.type()));
    AvroCopier body = field.label() == Label.PACKED ? withLength(each(value)) : value;
    AvroCopier tagged =
        (in, out, _) -> {
          out.writeVarint(tag);
          body.copy(in, out, 0);
        };
    int width =
        switch (field.type()) {
          case "DOUBLE" -> Double.BYTES;
          case "FLOAT" -> Float.BYTES;
          default -> 1;
        };
    return switch (field.label()) {
      case ALWAYS -> tagged;
      case NULLABLE -> AvroCopier.union(NOTHING, tagged);
      case REPEATED -> each(tagged);
      case PACKED -> unlessZero(1, tagged);
      case IMPLICIT -> unlessZero(width, tagged);
    };
  }

  /** Whatever is zero, false, empty or an enum's first constant is stored as zeros. */
  private static AvroCopier unlessZero(int width, AvroCopier copier) {
    byte[] zeros = new byte[width];
    return (in, out, _) -> {
      if (Arrays.equals(in.array(), in.position(), in.position() + width, zeros, 0, width)) {
        in.skip(width);
      } else {
        copier.copy(in, out, 0);
      }
    };
  }

  private static AvroCopier each(AvroCopier item) {
    return (in, out, _) -> {
      for (int left = CollectionWriter.readCount(in);
          left > 0;
          left = CollectionWriter.next(left, in)) {
        item.copy(in, out, 0);
      }
    };
  }

  private static AvroCopier withLength(AvroCopier body) {
    return (in, out, _) -> {
      int start = out.size();
      out.writeByte(0);
      body.copy(in, out, 0);
      out.fillInVarint(start, out.size() - start - 1L);
    };
  }

  private AvroCopier value(ProtobufField field) {
    AvroCopier fields = (in, out, _) -> copy(field.message(), in, out);
    return switch (field.type()) {
      case "BOOL", "SINT32", "SINT64" -> (in, out, _) -> out.writeVarint(in.readVarint());
      case "INT32", "INT64", "UINT64" -> (in, out, _) -> out.writeVarint(in.readZigzag());
      case "UINT32" -> (in, out, _) -> out.writeVarint(in.readZigzag() & 0xFFFF_FFFFL);
      case "FIXED32", "SFIXED32" -> (in, out, _) -> out.writeFixedInt((int) in.readZigzag());
      case "FIXED64", "SFIXED64" -> (in, out, _) -> out.writeFixedLong(in.readZigzag());
      case "FLOAT" -> (in, out, _) -> out.writeFixedInt(in.readFixedInt());
      case "DOUBLE" -> (in, out, _) -> out.writeFixedLong(in.readFixedLong());
      case "ENUM" -> (in, out, _) -> out.writeVarint(field.constants().get((int) in.readZigzag()));
      case "BYTES" -> (in, out, _) -> copyBytes(in, out, false);
      case "STRING" -> (in, out, _) -> copyBytes(in, out, true);
      case "MESSAGE" -> withLength(fields);
      case "GROUP" ->
          (in, out, _) -> {
            fields.copy(in, out, 0);
            out.writeVarint((long) field.number() << 3 | WireTypes.END_GROUP);
          };
      default -> throw new IllegalArgumentException("Protobuf has no type " + field.type());
    };
  }

  private static void copyBytes(ByteReader in, ByteWriter out, boolean text) {
    int length = (int) in.readZigzag();
    int from = in.skip(length);
    var stored = new Bytes(in.array(), from, from + length);
    Bytes value = text ? TextLines.wellFormed(stored) : stored;
    out.writeVarint(value.length());
    out.write(value.array(), value.from(), value.length());
  }
}
