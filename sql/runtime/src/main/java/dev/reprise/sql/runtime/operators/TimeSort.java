package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.Sorting;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** ORDER BY a time, and then perhaps other values. A late row is counted and dropped. */
public final class TimeSort {
  private TimeSort() {}

  /**
   * Holds each row until the watermark reaches its time. The rows of one time must fit in memory.
   */
  public static <K, T> Flow<T> of(
      KeyedFlow<K, T> rows,
      String name,
      Class<T> type,
      ToLongFunction<T> time,
      Sorting<T> withinATime) {
    TimeQueue<T> waiting = new TimeQueue<>("waiting", type);
    return rows.keeping(waiting.field())
        .process(
            name,
            Boolean.class,
            type,
            (row, state, _) -> waiting.holdUntilDue(state, time.applyAsLong(row), row),
            (_, state, out) -> {
              List<T> due = new ArrayList<>();
              for (T row = waiting.poll(state, state.time());
                  row != null;
                  row = waiting.poll(state, state.time())) {
                due.add(row);
              }
              due.sort(
                  Comparator.comparing(
                      row -> withinATime.keyOf(row).toBytes(), Arrays::compareUnsigned));
              due.forEach(out::emit);
              if (waiting.firstTime(state) != TimeQueue.NEVER) {
                state.wakeAt(waiting.firstTime(state));
              }
            });
  }
}
