package dev.reprise.sql.plan.steps;

import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.core.JoinRelType;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** A node of a query's plan. Columns are given by their indexes in the step's input. */
public sealed interface PlanStep {
  List<Field> fields();

  default List<PlanStep> inputs() {
    return List.of();
  }

  StepOrigin origin();

  /** A step with one input. */
  sealed interface Unary extends PlanStep {
    PlanStep input();

    @Override
    default List<PlanStep> inputs() {
      return List.of(input());
    }
  }

  /** NULL sorts first unless {@code nullsLast}, whatever the direction. */
  record Order(int column, boolean descending, boolean nullsLast) {}

  /**
   * One aggregate.
   *
   * @param arguments each is a column of the input, or a literal
   * @param filter a BOOLEAN column, or -1
   */
  record Call(
      Place place,
      SqlOperator operator,
      List<RexNode> arguments,
      boolean distinct,
      boolean ignoreNulls,
      int filter,
      Field result) {
    /** Its name in upper case, such as COUNT. */
    public String function() {
      return operator.getName();
    }
  }

  /**
   * Reads some of a table's stored columns.
   *
   * @param paths the values that are needed, each as a stored column and then fields of rows within
   *     it. Other fields of those rows are left NULL
   */
  record Scan(StepOrigin origin, Table table, List<Integer> columns, List<List<Integer>> paths)
      implements PlanStep {
    public static Scan whole(Table table) {
      List<Integer> all = Rex.range(0, table.stored().size());
      return new Scan(
          new StepOrigin(table.place(), table.name()),
          table,
          all,
          all.stream().map(List::of).toList());
    }

    @Override
    public List<Field> fields() {
      return columns.stream()
          .map(table.stored()::get)
          .map(it -> new Field(it.name().text(), it.type()))
          .toList();
    }
  }

  record Values(StepOrigin origin, List<Field> fields, List<List<RexNode>> rows)
      implements PlanStep {}

  /** Turns upserts and deletions by key into retractions of whole rows. */
  record Normalize(StepOrigin origin, PlanStep input, List<Integer> key, Need need)
      implements Unary {
    /** Why each key's row is kept. */
    public enum Need {
      /** The table has upserts, or the script says that changes are repeated. */
      DECLARED,
      /** The table's own retractions may be repeated, or may have only the key. */
      INEXACT,
      /** They are also in files, which need not be read in the order of their times. */
      UNORDERED,
      /** They are exact but for their metadata, so the step goes if that is not used. */
      METADATA
    }

    /**
     * The columns by which folders divide a key's changes, so that only each one's are in order.
     */
    public List<Integer> folders() {
      PlanStep step = input;
      while (step instanceof Unary unary) {
        step = unary.input();
      }
      List<String> named =
          (need == Need.INEXACT || need == Need.UNORDERED) && step instanceof Scan scan
              ? scan.table().partitionColumns()
              : List.of();
      return named.stream()
          .map(Calcs.names(this)::indexOf)
          .filter(it -> it >= 0 && !key.contains(it))
          .toList();
    }

    /** Whether it only corrects its input's retractions. Its rows then never expire. */
    public boolean onlyCorrects() {
      return need != Need.DECLARED;
    }

    @Override
    public List<Field> fields() {
      return input.fields();
    }
  }

  /**
   * Passes on rows that several steps must get alike, though they are not {@link Repeatable}. It
   * keeps all of their columns, so that each copy of its input is equal, and is run once.
   */
  record Shared(StepOrigin origin, PlanStep input) implements Unary {
    @Override
    public List<Field> fields() {
      return input.fields();
    }
  }

  /** Keeps the rows for which {@code condition} is true, and computes other columns from them. */
  record Calc(
      StepOrigin origin,
      PlanStep input,
      RexNode condition,
      List<RexNode> values,
      List<String> names)
      implements Unary {
    @Override
    public List<Field> fields() {
      return IntStream.range(0, values.size())
          .mapToObj(i -> new Field(names.get(i), values.get(i).getType()))
          .toList();
    }
  }

  /** UNION ALL. Its inputs have the same types, but for NOT NULL. */
  record Union(StepOrigin origin, List<PlanStep> inputs, List<Field> fields) implements PlanStep {}

  /**
   * Gives a row for each element of an array or a map: the input's columns, and then those added.
   *
   * @param outer whether a row with no elements is kept, with NULLs
   */
  record Unnest(
      StepOrigin origin,
      PlanStep input,
      RexNode collection,
      boolean ordinality,
      boolean outer,
      List<Field> added)
      implements Unary {
    @Override
    public List<Field> fields() {
      return concat(input.fields(), added);
    }
  }

  /**
   * A window function on its own: the input's columns, and then the start, end and time of each
   * window.
   */
  record Window(
      StepOrigin origin, PlanStep input, WindowSpec window, int time, List<Integer> partition)
      implements Unary {
    @Override
    public List<Field> fields() {
      List<Field> own = input.fields();
      return concat(own, WindowSpec.fields(own.get(time).type()));
    }
  }

  /** GROUP BY: the keys, and then the calls. */
  record Aggregate(StepOrigin origin, PlanStep input, List<Integer> keys, List<Call> calls)
      implements Unary {
    @Override
    public List<Field> fields() {
      return concat(keys.stream().map(input.fields()::get).toList(), results(calls));
    }
  }

  /** GROUP BY a window: the keys, the window's start, end and time, and then the calls. */
  record WindowAggregate(
      StepOrigin origin,
      PlanStep input,
      WindowSpec window,
      int time,
      List<Integer> keys,
      List<Call> calls)
      implements Unary {
    @Override
    public List<Field> fields() {
      List<Field> own = input.fields();
      return concat(
          concat(keys.stream().map(own::get).toList(), WindowSpec.fields(own.get(time).type())),
          results(calls));
    }
  }

  /**
   * Keeps each partition's rows whose ROW_NUMBER is from {@code first} to {@code last}.
   *
   * @param rankName the name of a last column with that number, or null if nothing needs one
   */
  record Rank(
      StepOrigin origin,
      PlanStep input,
      List<Integer> partition,
      List<Order> order,
      long first,
      long last,
      @Nullable String rankName)
      implements Unary {
    @Override
    public List<Field> fields() {
      return rankName == null
          ? input.fields()
          : concat(input.fields(), List.of(new Field(rankName, SqlTypes.of(SqlTypeName.BIGINT))));
    }
  }

  /**
   * The input's columns, and then calls over a frame that ends at the current row.
   *
   * @param preceding how many rows or milliseconds the frame reaches back, or null for all
   */
  record Over(
      StepOrigin origin,
      PlanStep input,
      List<Integer> partition,
      List<Order> order,
      boolean rows,
      @Nullable Long preceding,
      List<Call> calls)
      implements Unary {
    @Override
    public List<Field> fields() {
      return concat(input.fields(), results(calls));
    }
  }

  /**
   * The left columns, and then the right. Each equality between the sides in {@code condition}
   * compares two plain columns. The type is INNER, LEFT, RIGHT or FULL.
   */
  record Join(StepOrigin origin, PlanStep left, PlanStep right, JoinRelType type, RexNode condition)
      implements PlanStep {
    @Override
    public List<Field> fields() {
      return joined(left, right, type);
    }

    @Override
    public List<PlanStep> inputs() {
      return List.of(left, right);
    }
  }

  /**
   * A join FOR SYSTEM_TIME AS OF the left column {@code time}. Its equalities may compare
   * expressions.
   */
  record TemporalJoin(
      StepOrigin origin,
      PlanStep left,
      PlanStep right,
      JoinRelType type,
      RexNode condition,
      int time)
      implements PlanStep {
    @Override
    public List<Field> fields() {
      return joined(left, right, type);
    }

    @Override
    public List<PlanStep> inputs() {
      return List.of(left, right);
    }
  }

  private static List<Field> joined(PlanStep left, PlanStep right, JoinRelType type) {
    return concat(
        left.fields().stream()
            .map(it -> type.generatesNullsOnLeft() ? it.nullable(true) : it)
            .toList(),
        right.fields().stream()
            .map(it -> type.generatesNullsOnRight() ? it.nullable(true) : it)
            .toList());
  }

  private static List<Field> results(List<Call> calls) {
    return calls.stream().map(Call::result).toList();
  }

  static <T> List<T> concat(List<? extends T> first, List<? extends T> second) {
    return Stream.<T>concat(first.stream(), second.stream()).toList();
  }
}
