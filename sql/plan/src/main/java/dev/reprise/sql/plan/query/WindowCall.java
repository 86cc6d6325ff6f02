package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.WindowSpec;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIntervalLiteral;
import org.apache.calcite.sql.SqlIntervalQualifier;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParserUtil;
import org.jspecify.annotations.Nullable;

/** A window as a query asks for it, whether in FROM or in GROUP BY. */
record WindowCall(Place place, WindowSpec spec, SqlNode time, List<SqlNode> partition) {
  static WindowSpec.@Nullable Kind kindOf(SqlNode node) {
    String name = node instanceof SqlCall call ? call.getOperator().getName().replace("$", "") : "";
    return Stream.of(WindowSpec.Kind.values())
        .filter(it -> it.name().equalsIgnoreCase(name))
        .findAny()
        .orElse(null);
  }

  /**
   * The names of the parameters that follow the time column. The last is optional, but for a
   * session's.
   */
  static List<String> spans(WindowSpec.Kind kind) {
    return switch (kind) {
      case TUMBLE -> List.of("SIZE", "OFFSET");
      case HOP -> List.of("SLIDE", "SIZE", "OFFSET");
      case CUMULATE -> List.of("STEP", "SIZE", "OFFSET");
      case SESSION -> List.of("GAP");
    };
  }

  static WindowSpec spec(
      Place place, WindowSpec.Kind kind, List<SqlNode> arguments, boolean legacy) {
    List<String> required = spans(kind).stream().filter(it -> !it.equals("OFFSET")).toList();
    int count = required.size();
    if (arguments.size() < count || arguments.size() > (legacy ? count : spans(kind).size())) {
      throw new SqlRefused(
          place, kind + " needs " + String.join(" and ", required) + " after its time column");
    }
    List<Long> millis = arguments.stream().map(WindowCall::millis).toList();
    var spec =
        new WindowSpec(
            kind,
            millis.get(count - 1),
            millis.getFirst(),
            millis.size() > count ? millis.getLast() : 0,
            legacy);
    if (spec.sizeMillis() <= 0 || spec.slideMillis() <= 0) {
      throw new SqlRefused(
          place, "the " + String.join(" and ", required) + " of " + kind + " must be positive");
    } else if (!legacy && spec.sizeMillis() % spec.slideMillis() != 0) {
      throw new SqlRefused(
          place, "the SIZE of " + kind + " must be a multiple of its " + required.getFirst());
    }
    return spec;
  }

  /** Calcite would allow the leading field only two digits. */
  private static SqlIntervalQualifier wide(SqlIntervalQualifier unit) {
    return new SqlIntervalQualifier(
        unit.getStartUnit(), 9, unit.getEndUnit(), 3, unit.getParserPosition());
  }

  private static long millis(SqlNode argument) {
    if (argument instanceof SqlIntervalLiteral literal
        && literal.getValue() instanceof SqlIntervalLiteral.IntervalValue interval
        && !interval.getIntervalQualifier().isYearMonth()) {
      return interval.getSign()
          * SqlParserUtil.intervalToMillis(
              interval.getIntervalLiteral(), wide(interval.getIntervalQualifier()));
    }
    throw new SqlRefused(
        Place.of(argument),
        "a window needs a constant interval of days or less, such as INTERVAL '5' MINUTE");
  }
}
