package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Coder;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes any value as JSON by way of its binary form. Generated code uses this for all
 * but the commonest components, so each type's mapping is written once.
 *
 * @param depth how many records are around the value
 */
record ViaAvro(Shape shape, Coder coder, JsonToAvro.Step step, int depth) {
  ViaAvro(Shape shape, Coder coder, int depth) {
    this(shape, coder, JsonToAvro.of(shape, FieldDefaults.NONE), depth);
  }

  @Nullable Object read(JsonInput in, ByteWriter scratch) {
    scratch.clear();
    step.copy(in, scratch, depth);
    return coder.read(new ByteReader().reset(scratch.array(), 0, scratch.size()), depth);
  }

  /** The value of a nullable field that a line leaves out. */
  @Nullable Object absent() {
    var bytes = new ByteWriter();
    Scalars.writeIndex(shape.nullBranch(), bytes);
    return coder.read(new ByteReader(bytes.toArray()), depth);
  }

  void write(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
    scratch.clear();
    coder.write(value, scratch, depth);
    AvroToJson.print(shape, new ByteReader().reset(scratch.array(), 0, scratch.size()), out, depth);
  }
}
