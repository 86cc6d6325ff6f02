package dev.reprise.engine.operator;

import dev.reprise.api.Aggregate;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.AvroSkip;
import dev.reprise.data.codec.Codecs;
import dev.reprise.engine.output.Specialized;
import dev.reprise.state.memory.OpenValue;
import java.util.List;

/** Adds records to totals that are a fixed number of varints, in the value where they lie. */
public interface TotalsInPlace<T> {
  /** How many varints the totals are, or 0 if they are anything else and so can't be added here. */
  int varints();

  /**
   * Adds a record to the totals that start at an offset. If that returns false, the value is as it
   * was, and the new totals are in {@link #resized}.
   *
   * @param mayOverwrite false to have it return false
   */
  boolean add(T record, OpenValue value, int at, boolean mayOverwrite);

  ByteWriter resized();

  static <T> TotalsInPlace<T> of(List<Aggregate<T, ?>> aggregates, Specialized specialized) {
    List<Integer> each =
        aggregates.stream().map(it -> AvroSkip.varints(Codecs.of(it.type()).schema())).toList();
    int varints = each.contains(0) ? 0 : each.stream().mapToInt(it -> it).sum();
    TotalsInPlace<T> any =
        specialized.create(DecodedTotals.class, TotalBytes.of(aggregates, specialized), varints);
    return aggregates.size() <= 2 && aggregates.stream().allMatch(TotalBytes::isOfLongs)
        ? specialized.create(WordTotals.class, aggregates, any)
        : any;
  }
}
