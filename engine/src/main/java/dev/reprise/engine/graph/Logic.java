package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import dev.reprise.engine.codec.Codecs;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;

/** What a stage does with its input, before its fused steps. */
public sealed interface Logic {
  /** The furthest that an event time can be from 0, so that sums of times can't overflow. */
  long MAX_TIME = 1L << 60;

  Class<?> inputType();

  record EventTime<T>(ToLongFunction<? super T> timeMillis, long lagMillis) {}

  record Source<T>(Class<T> inputType, @Nullable EventTime<T> eventTime) implements Logic {}

  sealed interface Keyed extends Logic {
    Class<?> keyType();

    Schema stateSchema();
  }

  record Processed<K, T, S, R>(
      Class<K> keyType,
      Class<T> inputType,
      Class<S> stateType,
      KeyedFlow.OnRecord<T, S, R> onRecord,
      KeyedFlow.OnTimer<K, S, R> onTimer)
      implements Keyed {
    @Override
    public Schema stateSchema() {
      return Codecs.of(stateType).schema();
    }
  }

  /**
   * Aggregates by window.
   *
   * @param result takes the totals in order
   * @param lateSteps take each record that missed a window
   */
  record Windowed<K, T, R>(
      Class<K> keyType,
      Class<T> inputType,
      Windows windows,
      List<Aggregate<T, ?>> aggregates,
      WindowedFlow.Result<K, List<Object>, R> result,
      List<Step> lateSteps)
      implements Keyed {
    /** A key's panes, newest first, each with its start and totals. */
    @Override
    public Schema stateSchema() {
      var pane = SchemaBuilder.record("dev.reprise.Pane").fields().requiredLong("start");
      for (int i = 0; i < aggregates.size(); i++) {
        pane.name("total" + i).type(Codecs.of(aggregates.get(i).type()).schema()).noDefault();
      }
      return Schema.createArray(pane.endRecord());
    }
  }
}
