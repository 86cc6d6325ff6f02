package dev.reprise.effects;

import java.util.Comparator;
import java.util.Spliterator;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Gives another's values, and splits as that does, but polls before each value. */
abstract class PollingSpliterator<T, S extends Spliterator<T>> implements Spliterator<T> {
  final S values;
  final OwnThreads own;

  private PollingSpliterator(S values, OwnThreads own) {
    this.values = values;
    this.own = own;
  }

  @Override
  public long estimateSize() {
    return values.estimateSize();
  }

  @Override
  public int characteristics() {
    return values.characteristics();
  }

  @Override
  public @Nullable Comparator<? super T> getComparator() {
    return values.getComparator();
  }

  static final class Any<T> extends PollingSpliterator<T, Spliterator<T>> {
    Any(Spliterator<T> values, OwnThreads own) {
      super(values, own);
    }

    @Override
    public boolean tryAdvance(Consumer<? super T> action) {
      own.pollAndLook();
      return values.tryAdvance(action);
    }

    @Override
    public @Nullable Spliterator<T> trySplit() {
      Spliterator<T> half = values.trySplit();
      return half == null ? null : new Any<>(half, own);
    }
  }

  static final class Ints extends PollingSpliterator<Integer, Spliterator.OfInt>
      implements Spliterator.OfInt {
    Ints(OfInt values, OwnThreads own) {
      super(values, own);
    }

    @Override
    public boolean tryAdvance(IntConsumer action) {
      own.pollAndLook();
      return values.tryAdvance(action);
    }

    @Override
    public @Nullable OfInt trySplit() {
      OfInt half = values.trySplit();
      return half == null ? null : new Ints(half, own);
    }
  }

  static final class Longs extends PollingSpliterator<Long, Spliterator.OfLong>
      implements Spliterator.OfLong {
    Longs(OfLong values, OwnThreads own) {
      super(values, own);
    }

    @Override
    public boolean tryAdvance(LongConsumer action) {
      own.pollAndLook();
      return values.tryAdvance(action);
    }

    @Override
    public @Nullable OfLong trySplit() {
      OfLong half = values.trySplit();
      return half == null ? null : new Longs(half, own);
    }
  }

  static final class Doubles extends PollingSpliterator<Double, Spliterator.OfDouble>
      implements Spliterator.OfDouble {
    Doubles(OfDouble values, OwnThreads own) {
      super(values, own);
    }

    @Override
    public boolean tryAdvance(DoubleConsumer action) {
      own.pollAndLook();
      return values.tryAdvance(action);
    }

    @Override
    public @Nullable OfDouble trySplit() {
      OfDouble half = values.trySplit();
      return half == null ? null : new Doubles(half, own);
    }
  }
}
