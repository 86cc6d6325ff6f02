package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.util.HashSet;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Turns a type's Avro encoding into a sort key, whose unsigned bytes compare as the values do, and
 * back. It needs none of the pipeline's classes, and is thread-safe. Stored state depends on these
 * bytes, so they can never change.
 *
 * <pre>
 * sort key = rank | [0 | scale of each decimal]
 * record   = each component's rank
 * nullable = 0, or 1 | rank
 * list     = (1 | rank)* | 0
 * </pre>
 *
 * Values that compare as equal have one rank, and no rank is the start of another. So ranks can be
 * put one after another, and inverting one's bytes reverses its order. {@link ScalarRanks} has the
 * ranks of scalars.
 */
public final class SortKeys {
  private final Shape shape;
  private final boolean hasScales;

  private SortKeys(Shape shape) {
    this.shape = shape;
    var parts = new HashSet<Shape>();
    check(shape, "this type", parts);
    hasScales = parts.stream().anyMatch(part -> part.kind() == Kind.DECIMAL);
  }

  /** Throws {@link IllegalArgumentException}, naming the field, if a part has no natural order. */
  public static SortKeys of(Schema schema) {
    return new SortKeys(Shape.of(schema));
  }

  private static void check(Shape shape, String where, Set<Shape> seen) {
    if (!seen.add(shape)) {
      return;
    }
    switch (shape.kind()) {
      case RECORD ->
          shape.members().forEach(it -> check(it.shape(), shape + "." + it.name(), seen));
      case NULLABLE, LIST -> check(shape.element(), where, seen);
      case SEALED, SET, MAP, PERIOD, ZONE_ID, ZONE_OFFSET, OFFSET_TIME ->
          throw new IllegalArgumentException(
              where
                  + " can't be sorted. Use numbers, strings, byte arrays, dates, times, UUIDs and"
                  + " enums, or records and lists of those");
      default -> {}
    }
  }

  /** Whether a sort key may go on after its rank. */
  public boolean hasScales() {
    return hasScales;
  }

  /**
   * Appends the sort key of the value that {@code avro} stands at, and says where its rank ends.
   */
  public int encode(ByteReader avro, ByteWriter out) {
    ByteWriter scales = hasScales ? new ByteWriter() : null;
    rank(shape, avro, out, scales);
    int end = out.size();
    if (scales != null) {
      out.writeByte(0);
      out.write(scales.array(), 0, scales.size());
    }
    return end;
  }

  private static void rank(
      Shape shape, ByteReader avro, ByteWriter out, @Nullable ByteWriter scales) {
    switch (shape.kind()) {
      case RECORD -> {
        for (int i = 0; i < shape.memberCount(); i++) {
          rank(shape.member(i).shape(), avro, out, scales);
        }
      }
      case NULLABLE -> {
        int branch = Scalars.readIndex(avro, 2);
        out.writeByte(branch);
        if (branch != 0) {
          rank(shape.element(), avro, out, scales);
        }
      }
      case LIST -> {
        for (int left = CollectionWriter.readCount(avro);
            left > 0;
            left = CollectionWriter.next(left, avro)) {
          out.writeByte(1);
          rank(shape.element(), avro, out, scales);
        }
        out.writeByte(0);
      }
      default -> ScalarRanks.rank(shape.kind(), avro, out, scales);
    }
  }

  /** Appends the Avro encoding of the value whose sort key {@code key} stands at. */
  public void decode(ByteReader key, ByteWriter avro) {
    ByteReader scales = null;
    if (hasScales) {
      scales = new ByteReader().reset(key.array(), endOfRank(key), key.limit());
      scales.readByte();
    }
    unrank(shape, key, avro, scales, 0);
  }

  /**
   * Where in its array the rank ends that {@code key} stands at. Only a pass over it shows that.
   */
  public int endOfRank(ByteReader key) {
    var rank = new ByteReader().reset(key.array(), key.position(), key.limit());
    unrank(shape, rank, new ByteWriter(), null, 0);
    return rank.position();
  }

  private static void unrank(
      Shape shape, ByteReader key, ByteWriter avro, @Nullable ByteReader scales, int depth) {
    switch (shape.kind()) {
      case RECORD -> {
        for (int i = 0; i < shape.memberCount(); i++) {
          unrank(shape.member(i).shape(), key, avro, scales, Shape.deeper(depth));
        }
      }
      case NULLABLE -> {
        boolean present = Scalars.readBoolean(key);
        Scalars.writeIndex(present ? 1 : 0, avro);
        if (present) {
          unrank(shape.element(), key, avro, scales, depth);
        }
      }
      case LIST -> {
        var list = new CollectionWriter(shape, avro);
        while (Scalars.readBoolean(key)) {
          list.beginKey();
          unrank(shape.element(), key, avro, scales, depth);
        }
        list.finish();
      }
      default -> ScalarRanks.unrank(shape.kind(), key, avro, scales);
    }
  }
}
