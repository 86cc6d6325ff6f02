package dev.reprise.formats;

import dev.reprise.api.internal.WrittenWithSchema;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.record.Rule;
import dev.reprise.types.AvroClasses;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.jspecify.annotations.Nullable;

/** The aliases, defaults, units and scales in the schemas that classes were generated from. */
final class AvroDefaults {
  /** See {@link WrittenWithSchema#ofTable}. */
  final boolean ofTable;

  private final Map<Shape, Schema> declared = new HashMap<>();

  /** Finds those of a type whose shape is {@code own}, as far as those rules heed them. */
  AvroDefaults(Class<?> type, Shape own, int rules) {
    WrittenWithSchema given = type.getAnnotation(WrittenWithSchema.class);
    ofTable = given != null && given.ofTable();
    String generated = AvroClasses.schemaOf(type);
    if (generated != null && Rule.DECODING.isIn(rules)) {
      add(own, AvroDecoder.lenientParser().parse(generated));
    } else if (Rule.AVRO_RESOLUTION.isIn(rules)) {
      Map<String, String> byName = new HashMap<>();
      AvroClasses.schemasIn(type)
          .forEach((held, schema) -> byName.put(Codecs.of(held).schema().getFullName(), schema));
      new Search(byName, AvroClasses.fixedSchemasIn(type)).visit(own, "");
    }
  }

  /** Looks through classes of the user's own for the generated ones that they hold. */
  private final class Search {
    private final Map<String, String> byName;
    private final Map<String, String> fixedByField;
    private final Set<Shape> visited = new HashSet<>();

    Search(Map<String, String> byName, Map<String, String> fixedByField) {
      this.byName = byName;
      this.fixedByField = fixedByField;
    }

    void visit(Shape own, String field) {
      String schema =
          own.kind() == Kind.BYTES ? fixedByField.get(field) : byName.get(own.fullName());
      if (schema != null) {
        add(own, AvroDecoder.lenientParser().parse(schema));
      } else if (visited.add(own)) {
        switch (own.kind()) {
          case NULLABLE, LIST, SET, MAP -> {
            visit(own.element(), field);
            visit(own.key(), field + " keys");
          }
          default ->
              own.members().forEach(it -> visit(it.shape(), own.fullName() + "." + it.name()));
        }
      }
    }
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
    } else if (own.kind().isScalar() || own.kind() == Kind.ENUM) {
      declared.put(own, schema);
    }
  }

  /** The schema that a record, an enum or a scalar was generated from, if it was. */
  @Nullable Schema declared(Shape record) {
    return declared.get(record);
  }

  /** What a table takes a scalar to have been written as. */
  Schema meant(Schema written, Shape wanted) {
    Schema own = ofTable ? declared(wanted) : null;
    String kind = own == null ? null : own.getProp("logicalType");
    if (own == null || kind == null || own.getType() != written.getType()) {
      return written;
    }
    String given = written.getProp("logicalType");
    if (given == null) {
      return ForeignUnits.isPlainCount(written, kind) && kind.matches("date|.*-millis")
          ? own
          : written;
    } else if (!kind.contains("timestamp-") || !given.contains("timestamp-")) {
      return written;
    }
    Schema meant = Schema.create(written.getType());
    meant.addProp(
        "logicalType",
        kind.substring(0, kind.lastIndexOf('-')) + given.substring(given.lastIndexOf('-')));
    return meant;
  }

  /** The shapes that have such a schema. */
  Set<Shape> shapes() {
    return declared.keySet();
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
