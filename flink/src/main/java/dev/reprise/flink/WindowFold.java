package dev.reprise.flink;

import dev.reprise.api.Aggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.functions.ReduceFunction;
import org.jspecify.annotations.Nullable;

/**
 * How a window keeps its records.
 *
 * @param add gives what is kept after a record, from the total so far or null
 * @param merge joins two sessions' totals. It is null if each record is kept, and not a total
 * @param result gives what the window function sees of something that was kept
 */
record WindowFold<T, A, V>(
    StoredForm<A> type,
    BiFunction<@Nullable A, T, A> add,
    @Nullable BinaryOperator<A> merge,
    Function<A, V> result) {

  static <T> WindowFold<T, T, T> none(StoredForm<T> type) {
    return new WindowFold<>(type, (_, record) -> record, null, record -> record);
  }

  static <T> WindowFold<T, T, T> of(StoredForm<T> type, ReduceFunction<T> function) {
    FunctionOpener.checkPlain(function);
    BinaryOperator<T> reduce =
        (earlier, later) -> UserCode.get(() -> function.reduce(earlier, later));
    return new WindowFold<>(
        type,
        (total, record) -> total == null ? record : reduce.apply(total, record),
        reduce,
        total -> total);
  }

  static <T, A, V> WindowFold<T, A, V> of(StoredForm<A> type, AggregateFunction<T, A, V> function) {
    FunctionOpener.checkPlain(function);
    return new WindowFold<>(
        type,
        (total, record) ->
            function.add(record, total == null ? function.createAccumulator() : total),
        function::merge,
        function::getResult);
  }

  /**
   * @param unwrap gives the record that the operator's input carries
   */
  Meaning meaning(Function<Object, T> unwrap) {
    return settings -> {
      settings.all().setting("contents", merge == null ? "records" : "totals");
      type.nameIn(name -> settings.all().setting("type of contents", name));
      if (merge != null) {
        settings.all().total("aggregate", trial(type, add, unwrap));
      }
    };
  }

  /**
   * A fold for an upgrade to try on two records. Only sessions need be able to merge, so this adds
   * the record that it was last given in place of merging that one's total.
   */
  static <T, A> Aggregate<Object, Object> trial(
      StoredForm<A> type, BiFunction<@Nullable A, T, A> add, Function<Object, T> unwrap) {
    List<T> last = new ArrayList<>();
    return new Aggregate<>(
        type.stored(),
        carried -> {
          last.clear();
          last.add(unwrap.apply(carried));
          return type.store(add.apply(null, unwrap.apply(carried)));
        },
        (earlier, _) -> type.store(add.apply(type.load(earlier), last.getFirst())));
  }
}
