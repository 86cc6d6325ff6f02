package dev.reprise.engine.graph;

import dev.reprise.api.Format;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Plan;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where several tasks may write one key of an output, so that reading positions must decide between
 * them.
 *
 * @param operators those whose input must come with its positions
 */
public record SharedKeys(Set<String> outputs, Set<String> operators) {
  /** A table may take two values of any other type for one key, as it may texts in two cases. */
  private static final Set<RowSchema.TypeName> OF_ONE_SPELLING =
      EnumSet.of(
          RowSchema.TypeName.BOOLEAN,
          RowSchema.TypeName.INT,
          RowSchema.TypeName.LONG,
          RowSchema.TypeName.DATE);

  /** {@code wanted} chooses among the outputs. */
  public static SharedKeys of(Dataflow code, Plan plan, Predicate<String> wanted) {
    return where(
        code,
        plan,
        (writer, output) -> wanted.test(output) && !hasOneTaskAKey(code, plan, writer, output));
  }

  /** All that a rescale could make shared. */
  public static SharedKeys atAnyParallelism(Dataflow code, Plan plan) {
    return where(code, plan, (_, _) -> true);
  }

  /** Whether no other operator writes the output, so that all its timers go by one watermark. */
  public static boolean isSoleWriter(Plan plan, Plan.Operator writer, String output) {
    return writer.ports().stream().filter(it -> it.sink() && it.target().equals(output)).count()
        == plan.portsTo(output).count();
  }

  private static SharedKeys where(
      Dataflow code, Plan plan, BiPredicate<Plan.Operator, String> shares) {
    Set<String> outputs = new HashSet<>();
    Set<String> operators = new HashSet<>();
    for (Plan.Operator operator : plan.operators().reversed()) {
      Stage stage = code.stage(operator.name());
      boolean needed = stage.targets().stream().anyMatch(operators::contains);
      for (FusedStep.ToSink<?> sink : stage.sinks()) {
        String output = stage.target(sink.port());
        OutputRows rows = operator.ports().get(sink.port()).rows();
        boolean keyed =
            sink.format() instanceof Format.Enveloped || (rows != null && !rows.key().isEmpty());
        if (keyed && shares.test(operator, output)) {
          outputs.add(output);
          needed = true;
        }
      }
      if (needed) {
        operators.add(operator.name());
      }
    }
    return new SharedKeys(outputs, operators);
  }

  private static boolean hasOneTaskAKey(
      Dataflow code, Plan plan, Plan.Operator writer, String output) {
    if (writer.parallelism() == 1) {
      return isSoleWriter(plan, writer, output);
    }
    return plan.portsTo(output).count() == 1
        && writer.kind() != Plan.Kind.SOURCE
        && code.keepsRowsOf(writer.name(), output)
        && hasOneSpelling(StagedRows.schemaOf(plan.rowsOf(output)));
  }

  private static boolean hasOneSpelling(@Nullable RowSchema rows) {
    return rows == null
        || rows.key().stream()
            .map(it -> rows.columns().get(rows.indexOf(it)).type().name())
            .allMatch(OF_ONE_SPELLING::contains);
  }
}
