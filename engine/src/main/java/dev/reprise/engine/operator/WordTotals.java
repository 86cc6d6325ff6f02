package dev.reprise.engine.operator;

import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;

import dev.reprise.api.Aggregate;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Varints;
import dev.reprise.state.memory.OpenValue;
import java.util.List;
import java.util.function.LongBinaryOperator;
import java.util.function.ToLongFunction;

/** One or two totals of longs. They nearly always share a word, and take one load and one store. */
final class WordTotals<T> implements TotalsInPlace<T> {
  private final ToLongFunction<T> firstOfOne;
  private final LongBinaryOperator firstMerge;
  private final ToLongFunction<T> lastOfOne;
  private final LongBinaryOperator lastMerge;
  private final boolean two;
  private final TotalsInPlace<T> wider;

  @SuppressWarnings("unchecked") // They are all of longs.
  WordTotals(List<Aggregate<T, ?>> aggregates, TotalsInPlace<T> wider) {
    this.firstOfOne = ((Aggregate.LongOf<T>) aggregates.getFirst().ofOne()).unboxed();
    this.firstMerge = ((Aggregate.LongMerge) aggregates.getFirst().merge()).unboxed();
    this.lastOfOne = ((Aggregate.LongOf<T>) aggregates.getLast().ofOne()).unboxed();
    this.lastMerge = ((Aggregate.LongMerge) aggregates.getLast().merge()).unboxed();
    this.two = aggregates.size() == 2;
    this.wider = wider;
  }

  @Override
  public int varints() {
    return wider.varints();
  }

  @Override
  public boolean add(T record, OpenValue value, int at, boolean mayOverwrite) {
    long word = value.word(at);
    long stops = ~word & HIGH_BITS;
    long lastStops = two ? stops & (stops - 1) : stops;
    if (lastStops == 0) {
      return wider.add(record, value, at, mayOverwrite);
    }
    // The bits of the word that hold each total.
    long firstBits = (stops ^ (stops - 1)) & ~HIGH_BITS;
    long lastBits = (lastStops ^ (lastStops - 1)) & ~HIGH_BITS & ~firstBits;
    long first = firstMerge.applyAsLong(take(word, firstBits), firstOfOne.applyAsLong(record));
    long last =
        two ? lastMerge.applyAsLong(take(word, lastBits), lastOfOne.applyAsLong(record)) : 0;
    if (mayOverwrite && fills(first, firstBits) && (!two || fills(last, lastBits))) {
      value.word(
          at, (word & ~(firstBits | lastBits)) | put(first, firstBits) | put(last, lastBits));
      return true;
    }
    resize(first, last);
    return false;
  }

  private static long take(long word, long bits) {
    return Varints.unzigzag(Long.compress(word, bits));
  }

  private static long put(long total, long bits) {
    return Long.expand(Varints.zigzag(total), bits);
  }

  /** Whether a total's varint takes just the bytes that these bits are in. */
  private static boolean fills(long total, long bits) {
    int needed = Long.SIZE - Long.numberOfLeadingZeros(Varints.zigzag(total) | 1);
    return Integer.compareUnsigned(Long.bitCount(bits) - needed, 7) < 0;
  }

  private void resize(long first, long last) {
    ByteWriter to = resized();
    to.clear();
    to.writeZigzag(first);
    if (two) {
      to.writeZigzag(last);
    }
  }

  @Override
  public ByteWriter resized() {
    return wider.resized();
  }
}
