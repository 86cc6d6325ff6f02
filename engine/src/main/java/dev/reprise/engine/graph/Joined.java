package dev.reprise.engine.graph;

import dev.reprise.api.JoinedFlow;
import dev.reprise.api.Windows;
import dev.reprise.api.internal.StateSettings;
import dev.reprise.state.collection.TreeSchemas;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the records of two inputs.
 *
 * @param outer whether a left record with no partner gives a result too
 */
public record Joined<K, A, B, R>(
    Class<K> keyType,
    CarriedType.Two<A, B> input,
    Reach reach,
    long latenessMillis,
    boolean outer,
    JoinedFlow.Result<A, @Nullable B, R> result,
    List<FusedStep> lateLeft,
    List<FusedStep> lateRight)
    implements Logic.Keyed {

  /** Which times make a pair. */
  public sealed interface Reach {}

  /** The right record's time less the left one's, with both bounds included. */
  public record Interval(long lowerMillis, long upperMillis) implements Reach {}

  public record InWindows(Windows windows) implements Reach {}

  /** Each side's waiting records, in order of time. */
  @Override
  public Schema stateSchema() {
    Schema sides =
        SchemaBuilder.record("dev.reprise.Join")
            .doc(
                (outer ? "an outer join in " : "a join in ")
                    + reach
                    + " with "
                    + latenessMillis
                    + " ms of lateness")
            .fields()
            .requiredLong("next_part")
            .name("left")
            .type(TreeSchemas.optionalTree("left", null, List.of(input.left().schema())))
            .noDefault()
            .name("right")
            .type(TreeSchemas.optionalTree("right", null, List.of(input.right().schema())))
            .noDefault()
            .endRecord();
    return reach instanceof InWindows in ? ZoneHistory.noted(sides, in.windows()) : sides;
  }

  @Override
  public void describe(StateSettings settings) {
    settings
        .setting("kind", outer ? "an outer join" : "a join")
        .setting("reach", reach)
        .setting("lateness", latenessMillis + " ms");
  }
}
