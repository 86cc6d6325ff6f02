package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Either;
import dev.reprise.api.Flow;
import dev.reprise.api.Window;
import dev.reprise.api.WindowedFlow.Result;
import dev.reprise.api.Windows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Builds a window whose hot keys are added up beside their senders, out of two ordinary windows. So
 * logs, replays and traces need know nothing of it.
 *
 * <pre>
 * sender ─┬─ other keys' records ──────────────────────────► NAME
 *         └─ hot keys' records ─► NAME-hot ─► a total a pane ─┘
 * </pre>
 *
 * A record whose pane NAME-hot has closed is passed on as it is, and NAME says whether it is late.
 *
 * <p>With one task there is nobody to share with, and two ways would only lose the records' order.
 * So NAME-hot is then given every record, and passes each on.
 */
record SpreadWindows<K, T>(Feeds<K, T> feeds, Windows windows, Predicate<? super K> hot) {
  /** The pipeline's functions are called once for a record, whichever way it goes. */
  private record Sorted<K, T>(K key, T value, boolean hot) {}

  private record Passed<K, T>(K key, Either<T, List<Object>> value) {}

  /** The results of NAME-hot, whose keys are a hot key's bytes and then a number. */
  private record PaneResults<K>(Codec<K> keys, boolean passesAll)
      implements Logic.PassingLate<byte[], Object> {
    @Override
    public Object of(byte[] key, Window pane, List<Object> totals) {
      return new Passed<>(keys.read(new ByteReader(key)), new Either.Right<>(totals));
    }

    @Override
    public Object ofLate(byte[] key, Object record) {
      return new Passed<>(keys.read(new ByteReader(key)), new Either.Left<>(record));
    }
  }

  <R> Flow<R> add(
      String name,
      Class<R> resultType,
      List<Aggregate<T, ?>> aggregates,
      Result<K, List<Object>, Object> result,
      long latenessMillis,
      Consumer<Flow<T>> late) {
    Class<K> keyType = feeds.keyType();
    var totals =
        new CarriedType.Several(aggregates.stream().<Class<?>>map(Aggregate::type).toList());
    var carried = new CarriedType.Two<>(feeds.type(), totals);
    List<Feeds.Feed<K, Either<T, List<Object>>>> merged = new ArrayList<>();
    for (Feeds.Feed<K, T> feed : feeds.all()) {
      merged.add(divide(feed.point(), feed.keying(), name + "-hot", carried));
    }
    var adding =
        new Logic.Windowed<>(
            byte[].class,
            feeds.type(),
            panes(),
            0,
            aggregates,
            new PaneResults<>(Codecs.of(keyType), !feeds.tables().isEmpty()),
            List.of());
    merged.add(
        new Feeds.Feed<>(
            feeds.builder().add(name + "-hot", adding, Object.class).points().getFirst(),
            new FusedStep.Keying<Passed<K, T>, K, Either<T, List<Object>>>(
                keyType, Passed::key, carried, Passed::value)));

    List<FusedStep> lateSteps = new ArrayList<>();
    var whole =
        new Logic.Windowed<>(
            keyType,
            carried,
            windows,
            latenessMillis,
            IntStream.range(0, aggregates.size())
                .<Aggregate<Either<T, List<Object>>, ?>>mapToObj(i -> ofBoth(aggregates.get(i), i))
                .toList(),
            result,
            List.of(
                new FusedStep.FlatMapped<Either<T, List<Object>>, T>(
                    (either, out) -> {
                      if (either instanceof Either.Left(T record)) {
                        out.emit(record);
                      }
                    },
                    lateSteps)));
    Branch<R> results =
        new Feeds<>(feeds.builder(), merged, feeds.tables()).into(name, whole, resultType);
    feeds.late(results, lateSteps, late);
    return results;
  }

  /** Sends a point's hot records to {@code adder}, and returns the feed of the others. */
  private <S> Feeds.Feed<K, Either<T, List<Object>>> divide(
      Branch.Point point,
      FusedStep.Keying<S, K, T> keying,
      String adder,
      CarriedType<Either<T, List<Object>>> carried) {
    Function<Sorted<K, T>, K> ownKey = Traceable.of(Sorted::key);
    var toAdder =
        new FusedStep.Nearby(
            point.stage().portTo(adder),
            new FusedStep.Keying<Sorted<K, T>, K, T>(
                keying.keyType(), ownKey, keying.type(), Sorted::value));
    List<FusedStep> others = new ArrayList<>();
    Predicate<? super K> isHot = hot;
    point.add(
        new FusedStep.Mapped<S, Sorted<K, T>>(
            record -> {
              K key = keying.key().apply(record);
              return new Sorted<>(
                  key, keying.value().apply(record), key != null && isHot.test(key));
            },
            List.of(
                new FusedStep.Filtered<Sorted<K, T>>(
                    new FusedStep.SpreadWay<>(Sorted::hot, it -> it.key != null), List.of(toAdder)),
                new FusedStep.Filtered<Sorted<K, T>>(
                    new FusedStep.SpreadWay<>(it -> !it.hot, it -> it.key == null), others))));
    return new Feeds.Feed<>(
        new Branch.Point(point.stage(), Void.class, others),
        new FusedStep.Keying<Sorted<K, T>, K, Either<T, List<Object>>>(
            keying.keyType(), ownKey, carried, it -> new Either.Left<>(it.value)));
  }

  private Windows panes() {
    if (!windows.equals(new Windows(windows.sizeMillis(), windows.slideMillis()))) {
      throw new IllegalArgumentException(
          "spreading is for windows of one length that are aligned to the Unix epoch");
    }
    long size =
        BigInteger.valueOf(windows.sizeMillis())
            .gcd(BigInteger.valueOf(windows.slideMillis()))
            .longValue();
    return new Windows(size, size);
  }

  /** The same aggregate over records and over panes' totals, of which it has this place. */
  @SuppressWarnings("unchecked") // Each total has its aggregate's type.
  private static <T, A> Aggregate<Either<T, List<Object>>, ?> ofBoth(
      Aggregate<T, A> aggregate, int place) {
    if (aggregate.ofOne() instanceof Aggregate.LongOf<?> ofOne
        && aggregate.merge() instanceof Aggregate.LongMerge merge) {
      var value = (ToLongFunction<T>) ofOne.unboxed();
      return Aggregate.ofLongs(
          either ->
              switch (either) {
                case Either.Left(T record) -> value.applyAsLong(record);
                case Either.Right(List<Object> totals) -> (Long) totals.get(place);
              },
          merge.unboxed());
    }
    return new Aggregate<>(
        aggregate.type(),
        either ->
            switch (either) {
              case Either.Left(T record) -> aggregate.ofOne().apply(record);
              case Either.Right(List<Object> totals) -> (A) totals.get(place);
            },
        aggregate.merge());
  }
}
