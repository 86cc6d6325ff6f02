package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Turns the records that Iceberg's library reads into rows. */
final class TableValues {
  private TableValues() {}

  static RowSchema schemaOf(Schema columns) {
    return new RowSchema(fields(columns.columns()), List.of());
  }

  private static List<Field> fields(List<NestedField> fields) {
    return fields.stream()
        .map(it ->
            new Field(
                it.name(),
                new RowSchema.Type(
                    name(it),
                    0,
                    0,
                    it.type().isNestedType()
                        ? fields(it.type().asNestedType().fields())
                        : List.of()),
                it.isOptional()))
        .toList();
  }

  private static TypeName name(NestedField field) {
    return switch (field.type().typeId()) {
      case BOOLEAN -> TypeName.BOOLEAN;
      case INTEGER -> TypeName.INT;
      case LONG -> TypeName.LONG;
      case FLOAT -> TypeName.FLOAT;
      case DOUBLE -> TypeName.DOUBLE;
      case DECIMAL -> TypeName.DECIMAL;
      case STRING, UNKNOWN -> TypeName.STRING;
      case BINARY, FIXED -> TypeName.BYTES;
      case UUID -> TypeName.UUID;
      case DATE -> TypeName.DATE;
      case TIME -> TypeName.TIME;
      case TIMESTAMP ->
          ColumnMapping.timestamp(((Types.TimestampType) field.type()).shouldAdjustToUTC());
      case TIMESTAMP_NANO ->
          ColumnMapping.timestamp(((Types.TimestampNanoType) field.type()).shouldAdjustToUTC());
      case STRUCT -> TypeName.ROW;
      case LIST -> TypeName.LIST;
      case MAP -> TypeName.MAP;
      default ->
          throw new IllegalArgumentException(
              "'%s' is %s, which can't be read; leave it out with columns="
                  .formatted(field.name(), field.type()));
    };
  }

  static List<@Nullable Object> of(Record record, Types.StructType type) {
    List<NestedField> fields = type.fields();
    @Nullable Object[] values = new Object[fields.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = value(record.get(i), fields.get(i).type());
    }
    return Arrays.asList(values);
  }

  private static @Nullable Object value(@Nullable Object value, Type type) {
    if (value == null) {
      return null;
    }
    return switch (type.typeId()) {
      case BINARY, FIXED ->
          value instanceof ByteBuffer bytes ? ByteBuffers.toByteArray(bytes) : value;
      case TIMESTAMP, TIMESTAMP_NANO ->
          value instanceof OffsetDateTime time ? time.toInstant() : value;
      case STRUCT -> of((Record) value, type.asStructType());
      case LIST ->
          ((List<?>) value).stream().map(it -> value(it, type.asListType().elementType())).toList();
      case MAP -> {
        Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
        ((Map<?, ?>) value)
            .forEach((key, it) ->
                map.put(
                    value(key, type.asMapType().keyType()),
                    value(it, type.asMapType().valueType())));
        yield map;
      }
      default -> value;
    };
  }
}
