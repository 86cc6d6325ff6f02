package dev.reprise.engine.codec;

import dev.reprise.engine.bytes.ByteReader;
import org.apache.avro.Schema;

/** Passes over Avro values. Avro's own way has no limit on their depth. */
public final class AvroSkip {
  private AvroSkip() {}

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
        for (int left = Items.readCount(in); left > 0; left = Items.next(left, in)) {
          in.skip(map ? in.readZigzag() : 0);
          skip(map ? schema.getValueType() : schema.getElementType(), in, depth);
        }
      }
    }
  }
}
