package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.internal.StateSettings;
import dev.reprise.state.collection.TreeSchemas;
import java.util.List;
import java.util.function.ToLongFunction;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;

/**
 * Aggregates by session.
 *
 * @param gapMillis how long a session stays open after a record
 * @param result takes the totals in order
 */
public record Sessions<K, T, R>(
    Class<K> keyType,
    CarriedType<T> input,
    ToLongFunction<? super T> gapMillis,
    long latenessMillis,
    List<Aggregate<T, ?>> aggregates,
    WindowedFlow.Result<K, List<Object>, R> result,
    List<FusedStep> lateSteps)
    implements Logic.Keyed {
  /** A gap that looks at no record, and so needs none of its own. */
  public record FixedGap<T>(long millis) implements ToLongFunction<T> {
    @Override
    public long applyAsLong(T record) {
      return millis;
    }
  }

  /** A key's newest session, and a tree of the older ones if it has any. */
  @Override
  public Schema stateSchema() {
    var newest =
        SchemaBuilder.record("dev.reprise.Sessions")
            .doc("sessions with " + latenessMillis + " ms of lateness")
            .fields()
            .requiredLong("start")
            .requiredLong("end");
    return TreeSchemas.withTotals(newest, aggregates)
        .name("older")
        .type(
            TreeSchemas.optionalTotals(
                "OlderSessions", "sessions", List.of(Long.class), aggregates))
        .noDefault()
        .endRecord();
  }

  @Override
  public void describe(StateSettings settings) {
    settings.setting("kind", "sessions").setting("lateness", latenessMillis + " ms");
    if (gapMillis instanceof FixedGap<?> fixed) {
      settings.setting("gap", fixed.millis() + " ms");
    } else {
      settings.<T>placing("gap function", record -> gapMillis.applyAsLong(record) + " ms");
    }
    StateDescription.totalsOf(aggregates, settings);
  }
}
