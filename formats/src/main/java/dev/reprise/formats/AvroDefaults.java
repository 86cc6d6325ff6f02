package dev.reprise.formats;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** The defaults in the schema that a class was generated from. */
final class AvroDefaults {
  static final AvroDefaults NONE = new AvroDefaults();

  private final Map<Shape, Schema> records = new HashMap<>();

  private AvroDefaults() {}

  AvroDefaults(Shape own, Schema generated) {
    add(own, generated);
  }

  private void add(Shape own, Schema schema) {
    if (schema.isUnion()) {
      Shape held = own.kind() == Kind.NULLABLE ? own.element() : own;
      schema.getTypes().stream().filter(it -> !it.isNullable()).forEach(it -> add(held, it));
    } else if (own.kind() == Kind.LIST) {
      add(own.element(), schema.getElementType());
    } else if (own.kind() == Kind.MAP) {
      add(own.element(), schema.getValueType());
    } else if (own.kind() == Kind.RECORD && records.putIfAbsent(own, schema) == null) {
      schema.getFields().forEach(field -> add(own.member(field.pos()).shape(), field.schema()));
    }
  }

  /** A record's field as it was declared, if it has a default. */
  Schema.@Nullable Field fieldOf(Shape record, int index) {
    Schema schema = records.get(record);
    return schema != null && schema.getFields().get(index).hasDefaultValue()
        ? schema.getFields().get(index)
        : null;
  }

  /** The default in Avro's encoding. */
  static byte[] encoded(Schema.Field field) {
    var bytes = new ByteArrayOutputStream();
    try {
      new GenericDatumWriter<>(field.schema())
          .write(
              GenericData.get().getDefaultValue(field),
              EncoderFactory.get().directBinaryEncoder(bytes, null));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
