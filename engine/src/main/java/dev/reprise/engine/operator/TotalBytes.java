package dev.reprise.engine.operator;

import dev.reprise.api.Aggregate;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.output.Specialized;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Adds records to aggregates' encoded totals. */
public interface TotalBytes<T> {
  /**
   * Writes the total of the record and of what {@code before} has at its cursor, if anything. It
   * returns false only if that is as before.
   */
  boolean add(T record, @Nullable ByteReader before, ByteWriter to);

  void skip(ByteReader total);

  /** Reads a total, and merges it into the later ones read since the {@code latest}. */
  void gather(ByteReader total, boolean latest);

  /** Puts what has been gathered in a place for each aggregate, from {@code at} on. */
  void gathered(Object[] totals, int at);

  /** The totals of one or more aggregates, end to end. */
  static <T> TotalBytes<T> of(List<Aggregate<T, ?>> aggregates, Specialized specialized) {
    TotalBytes<T> first = of(aggregates.getFirst(), specialized);
    return aggregates.size() == 1
        ? first
        : specialized.create(
            BothTotals.class, first, of(aggregates.subList(1, aggregates.size()), specialized));
  }

  static boolean isOfLongs(Aggregate<?, ?> aggregate) {
    return aggregate.ofOne() instanceof Aggregate.LongOf
        && aggregate.merge() instanceof Aggregate.LongMerge;
  }

  private static <T, A> TotalBytes<T> of(Aggregate<T, A> aggregate, Specialized specialized) {
    return aggregate.ofOne() instanceof Aggregate.LongOf<?> ofOne
            && aggregate.merge() instanceof Aggregate.LongMerge merge
        ? specialized.create(LongTotal.class, ofOne.unboxed(), merge.unboxed())
        : specialized.create(ObjectTotal.class, aggregate, Codecs.of(aggregate.type()));
  }
}
