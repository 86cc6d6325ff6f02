package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.avro.AvroTypeException;
import org.apache.avro.Schema;

/** Passes over Avro values. Avro's own way has no limit on their depth. */
public final class AvroSkip {
  /** The most values that take no bytes in a record's fields, and again in its collections. */
  public static final int MAX_WEIGHTLESS = 1000;

  private static final Set<Schema.Type> VARINTS =
      Set.of(Schema.Type.BOOLEAN, Schema.Type.INT, Schema.Type.LONG, Schema.Type.ENUM);

  private AvroSkip() {}

  /**
   * Returns a schema from outside, unless it has too many values that take no bytes. Each record
   * can hold the last one twice, so a short schema could make one byte take years to pass over.
   */
  public static Schema checked(Schema schema) {
    weightless(schema, new IdentityHashMap<>());
    return schema;
  }

  /** How many values this stands for if it takes no bytes, and otherwise 0. */
  private static int weightless(Schema schema, Map<Schema, Integer> records) {
    switch (schema.getType()) {
      case NULL -> {
        return 1;
      }
      case FIXED -> {
        return schema.getFixedSize() == 0 ? 1 : 0;
      }
      case RECORD -> {
        Integer known = records.putIfAbsent(schema, 0);
        return known != null ? known : weightlessRecord(schema, records);
      }
      case UNION -> schema.getTypes().forEach(branch -> weightless(branch, records));
      case ARRAY -> weightless(schema.getElementType(), records);
      case MAP -> weightless(schema.getValueType(), records);
      default -> {}
    }
    return 0;
  }

  private static int weightlessRecord(Schema record, Map<Schema, Integer> records) {
    int values = 1;
    boolean takesBytes = false;
    for (Schema.Field field : record.getFields()) {
      int inside = weightless(field.schema(), records);
      takesBytes |= inside == 0;
      values += inside;
      if (values > MAX_WEIGHTLESS) {
        throw new AvroTypeException(
            record.getName() + " has over " + MAX_WEIGHTLESS + " values that take no bytes");
      }
    }
    records.put(record, takesBytes ? 0 : values);
    return takesBytes ? 0 : values;
  }

  /** How many varints a value is, if it is one or a flat record of them, and otherwise 0. */
  public static int varints(Schema schema) {
    List<Schema> parts =
        schema.getType() == Schema.Type.RECORD
            ? schema.getFields().stream().map(Schema.Field::schema).toList()
            : List.of(schema);
    return parts.stream().allMatch(part -> VARINTS.contains(part.getType())) ? parts.size() : 0;
  }

  /** Copies a value's bytes as they are. */
  public static AvroCopier copier(Schema schema) {
    return switch (schema.getType()) {
      case BOOLEAN, INT, LONG, ENUM ->
          (in, out, _) -> {
            int start = in.position();
            in.readZigzag();
            copySince(start, in, out);
          };
      case STRING, BYTES ->
          (in, out, _) -> {
            int start = in.position();
            in.skip(in.readZigzag());
            copySince(start, in, out);
          };
      default ->
          (in, out, depth) -> {
            int start = in.position();
            skip(schema, in, depth);
            copySince(start, in, out);
          };
    };
  }

  private static void copySince(int start, ByteReader in, ByteWriter out) {
    out.writeFew(in.array(), start, in.position() - start);
  }

  public static void skip(Schema schema, ByteReader in, int depth) {
    switch (schema.getType()) {
      case NULL -> {}
      case BOOLEAN, INT, LONG, ENUM -> in.readVarint();
      case FLOAT -> in.skip(Float.BYTES);
      case DOUBLE -> in.skip(Double.BYTES);
      case FIXED -> in.skip(schema.getFixedSize());
      case STRING, BYTES -> in.skip(in.readZigzag());
      case UNION ->
          skip(schema.getTypes().get(Scalars.readIndex(in, schema.getTypes().size())), in, depth);
      case RECORD -> {
        int inside = Shape.deeper(depth);
        for (Schema.Field field : schema.getFields()) {
          skip(field.schema(), in, inside);
        }
      }
      case ARRAY, MAP -> {
        boolean map = schema.getType() == Schema.Type.MAP;
        for (int left = CollectionWriter.readCount(in);
            left > 0;
            left = CollectionWriter.next(left, in)) {
          int start = in.position();
          in.skip(map ? in.readZigzag() : 0);
          skip(map ? schema.getValueType() : schema.getElementType(), in, depth);
          left = in.position() == start ? 1 : left; // If one takes no bytes, none does.
        }
      }
    }
  }
}
