package dev.reprise.engine.task;

import dev.reprise.api.Aggregate;
import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.codec.Codec;
import dev.reprise.engine.codec.Codecs;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Adds records to one aggregate's encoded total. */
interface TotalBytes<T> {
  /** Writes the total of the record and of what {@code before} has at its cursor, if anything. */
  void add(T record, @Nullable ByteReader before, ByteWriter to);

  void skip(ByteReader total);

  @SuppressWarnings("unchecked")
  static <T, A> TotalBytes<T> of(Aggregate<T, A> aggregate) {
    return aggregate.ofOne() instanceof Aggregate.LongOf<?> ofOne
            && aggregate.merge() instanceof Aggregate.LongMerge merge
        ? new Unboxed<>((ToLongFunction<T>) ofOne.unboxed(), merge.unboxed())
        : new Boxed<>(aggregate, Codecs.of(aggregate.type()));
  }

  record Unboxed<T>(ToLongFunction<T> ofOne, LongBinaryOperator merge) implements TotalBytes<T> {
    @Override
    public void add(T record, @Nullable ByteReader before, ByteWriter to) {
      long one = ofOne.applyAsLong(record);
      to.writeZigzag(before == null ? one : merge.applyAsLong(before.readZigzag(), one));
    }

    @Override
    public void skip(ByteReader total) {
      total.readZigzag();
    }
  }

  record Boxed<T, A>(Aggregate<T, A> aggregate, Codec<A> codec) implements TotalBytes<T> {
    @Override
    public void add(T record, @Nullable ByteReader before, ByteWriter to) {
      A one = aggregate.ofOne().apply(record);
      codec.write(before == null ? one : aggregate.merge().apply(codec.read(before), one), to);
    }

    @Override
    public void skip(ByteReader total) {
      codec.read(total);
    }
  }
}
