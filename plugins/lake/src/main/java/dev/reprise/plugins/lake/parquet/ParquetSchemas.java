package dev.reprise.plugins.lake.parquet;

import static org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit.MICROS;
import static org.apache.parquet.schema.LogicalTypeAnnotation.dateType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.decimalType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.jsonType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.listType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.mapType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.stringType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.timeType;
import static org.apache.parquet.schema.LogicalTypeAnnotation.timestampType;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import java.math.BigInteger;
import java.util.List;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Type.Repetition;
import org.apache.parquet.schema.Types;

/** Chooses the Parquet types for a folder's rows, from those that most readers know. */
public final class ParquetSchemas {
  /** What a decimal has if the pipeline did not declare its digits, as in Flink and Spark. */
  public static final int USUAL_PRECISION = 38;

  public static final int USUAL_SCALE = 18;

  private ParquetSchemas() {}

  static MessageType of(RowSchema schema) {
    return new MessageType("row", fields("the rows", schema.columns()));
  }

  private static Type[] fields(String owner, List<Field> fields) {
    if (fields.isEmpty()) {
      throw new IllegalArgumentException("Parquet can't hold " + owner + " with no fields");
    }
    return fields.stream()
        .map(it -> field(it.name(), it.type(), it.nullable()))
        .toArray(Type[]::new);
  }

  private static Type field(String name, RowSchema.Type type, boolean nullable) {
    Repetition how = nullable ? Repetition.OPTIONAL : Repetition.REQUIRED;
    List<Field> parts = type.parts();
    return switch (type.name()) {
      case BOOLEAN -> Types.primitive(BOOLEAN, how).named(name);
      case INT -> Types.primitive(INT32, how).named(name);
      case LONG -> Types.primitive(INT64, how).named(name);
      case FLOAT -> Types.primitive(FLOAT, how).named(name);
      case DOUBLE -> Types.primitive(DOUBLE, how).named(name);
      case DECIMAL ->
          type.precision() == 0
              ? decimal(name, how, USUAL_PRECISION, USUAL_SCALE)
              : decimal(name, how, type.precision(), type.scale());
      case STRING, UUID -> Types.primitive(BINARY, how).as(stringType()).named(name);
      case JSON -> Types.primitive(BINARY, how).as(jsonType()).named(name);
      case BYTES -> Types.primitive(BINARY, how).named(name);
      case DATE -> Types.primitive(INT32, how).as(dateType()).named(name);
      case TIME -> Types.primitive(INT64, how).as(timeType(false, MICROS)).named(name);
      case TIMESTAMP -> Types.primitive(INT64, how).as(timestampType(false, MICROS)).named(name);
      case INSTANT -> Types.primitive(INT64, how).as(timestampType(true, MICROS)).named(name);
      case ROW -> Types.buildGroup(how).addFields(fields(name, parts)).named(name);
      case LIST ->
          Types.buildGroup(how)
              .as(listType())
              .addField(Types.repeatedGroup().addFields(fields(name, parts)).named("list"))
              .named(name);
      case MAP ->
          Types.buildGroup(how)
              .as(mapType())
              .addField(Types.repeatedGroup().addFields(fields(name, parts)).named("key_value"))
              .named(name);
    };
  }

  private static Type decimal(String name, Repetition how, int precision, int scale) {
    var stored =
        precision <= 18
            ? Types.primitive(precision <= 9 ? INT32 : INT64, how)
            : Types.primitive(FIXED_LEN_BYTE_ARRAY, how)
                .length(BigInteger.TEN.pow(precision).bitLength() / 8 + 1);
    return stored.as(decimalType(scale, precision)).named(name);
  }
}
