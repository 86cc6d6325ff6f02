package dev.reprise.sql.plan.query;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.WindowSpec;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexLiteral;
import org.apache.calcite.rex.RexNode;
import org.apache.calcite.sql.SqlBasicFunction;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlCallBinding;
import org.apache.calcite.sql.SqlFunction;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.SqlOperatorBinding;
import org.apache.calcite.sql.SqlSelect;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.apache.calcite.sql.type.OperandTypes;
import org.apache.calcite.sql.util.SqlShuttle;
import org.jspecify.annotations.Nullable;

/**
 * Restates Flink's windows in terms that Calcite can validate. Each of a window's three columns
 * becomes a call of a marker function on the time column.
 *
 * <ul>
 *   <li>{@code TABLE(TUMBLE(TABLE t, DESCRIPTOR(ts), ...))} becomes a SELECT of t's columns and the
 *       markers.
 *   <li>{@code GROUP BY TUMBLE(ts, ...)} groups by the markers, and {@code TUMBLE_START} is one of
 *       them.
 * </ul>
 */
final class WindowRewriter extends SqlShuttle {
  /** The markers of a window's start, end and time. Their second operand is the window's number. */
  static final List<SqlFunction> MARKERS =
      IntStream.range(0, 3)
          .<SqlFunction>mapToObj(i ->
              SqlBasicFunction.create(
                  "WINDOW$" + i, call -> markerType(call, i), OperandTypes.ANY_ANY))
          .toList();

  private static final Pattern BOUND =
      Pattern.compile("(?i)(TUMBLE|HOP|SESSION)_(START|END|ROWTIME|PROCTIME)");

  private final List<WindowCall> windows = new ArrayList<>();

  private static RelDataType markerType(SqlOperatorBinding call, int column) {
    RelDataType time = call.getOperandType(0);
    if (!SqlTypes.isTimestamp(time) && call instanceof SqlCallBinding written) {
      throw new SqlRefused(
          Place.of(written.operand(0)),
          "a window needs a time column, not one of type " + SqlTypes.text(time));
    }
    return WindowSpec.fields(time).get(column).type();
  }

  /** Which of a window's columns the expression stands for, or -1. */
  static int markerIn(RexNode node) {
    return node instanceof RexCall call ? MARKERS.indexOf(call.getOperator()) : -1;
  }

  WindowCall windowOf(RexNode marker) {
    return windows.get(RexLiteral.intValue(((RexCall) marker).getOperands().get(1)));
  }

  @Override
  public @Nullable SqlNode visit(SqlCall original) {
    var call = (SqlCall) requireNonNull(super.visit(original));
    Matcher bound = BOUND.matcher(call.getOperator().getName());
    if (call.getKind() == SqlKind.COLLECTION_TABLE) {
      // A table function that is no window gives an array.
      WindowSpec.Kind kind = WindowCall.kindOf(call.operand(0));
      return kind != null
          ? tableFunction(kind, call.operand(0))
          : SqlStdOperatorTable.UNNEST.createCall(call.getParserPosition(), call.getOperandList());
    } else if (call.getKind() == SqlKind.LATERAL
        && original.<SqlNode>operand(0).getKind() != call.<SqlNode>operand(0).getKind()) {
      return call.operand(0);
    } else if (bound.matches()) {
      int column = List.of("START", "END").indexOf(bound.group(2).toUpperCase(Locale.ROOT));
      return groupMarkers(WindowSpec.Kind.valueOf(bound.group(1).toUpperCase(Locale.ROOT)), call)
          .get(column < 0 ? 2 : column);
    } else if (call instanceof SqlSelect select && select.getGroup() != null) {
      SqlNodeList group = select.getGroup();
      var keys = new SqlNodeList(group.getParserPosition());
      for (SqlNode key : group) {
        WindowSpec.Kind kind = WindowCall.kindOf(key);
        keys.addAll(kind != null ? groupMarkers(kind, (SqlCall) key) : List.of(key));
      }
      select.setGroupBy(keys);
    }
    return call;
  }

  private List<SqlNode> groupMarkers(WindowSpec.Kind kind, SqlCall call) {
    WindowSpec spec =
        WindowCall.spec(
            Place.of(call), kind, call.getOperandList().stream().skip(1).toList(), true);
    // Equal windows must give equal calls, or the one in SELECT would not match the one in GROUP
    // BY.
    return markers(
        windows.stream().map(WindowCall::spec).toList().indexOf(spec),
        new WindowCall(Place.of(call), spec, call.operand(0), List.of()));
  }

  private List<SqlNode> markers(int known, WindowCall window) {
    String number = String.valueOf(known < 0 ? windows.size() : known);
    windows.add(window);
    SqlParserPos at = window.time().getParserPosition();
    return MARKERS.stream()
        .<SqlNode>map(it ->
            it.createCall(
                at, SqlNode.clone(window.time()), SqlLiteral.createExactNumeric(number, at)))
        .toList();
  }

  private SqlNode tableFunction(WindowSpec.Kind kind, SqlCall call) {
    SqlParserPos at = call.getParserPosition();
    List<SqlNode> arguments =
        inOrder(call, PlanStep.concat(List.of("DATA", "TIMECOL"), WindowCall.spans(kind)));
    if (arguments.size() < 2
        || !(arguments.get(1) instanceof SqlCall time)
        || !time.getOperator().isName("DESCRIPTOR", false)
        || time.operandCount() != 1) {
      throw new SqlRefused(
          Place.of(at),
          kind + " needs TABLE and a table's name, and then DESCRIPTOR of its time column");
    }
    SqlNode table = arguments.getFirst();
    List<SqlNode> partition = List.of();
    if (table instanceof SqlCall divided && divided.getKind() == SqlKind.SET_SEMANTICS_TABLE) {
      if (kind != WindowSpec.Kind.SESSION || !divided.<SqlNodeList>operand(2).isEmpty()) {
        throw new SqlRefused(
            Place.of(at), "only SESSION takes PARTITION BY, and no window takes ORDER BY");
      }
      table = divided.operand(0);
      partition = divided.<SqlNodeList>operand(1);
    }
    var window =
        new WindowCall(
            Place.of(at),
            WindowCall.spec(Place.of(at), kind, arguments.subList(2, arguments.size()), false),
            time.operand(0),
            partition);
    var columns = new SqlNodeList(List.of(SqlIdentifier.star(at)), at);
    List<SqlNode> markers = markers(-1, window);
    for (String name : List.of("window_start", "window_end", "window_time")) {
      columns.add(
          SqlStdOperatorTable.AS.createCall(
              at, markers.get(columns.size() - 1), new SqlIdentifier(name, at)));
    }
    return new SqlSelect(
        at, null, columns, table, null, null, null, null, null, null, null, null, null);
  }

  private static List<SqlNode> inOrder(SqlCall call, List<String> parameters) {
    SortedMap<Integer, SqlNode> arguments = new TreeMap<>();
    for (SqlNode operand : call.getOperandList()) {
      if (operand instanceof SqlCall named && named.getKind() == SqlKind.ARGUMENT_ASSIGNMENT) {
        arguments.put(
            parameters.indexOf(named.operand(1).toString().toUpperCase(Locale.ROOT)),
            named.operand(0));
      } else {
        arguments.put(arguments.size(), operand);
      }
    }
    if (!List.copyOf(arguments.keySet()).equals(Rex.range(0, call.operandCount()))) {
      throw new SqlRefused(
          Place.of(call),
          "the parameters of "
              + call.getOperator().getName()
              + " are "
              + String.join(", ", parameters));
    }
    return List.copyOf(arguments.values());
  }
}
