package dev.reprise.sql.compile;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.ExpressionCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.NestedCode;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.DatedCode;
import dev.reprise.sql.compile.flow.KeyedOutput;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.TimeRole;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.functions.FlinkOperators;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.UniqueKey;
import dev.reprise.sql.plan.steps.WindowSpec;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** Translates the steps that keep no state. */
record StatelessSteps(Translation translation) {
  /** {@code exact} is whether each retraction must equal the row that it retracts. */
  RowFlow calc(PlanStep.Calc calc, @Nullable Set<Integer> upsertKey, boolean exact) {
    Set<Integer> inputKey =
        upsertKey == null
            ? null
            : new TreeSet<>(
                upsertKey.stream().map(it -> UniqueKey.source(calc.values().get(it))).toList());
    // A filter on other columns may drop a key's new row, and its old one must then be deleted.
    boolean filters =
        inputKey != null && !inputKey.containsAll(Rex.used(List.of(calc.condition())));
    Table changes = filters && exact ? filteredChanges(calc) : null;
    RowFlow in =
        inputKey != null && !inputKey.contains(-1) && (!filters || changes != null)
            ? filters
                ? translation.upsertsWithOldRows(calc.input(), inputKey)
                : translation.upserts(calc.input(), inputKey)
            : translation.translate(calc.input());
    if (exact) {
      refuseVarying(
          in,
          in.upserts()
              ? List.of(calc.condition())
              : PlanStep.concat(calc.values(), List.of(calc.condition())));
    }
    if (inputKey == null || changes == null || !in.upserts()) {
      return calc(calc, in, in.row().values("r"));
    }
    ScriptSettings settings = translation.settings();
    String passed =
        "new UpsertFilter<%s>(r -> %s, %s, %s, %s, %s).of(%s, %s, %s)"
            .formatted(
                in.row().name(),
                translation.expressions(in.row().values("r")).isTrue(calc.condition()),
                changes.hasExactChanges()
                    || (changes.hasKeyedChanges()
                        && Boolean.FALSE.equals(settings.repeatsChanges())),
                !changes.hasExactChanges() && settings.follows(PlanRule.OLD_ROWS_ARE_PASSED_ON),
                settings.follows(PlanRule.ROWS_MOVE_BETWEEN_INSERTS),
                changes.changes() == Table.Changes.UPSERTS ? translation.ttl() : "StateTtl.NONE",
                RowKey.keyBy(in, List.copyOf(inputKey)),
                translation.operator("filter", "each key's last row, and whether it has passed"),
                in.row().token());
    return calc(
        new PlanStep.Calc(calc.origin(), calc.input(), Rex.TRUE, calc.values(), calc.names()),
        translation.flow(in.row(), passed).withRoles(in.roles(), null).asUpserts(true),
        in.row().values("r"));
  }

  /** The change stream whose upserts the step can filter as they are, or null. */
  private @Nullable Table filteredChanges(PlanStep.Calc calc) {
    PlanStep.Scan scan = Calcs.scanBeneath(calc);
    return scan != null
            && scan.table().changes() != Table.Changes.INSERTS
            && CurrentWatermark.callsIn(calc).isEmpty()
            && translation.settings().follows(PlanRule.FILTERS_KEEP_UPSERTS)
        ? scan.table()
        : null;
  }

  /** {@code columns} are the input's, from its record in {@code r}. */
  RowFlow calc(PlanStep.Calc calc, RowFlow in, List<JavaValue> columns) {
    if (in.upserts()
        && calc.input() instanceof PlanStep.Aggregate totals
        && !translation.arithmeticAfter(totals).isEmpty()) {
      return calc(calc, in, columns, true, UniqueKey.of(calc));
    }
    KeyedOutput output = in.updates() ? translation.keyedOutput() : null;
    boolean byKey = output != null && output.deletesByKey(in);
    return calc(calc, in, columns, output != null, byKey ? requireNonNull(output).key() : null);
  }

  /** The step that makes the rows of an upsert table with this key. */
  RowFlow last(PlanStep.Calc calc, RowFlow in, List<Integer> key) {
    return calc(
        calc, in, in.row().values("r"), in.updates(), in.updates() ? Set.copyOf(key) : null);
  }

  /**
   * @param unseen whether a retraction may be of a row that the step has not had
   * @param key the result's columns that are enough for a deletion, if any are
   */
  private RowFlow calc(
      PlanStep.Calc calc,
      RowFlow in,
      List<JavaValue> columns,
      boolean unseen,
      @Nullable Set<Integer> key) {
    List<RexCall> watermarks = CurrentWatermark.callsIn(calc);
    if (!watermarks.isEmpty()) {
      for (RexCall call : watermarks) {
        TimeRole role = role(call.getOperands().getFirst(), calc.input(), in);
        if (role == null || !role.servesAs(TimeRole.EVENT_TIME) || role.delayMillis() > 0) {
          throw new SqlRefused(
              Place.of(call),
              "CURRENT_WATERMARK needs a column of event time that no session or interval join has"
                  + " delayed");
        }
      }
      RowFlow marked =
          CurrentWatermark.addTo(in, columns, watermarks.getFirst().getType(), translation);
      return calc(CurrentWatermark.asColumn(calc), marked, marked.row().values("r"));
    }
    ExpressionCode expressions = translation.expressions(columns);
    List<JavaValue> values = calc.values().stream().map(expressions::value).toList();
    List<Field> fields = new ArrayList<>();

    Map<Integer, TimeRole> roles = new TreeMap<>();
    for (int i = 0; i < values.size(); i++) {
      RexNode value = calc.values().get(i);
      String name = calc.names().get(i);
      boolean optional = values.get(i).isNullable() || (key != null && !key.contains(i));
      fields.add(new Field(name, SqlTypes.nullable(value.getType(), optional)));

      TimeRole role = role(value, calc.input(), in);
      if (role != null) {
        roles.put(i, role);
      }
    }
    RowClass row = translation.source().record(fields, in.updates());
    String rows = steady(in, PlanStep.concat(calc.values(), List.of(calc.condition())));
    String test = calc.condition().isAlwaysTrue() ? "true" : expressions.isTrue(calc.condition());
    String kept =
        calc.condition().isAlwaysTrue() ? rows : "%s.filter(r -> %s)".formatted(rows, test);
    List<JavaValue> fitted =
        IntStream.range(0, values.size())
            .mapToObj(i -> inClassOf(values.get(i), fields.get(i)))
            .toList();
    boolean same = row.name().equals(in.row().name()) && values.equals(in.row().values("r"));
    String type = DatedCode.token(row, in.dated());
    String result = DatedCode.derived(row, in.dated(), fitted, in);
    String code = same ? kept : "%s.map(%s, r -> %s)".formatted(kept, type, result);
    if (unseen && !code.equals(rows)) {
      List<String> ofKey =
          IntStream.range(0, fitted.size())
              .mapToObj(i -> key != null && key.contains(i) ? fitted.get(i).code() : "null")
              .toList();
      code =
          "%s.flatMap(%s, (r, out) -> { if (r.weight() < 0) UnseenRows.project(r.weight(), out, () -> %s ? %s : null, %s, %s); else if (%3$s) out.emit(%4$s); })"
              .formatted(
                  rows,
                  type,
                  "(" + test + ")",
                  result,
                  key == null
                      ? "null"
                      : "w -> " + DatedCode.derived(row, in.dated(), ofKey, in, "w"),
                  key != null
                      && key.stream()
                          .map(it -> UniqueKey.source(calc.values().get(it)))
                          .toList()
                          .containsAll(Rex.used(List.of(calc.condition()))));
    }
    return translation
        .flow(row, code)
        .withRoles(roles, in.window())
        .asUpserts(in.upserts())
        .asDated(in.dated());
  }

  /** The code of a flow for some expressions. A renewal must give what its row gave, or go. */
  private static String steady(RowFlow in, List<RexNode> expressions) {
    return in.dated() && expressions.stream().anyMatch(it -> Rex.varying(it).isPresent())
        ? DatedCode.withoutRenewals(in)
        : in.variable();
  }

  /** Rows whose fields differ only in name have one type to Calcite, but are different records. */
  JavaValue inClassOf(JavaValue value, Field field) {
    JavaSource source = translation.source();
    return source.boxedType(value.type()).equals(source.boxedType(field.type()))
        ? value
        : translation.casts().cast(value, field.type());
  }

  private static @Nullable TimeRole role(RexNode value, PlanStep input, RowFlow in) {
    if (FlinkOperators.isProcessingTime(value)) {
      return TimeRole.PROCESSING_TIME;
    }
    return isEventTime(value, input instanceof PlanStep.Normalize it ? it.input() : input)
        ? TimeRole.EVENT_TIME
        : in.roles().get(Rex.column(value));
  }

  /**
   * Whether the step is a scan, and the value is its table's event time, which may be a computed
   * column.
   */
  static boolean isEventTime(RexNode value, PlanStep step) {
    return step instanceof PlanStep.Scan scan
        && scan.table().watermark() != null
        && Rex.text(
                value, it -> it < scan.columns().size() ? "$" + scan.columns().get(it) : "added")
            .equals(
                Rex.text(
                    scan.table().columns().get(scan.table().watermark().column()), it -> "$" + it));
  }

  private static void refuseVarying(RowFlow in, List<RexNode> expressions) {
    Optional<RexCall> found =
        expressions.stream().flatMap(it -> Rex.varying(it).stream()).findFirst();
    if (in.updates() && found.isPresent()) {
      throw new SqlRefused(
          Place.of(found.get()),
          found.get().getOperator().getName()
              + " can't be applied to updating rows, since it would give a retraction another value"
              + " than the row that it retracts");
    }
  }

  RowFlow union(PlanStep.Union union) {
    List<RowFlow> inputs = union.inputs().stream().map(translation::translate).toList();
    List<Integer> all = Rex.range(0, union.fields().size());
    List<Field> fields =
        all.stream()
            .map(i ->
                union
                    .fields()
                    .get(i)
                    .nullable(inputs.stream().anyMatch(it -> it.row().get("r", i).isNullable())))
            .toList();
    RowClass row = translation.source().record(fields, inputs.stream().anyMatch(RowFlow::updates));
    Map<Integer, TimeRole> roles = new TreeMap<>(inputs.getFirst().roles());
    WindowSpec window = inputs.getFirst().window();
    boolean dated = inputs.stream().anyMatch(RowFlow::dated);
    RowFlow merged = null;
    for (RowFlow in : inputs) {
      for (int column : all) {
        roles.computeIfPresent(
            column,
            (_, role) -> role.united(in.roles().get(column), Objects.equals(window, in.window())));
      }
      String mapped =
          "%s.map(%s, r -> %s)"
              .formatted(
                  in,
                  DatedCode.token(row, dated),
                  DatedCode.derived(
                      row,
                      dated,
                      all.stream()
                          .map(i -> inClassOf(in.row().get("r", i), fields.get(i)))
                          .toList(),
                      in));
      merged = translation.flow(row, merged == null ? mapped : merged + ".union(" + mapped + ")");
    }
    return requireNonNull(merged).withRoles(roles, window).asDated(dated);
  }

  /** {@code input} is the code of a flow with one record. */
  RowFlow values(PlanStep.Values values, String input) {
    ExpressionCode expressions = translation.expressions(List.of());
    List<Integer> all = Rex.range(0, values.fields().size());
    RowClass row =
        translation
            .source()
            .record(values.fields().stream().map(it -> it.nullable(true)).toList(), false);
    String body =
        values.rows().stream()
            .map(it ->
                row.create(
                    all.stream()
                        .map(i ->
                            translation
                                .casts()
                                .cast(expressions.value(it.get(i)), values.fields().get(i).type()))
                        .toList()))
            .map(it ->
                "out.emit("
                    + translation
                        .source()
                        .member("row", "private " + row.name() + " #() { return " + it + "; }")
                    + "());")
            .collect(joining(" "));
    return translation.flow(
        row, "%s.flatMap(%s, (r, out) -> { %s })".formatted(input, row.token(), body));
  }

  RowFlow unnest(PlanStep.Unnest unnest) {
    RowFlow in = translation.translate(unnest.input());
    refuseVarying(in, List.of(unnest.collection()));
    JavaSource source = translation.source();
    JavaValue collection = translation.expressions(in.row().values("r")).value(unnest.collection());
    List<RelDataType> parts = SqlTypes.parts(collection.type());
    List<JavaValue> added = new ArrayList<>();
    if (parts.size() == 2) {
      added.addAll(
          List.of(
              JavaValue.nullable("e.getKey()", parts.getFirst()),
              JavaValue.nullable("e.getValue()", parts.getLast())));
    } else if (parts.getFirst().isStruct()) {
      Rex.range(0, parts.getFirst().getFieldCount())
          .forEach(i ->
              added.add(NestedCode.field(source, JavaValue.nullable("e", parts.getFirst()), i)));
    } else {
      added.add(JavaValue.nullable("e", parts.getFirst()));
    }
    if (unnest.ordinality()) {
      added.add(JavaValue.notNull("n", SqlTypes.of(SqlTypeName.INTEGER)));
    }
    RowClass row = source.record(PlanStep.concat(in.row().fields(), unnest.added()), in.updates());
    Function<List<?>, String> emit =
        values ->
            "out.emit("
                + DatedCode.derived(
                    row, in.dated(), PlanStep.concat(in.row().values("r"), values), in)
                + ");";
    return translation
        .flow(
            row,
            "%s.flatMap(%s, (r, out) -> { var all = %s; int n = 0; if (all != null) for (var e : all%s) { n++; %s } %s })"
                .formatted(
                    steady(in, List.of(unnest.collection())),
                    DatedCode.token(row, in.dated()),
                    collection,
                    parts.size() == 2 ? ".entrySet()" : "",
                    emit.apply(added),
                    unnest.outer()
                        ? "if (n == 0) " + emit.apply(Collections.nCopies(added.size(), "null"))
                        : ""))
        .withRoles(in.roles(), in.window())
        .asDated(in.dated());
  }
}
