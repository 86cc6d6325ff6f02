package dev.reprise.sql.compile;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.InsertPlan;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * Writes the one operator that decides the keys of a table which several INSERTs update.
 *
 * @param upserts each INSERT's
 */
record MergedInserts(List<InsertPlan> inserts, List<RowFlow> upserts, Translation translation) {
  /**
   * The table's upserts. Each has two more columns, with the numbers of its INSERT and its lane.
   *
   * @param lanes the operators that write the lanes after the first, if the INSERTs need any
   */
  RowFlow merged(String operator, List<String> lanes) {
    Table table = inserts.getFirst().target();
    List<Field> fields = new ArrayList<>();
    table.written().forEach(it -> fields.add(new Field(it.name().text(), holding(it.type()))));
    int width = fields.size();
    fields.add(new Field("insert_number", SqlTypes.of(SqlTypeName.INTEGER)));
    fields.add(new Field("lane_number", SqlTypes.of(SqlTypeName.INTEGER)));
    RowClass row = translation.source().record(fields, true);
    var steps = new StatelessSteps(translation);
    String all = "";
    for (int number = 0; number < upserts.size(); number++) {
      RowFlow rows = upserts.get(number);
      List<Object> values = new ArrayList<>();
      for (JavaValue value : rows.row().values("r")) {
        values.add(steps.inClassOf(value, fields.get(values.size())));
      }
      values.add(number);
      values.add(0);
      String numbered =
          "%s.map(%s, r -> %s)"
              .formatted(rows, row.token(), row.create(values, rows.row().weight("r")));
      all = number == 0 ? numbered : all + ".union(" + numbered + ")";
    }
    boolean expires =
        settlesDoubtsAlone()
            && inserts.stream()
                .anyMatch(it ->
                    !it.settings().stateTtl().isZero() && !UnitedBranches.neverExpire(it.query()));
    String name = JavaSource.quote(operator);
    String question = Rivals.question(inserts);
    if (question != null) {
      translation.settleAtBarriers(name, JavaSource.quote(question));
    }
    List<Object> moved = new ArrayList<>(row.values("r").subList(0, width + 1));
    moved.add("lane");
    JavaValue lane = row.get("r", width + 1);
    String merge =
        translation.local(
            "new MergedUpserts<%s>(%s, new MergedUpserts.Numbers<>(r -> %s, r -> %s, (r, lane) -> %s), %s, %s)"
                .formatted(
                    row.name(),
                    row.token(),
                    row.get("r", width),
                    lane,
                    row.create(moved, "r.weight()"),
                    !lanes.isEmpty(),
                    question == null ? "null" : JavaSource.quote(question)));
    List<Integer> key = inserts.getFirst().key();
    RowFlow rows =
        translation.flow(
            row,
            "%s.of(%s, %s, %s)"
                .formatted(
                    merge,
                    RowKey.keyBy(translation.flow(row, all), key),
                    name,
                    expires ? translation.ttl() : "StateTtl.NONE"));
    IntFunction<RowFlow> inLane =
        it -> translation.flow(row, "%s.filter(r -> %s == %d)".formatted(rows, lane, it));
    RowFlow written = lanes.isEmpty() ? rows : inLane.apply(0);
    for (int i = 0; i < lanes.size(); i++) {
      String keyed = RowKey.keyBy(inLane.apply(i + 1), key);
      written =
          translation.flow(
              row,
              "%s.union(%s.lane(%s, %s))"
                  .formatted(written, merge, keyed, JavaSource.quote(lanes.get(i))));
    }
    return written;
  }

  /**
   * Whether the operator can do without the INSERTs' earlier rows. It can't if one may take a key
   * back that another gave before, and does not give again.
   */
  boolean mayStartEmpty(boolean keysMayMeet) {
    return keysMayMeet ? onlyScan() : settlesDoubtsAlone();
  }

  private boolean onlyScan() {
    return inserts.stream().allMatch(it -> Calcs.scanBeneath(it.query()) != null);
  }

  /**
   * Not if one INSERT may doubt a key at a change that another, such as a join, gives no sign of.
   */
  private boolean settlesDoubtsAlone() {
    return onlyScan()
        || inserts.stream()
            .flatMap(it -> Rivals.filtered(it.query()).stream())
            .allMatch(Table::hasExactChanges);
  }

  /**
   * Whether a key's appended rows may reach the merge out of order, by a union's branches. They are
   * then written directly too, so that reading positions decide between them.
   */
  static boolean mayBeDisordered(PlanStep step) {
    return step instanceof PlanStep.Union
        ? step.inputs().stream().anyMatch(it -> Calcs.scanBeneath(it) == null)
        : step.inputs().stream().anyMatch(MergedInserts::mayBeDisordered);
  }

  /** Text is fitted to its column only as it is written, and a deletion has only its key. */
  private static RelDataType holding(RelDataType column) {
    return SqlTypes.nullable(
        SqlTypeUtil.isString(column)
            ? SqlTypes.of(
                SqlTypeUtil.isCharacter(column) ? SqlTypeName.VARCHAR : SqlTypeName.VARBINARY,
                Integer.MAX_VALUE)
            : column);
  }
}
