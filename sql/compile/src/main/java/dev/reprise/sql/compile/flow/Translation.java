package dev.reprise.sql.compile.flow;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.CastCode;
import dev.reprise.sql.compile.code.ExpressionCode;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.steps.PlanStep;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the translation of one step can call on. The generated class imports java.util, java.math,
 * java.time, and the packages of the API and of SQL's runtime.
 */
public interface Translation {
  JavaSource source();

  ScriptSettings settings();

  /**
   * Translates an input. Equal steps are translated once, and share their flow. It may be {@link
   * RowFlow#dated} for a total, a top-N or a join, and for stateless steps that lead to one.
   */
  RowFlow translate(PlanStep step);

  /** Whether a later operator needs the dates of the rows of the step that is being translated. */
  boolean givesDates();

  /** Whether it must give dates even if it gets none, since a keyed output keeps its live rows. */
  boolean datesItsResults();

  /** A flow's changes as plain rows, for a consumer in which nothing expires. */
  RowFlow undated(RowFlow flow);

  /**
   * The first step to ask for the rows of the one that is being translated, or null for an output.
   */
  @Nullable PlanStep consumer();

  /** The script's steps that take these totals and may fail for them. */
  List<PlanStep.Calc> arithmeticAfter(PlanStep.Aggregate totals);

  /** Adds an entry to {@code Scripted.settledAtBarriers}. Both arguments are Java code. */
  void settleAtBarriers(String operator, String failure);

  /**
   * Translates an input for a consumer that keeps only the latest row for each value of {@code
   * key}. A step whose rows have exactly that unique key may then leave out each retraction that is
   * followed by its replacement, and says so with {@link RowFlow#upserts}.
   */
  RowFlow upserts(PlanStep step, Set<Integer> key);

  /** As {@link #upserts}, but if it can, an update says what it replaces, for an UpsertFilter. */
  RowFlow upsertsWithOldRows(PlanStep step, Set<Integer> key);

  /** The output that gets the rows of the step that is being translated, if it is such a one. */
  @Nullable KeyedOutput keyedOutput();

  /**
   * The changes of a folder's scan, which must have been translated, with three more columns: the
   * file, the time and the row of {@code FolderChanges.Origin}.
   */
  RowFlow withOrigins(PlanStep.Scan scan);

  /**
   * Names an operator of the step that is being translated, and returns the name as a literal.
   *
   * @param kind a word for its name, such as {@code group}
   * @param state what it keeps, in words for EXPLAIN
   */
  String operator(String kind, String state);

  /**
   * As {@link #operator}, for one whose results show at which watermark a punctual row reached it.
   */
  String pacedOperator(String kind, String state);

  /**
   * Names an operator that only helps the last one that was named to keep its rows in order, and
   * returns the name as a literal.
   */
  String orderingOperator(String kind, String work, String state);

  /** What later steps and outputs need of the order of the rows of the one that is translated. */
  Set<OrderNeed> orderNeeds();

  /** Whether the step's watermark is 1 ms further back than its tables declare. */
  boolean holdsWatermarkBack(PlanStep step);

  /** Names an operator that holds rows until the input of this table has ended. */
  String lookupOperator(Table table);

  /** Names a lookup in this table, and returns the name as a literal. */
  String lookupName(String table);

  /** Gives a variable to the flow that this code makes. None of its columns has a role yet. */
  default RowFlow flow(RowClass row, String code) {
    return new RowFlow(local(code), row, Map.of(), null, false, false);
  }

  /**
   * Gives a value a variable in the pipeline's {@code define}, where {@code pipeline} is known, and
   * returns its name.
   */
  String local(String code);

  /** Adds a statement to {@code define}. */
  void statement(String code);

  default ExpressionCode expressions(List<JavaValue> columns) {
    return new ExpressionCode(source(), settings().zone(), columns);
  }

  default CastCode casts() {
    return expressions(List.of()).casts();
  }

  /** The code of the script's {@code StateTtl}. */
  default String ttl() {
    String ttl = "new StateTtl(" + settings().stateTtl().toMillis() + "L)";
    return settings().follows(PlanRule.EXPIRY_BY_ALARMS) ? ttl + ".withAlarms()" : ttl;
  }

  /** How long that keeps state, in words for EXPLAIN. */
  default String lifetime() {
    return settings().stateTtl().isZero()
        ? ", for good"
        : ", for " + settings().stateTtl().toMillis() + " ms";
  }
}
