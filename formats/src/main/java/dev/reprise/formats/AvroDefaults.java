package dev.reprise.formats;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** The aliases and defaults in the schema that a class was generated from. */
final class AvroDefaults {
  static final AvroDefaults NONE = new AvroDefaults();

  private final Map<Shape, Schema> declared = new HashMap<>();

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
    } else if (own.kind() == Kind.RECORD && declared.putIfAbsent(own, schema) == null) {
      schema.getFields().forEach(field -> add(own.member(field.pos()).shape(), field.schema()));
    } else if (own.kind().isScalar()) {
      declared.put(own, schema);
    }
  }

  /** The schema that a record or a scalar was generated from, if it was. */
  @Nullable Schema declared(Shape record) {
    return declared.get(record);
  }

  /**
   * A record's fields as they were declared. As in Avro, their aliases and defaults are only for a
   * writer's record of the same name, so for any other there are none.
   */
  List<Schema.Field> fieldsFor(Schema written, Shape record) {
    Schema own = declared.get(record);
    return own != null
            && (own.getName().equals(written.getName())
                || own.getAliases().contains(written.getFullName()))
        ? own.getFields()
        : List.of();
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
