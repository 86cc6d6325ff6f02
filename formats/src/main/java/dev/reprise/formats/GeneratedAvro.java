package dev.reprise.formats;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.AvroCopier;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.codec.CollectionWriter;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.avro.Conversions;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the canonical bytes of a class that Avro generated in the schema that it was generated
 * from. The two have the same fields and constants, and differ in unions' order and logical types.
 */
final class GeneratedAvro {
  private final Map<String, AvroCopier> records = new HashMap<>();

  private GeneratedAvro() {}

  /** Null if the canonical bytes are those of the published schema already. */
  static @Nullable AvroCopier writer(Shape own, Schema published) {
    return isVerbatim(own, published) ? null : new GeneratedAvro().step(own, published);
  }

  private static boolean isVerbatim(Shape own, Schema schema) {
    return switch (own.kind()) {
      case NULLABLE ->
          own.nullBranch() == 0
              && schema.isUnion()
              && schema.getTypes().getFirst().isNullable()
              && isVerbatim(own.element(), schema.getTypes().get(1));
      case LIST ->
          schema.getType() == Schema.Type.ARRAY
              && isVerbatim(own.element(), schema.getElementType());
      case RECORD ->
          !own.isRecursive()
              && schema.getType() == Schema.Type.RECORD
              && schema.getFields().size() == own.memberCount()
              && schema.getFields().stream()
                  .allMatch(it -> isVerbatim(own.member(it.pos()).shape(), it.schema()));
      default -> ForeignScalars.isVerbatim(schema, own);
    };
  }

  private AvroCopier step(Shape own, Schema schema) {
    if (schema.isUnion()) {
      int held = schema.getTypes().getFirst().isNullable() ? 1 : 0;
      boolean nullable = own.kind() == Kind.NULLABLE;
      AvroCopier value =
          step(nullable ? own.element() : own, schema.getTypes().get(held)).asBranch(held);
      return nullable ? AvroCopier.union(AvroCopier.NOTHING.asBranch(1 - held), value) : value;
    }
    if (own.kind() == Kind.NULLABLE) {
      AvroCopier refusal =
          (_, _, _) -> {
            throw new IllegalArgumentException("a value is null, but its Avro schema is " + schema);
          };
      return AvroCopier.union(refusal, step(own.element(), schema));
    }
    if (schema.getType() == Schema.Type.STRING && own.kind() != Kind.STRING) {
      return (in, out, _) -> Scalars.writeString(Scalars.read(own.kind(), in).toString(), out);
    }
    return switch (own.kind()) {
      case RECORD -> record(own, schema);
      case LIST -> items(AvroCopier.NOTHING, step(own.element(), schema.getElementType()));
      case MAP ->
          items(
              step(own.key(), Schema.create(Schema.Type.STRING)),
              step(own.element(), schema.getValueType()));
      case INSTANT, LOCAL_DATE_TIME -> {
        TimeUnit unit = unitOf(schema);
        yield (in, out, _) ->
            out.writeZigzag(
                Math.addExact(
                    Math.multiplyExact(in.readZigzag(), unit.convert(1, TimeUnit.SECONDS)),
                    unit.convert(in.readZigzag(), TimeUnit.NANOSECONDS)));
      }
      case LOCAL_TIME -> {
        TimeUnit unit = unitOf(schema);
        yield (in, out, _) -> out.writeZigzag(unit.convert(in.readZigzag(), TimeUnit.NANOSECONDS));
      }
      case DECIMAL ->
          "decimal".equals(schema.getProp("logicalType"))
              ? decimal(schema)
              : AvroSkip.copier(schema);
      case BYTES ->
          schema.getType() == Schema.Type.FIXED
              ? (in, out, _) -> fixed((byte[]) Scalars.read(Kind.BYTES, in), schema, out)
              : AvroSkip.copier(schema);
      default -> AvroSkip.copier(schema);
    };
  }

  private static TimeUnit unitOf(Schema time) {
    String type = time.getProp("logicalType");
    return type.endsWith("millis")
        ? TimeUnit.MILLISECONDS
        : type.endsWith("micros") ? TimeUnit.MICROSECONDS : TimeUnit.NANOSECONDS;
  }

  private static AvroCopier decimal(Schema schema) {
    var conversion = new Conversions.DecimalConversion();
    return (in, out, _) -> {
      var value = (BigDecimal) Scalars.read(Kind.DECIMAL, in);
      if (schema.getType() == Schema.Type.FIXED) {
        out.write(conversion.toFixed(value, schema, schema.getLogicalType()).bytes());
      } else {
        Scalars.write(
            Kind.BYTES, conversion.toBytes(value, schema, schema.getLogicalType()).array(), out);
      }
    };
  }

  private static void fixed(byte[] bytes, Schema schema, ByteWriter out) {
    if (bytes.length != schema.getFixedSize()) {
      throw new IllegalArgumentException(
          "a "
              + schema.getName()
              + " has "
              + bytes.length
              + " bytes, not "
              + schema.getFixedSize());
    }
    out.write(bytes);
  }

  private static AvroCopier items(AvroCopier key, AvroCopier value) {
    return (in, out, depth) -> {
      for (int count = 1; count > 0; ) {
        count = CollectionWriter.readCount(in);
        out.writeZigzag(count);
        for (int i = 0; i < count; i++) {
          key.copy(in, out, depth);
          value.copy(in, out, depth);
        }
      }
    };
  }

  private AvroCopier record(Shape own, Schema schema) {
    AvroCopier known = records.get(schema.getFullName());
    if (known != null) {
      return known;
    }
    List<AvroCopier> fields = new ArrayList<>();
    AvroCopier all = (in, out, depth) -> fields.forEach(field -> field.copy(in, out, depth));
    records.put(schema.getFullName(), all); // Before its fields, which may hold another.
    schema
        .getFields()
        .forEach(field -> fields.add(step(own.member(field.pos()).shape(), field.schema())));
    return all;
  }
}
