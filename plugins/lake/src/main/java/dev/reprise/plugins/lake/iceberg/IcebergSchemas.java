package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.plugins.lake.parquet.ParquetSchemas;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/** Chooses the columns of a new table. */
final class IcebergSchemas {
  private int lastId;

  private IcebergSchemas() {}

  static Schema of(RowSchema rows) {
    Types.StructType columns = new IcebergSchemas().struct(rows.columns());
    List<NestedField> key = rows.key().stream().map(columns::field).toList();
    return key.stream().allMatch(NestedField::isRequired)
        ? new Schema(
            columns.fields(), key.stream().map(NestedField::fieldId).collect(Collectors.toSet()))
        : new Schema(columns.fields());
  }

  private Types.StructType struct(List<Field> fields) {
    return Types.StructType.of(
        fields.stream()
            .map(it ->
                NestedField.builder()
                    .withId(++lastId)
                    .withName(it.name())
                    .isOptional(it.nullable())
                    .ofType(type(it.type()))
                    .build())
            .toList());
  }

  static Type typeOf(RowSchema.Type type) {
    return new IcebergSchemas().type(type);
  }

  private Type type(RowSchema.Type type) {
    return switch (type.name()) {
      case BOOLEAN -> Types.BooleanType.get();
      case INT -> Types.IntegerType.get();
      case LONG -> Types.LongType.get();
      case FLOAT -> Types.FloatType.get();
      case DOUBLE -> Types.DoubleType.get();
      case DECIMAL ->
          type.precision() == 0
              ? Types.DecimalType.of(ParquetSchemas.USUAL_PRECISION, ParquetSchemas.USUAL_SCALE)
              : Types.DecimalType.of(type.precision(), type.scale());
      case STRING, JSON -> Types.StringType.get();
      case BYTES -> Types.BinaryType.get();
      case UUID -> Types.UUIDType.get();
      case DATE -> Types.DateType.get();
      case TIME -> Types.TimeType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case INSTANT -> Types.TimestampType.withZone();
      case ROW -> struct(type.parts());
      case LIST -> {
        Field element = type.parts().getFirst();
        yield element.nullable()
            ? Types.ListType.ofOptional(++lastId, type(element.type()))
            : Types.ListType.ofRequired(++lastId, type(element.type()));
      }
      case MAP -> {
        int keyId = ++lastId;
        Type key = type(type.parts().getFirst().type());
        Field value = type.parts().getLast();
        yield value.nullable()
            ? Types.MapType.ofOptional(keyId, ++lastId, key, type(value.type()))
            : Types.MapType.ofRequired(keyId, ++lastId, key, type(value.type()));
      }
    };
  }
}
