package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.util.function.Supplier;

/** Rewrites one Avro value of some schema as the bytes of a shape. */
@FunctionalInterface
public interface AvroCopier {
  AvroCopier NOTHING = (_, _, _) -> {};

  void copy(ByteReader in, ByteWriter out, int depth);

  /** Writes the value as a branch of a union. */
  default AvroCopier asBranch(int index) {
    return (in, out, depth) -> {
      Scalars.writeIndex(index, out);
      copy(in, out, depth);
    };
  }

  /** Reads a union, with a copier for each of its branches. */
  static AvroCopier union(AvroCopier... branches) {
    return (in, out, depth) ->
        branches[Scalars.readIndex(in, branches.length)].copy(in, out, depth);
  }

  /** A map, or with {@link #NOTHING} for its values, a list or a set. */
  static AvroCopier items(
      Shape wanted, AvroCopier key, AvroCopier value, Supplier<RuntimeException> repeatedKey) {
    return (in, out, depth) -> {
      var items = new CollectionWriter(wanted, out);
      for (int left = CollectionWriter.readCount(in);
          left > 0;
          left = CollectionWriter.next(left, in)) {
        items.beginKey();
        key.copy(in, out, depth);
        items.endKey(out.size());
        value.copy(in, out, depth);
      }
      if (!items.finish()) {
        throw repeatedKey.get();
      }
    };
  }
}
