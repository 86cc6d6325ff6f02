package dev.reprise.sql.compile.tables;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.types.SqlTypes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;

/**
 * The connector {@code datagen}. Its input is only the numbers of its rows, from which their values
 * follow.
 */
final class GeneratedSource implements RecordSource {
  static final String NUMBERS = "SequenceConnector.Numbered.class";
  private static final RelDataType BIGINT = SqlTypes.of(SqlTypeName.BIGINT);
  private static final int LONGEST = 1_000_000;

  private final TableOptions options;
  private final Translation translation;
  private final List<JavaValue> columns = new ArrayList<>();
  private final long rate;
  private long rows;

  GeneratedSource(Table table, TableOptions options, Translation translation) {
    this.options = options;
    this.translation = translation;
    rate = within("rows-per-second", 10_000, 1, Long.MAX_VALUE);
    rows = within("number-of-rows", Long.MAX_VALUE, 0, Long.MAX_VALUE);
    for (Field column : PlanStep.Scan.whole(table).fields()) {
      columns.add(
          value(
              "fields." + column.name() + ".",
              column.type(),
              "GeneratedValues.seed(%sL << 24, r.row())"
                  .formatted((table.name() + "." + column.name()).hashCode())));
    }
  }

  @Override
  public String url() {
    return "sequence://" + (rows == Long.MAX_VALUE ? "endless" : rows) + "?rate=" + rate;
  }

  @Override
  public String arguments() {
    return NUMBERS;
  }

  @Override
  public List<Change> changes(PlanStep.Scan scan, boolean upserts) {
    return List.of(new Change("true", scan.columns().stream().map(columns::get).toList(), false));
  }

  private long within(String option, long fallback, long least, long most) {
    long number = options.number(option, fallback);
    if (number < least || number > most) {
      throw options.refusal(option, "must be from " + least + " to " + most);
    }
    return number;
  }

  private double fraction(String option, double fallback) {
    try {
      return new BigDecimal(options.get(option, String.valueOf(fallback))).doubleValue();
    } catch (NumberFormatException _) {
      throw options.refusal(option, "must be a number");
    }
  }

  private JavaValue value(String prefix, RelDataType type, String seed) {
    if (options.oneOf(prefix + "kind", "random", "sequence").equals("sequence")) {
      if (!seed.contains("r.row()")) {
        throw options.refusal(prefix + "kind", "must be 'random' within a collection");
      }
      List.of("start", "end").forEach(it -> options.required(prefix + it));
      long start = options.number(prefix + "start", 0);
      long count = within(prefix + "end", 0, start, Long.MAX_VALUE) - start + 1;
      rows = count > 0 ? Math.min(rows, count) : rows;
      return translation
          .casts()
          .cast(JavaValue.notNull("(" + start + "L + r.row())", BIGINT), type);
    }
    JavaValue value = translation.casts().cast(random(prefix, type, seed), type);
    double nullRate = fraction(prefix + "null-rate", 0);
    return nullRate == 0
        ? value
        : JavaValue.nullable(
            "(GeneratedValues.fraction(~%s, 0, 1) < %s ? null : %s)"
                .formatted(seed, nullRate, translation.source().boxed(value)),
            type);
  }

  private JavaValue random(String prefix, RelDataType type, String seed) {
    return switch (type.getSqlTypeName()) {
      case BOOLEAN -> JavaValue.ofBoolean("(" + seed + " < 0)");
      case TINYINT, SMALLINT, INTEGER, BIGINT -> {
        long most = requireNonNull(SqlTypeUtil.integerBound(type, true)).longValue();
        long least = within(prefix + "min", -most - 1, -most - 1, most);
        yield JavaValue.notNull(
            whole(seed, least, within(prefix + "max", most, least, most)), BIGINT);
      }
      case DECIMAL, REAL, DOUBLE -> {
        double most =
            SqlTypeUtil.isDecimal(type)
                ? 0.9 * Math.pow(10, type.getPrecision() - type.getScale())
                : Float.MAX_VALUE;
        yield JavaValue.notNull(
            "GeneratedValues.fraction(%s, %s, %s)"
                .formatted(seed, fraction(prefix + "min", 0), fraction(prefix + "max", most)),
            SqlTypes.of(SqlTypeName.DOUBLE));
      }
      case CHAR, VARCHAR, BINARY, VARBINARY -> {
        long most =
            within(
                prefix + "length",
                SqlTypes.isUnlimited(type) ? 100 : type.getPrecision(),
                1,
                LONGEST);
        String length =
            options.flag(prefix + "var-len")
                ? "(int) " + whole(seed, 1, most)
                : String.valueOf(most);
        yield JavaValue.notNull(
            "GeneratedValues.%s(%s, %s)"
                .formatted(SqlTypeUtil.isBinary(type) ? "bytes" : "text", seed, length),
            type);
      }
      case ROW ->
          JavaValue.notNull(
              translation
                  .source()
                  .record(type)
                  .create(
                      type.getFieldList().stream()
                          .map(it ->
                              value(
                                  prefix + it.getName() + ".",
                                  it.getType(),
                                  "GeneratedValues.seed(%s, %s)".formatted(seed, it.getIndex())))
                          .toList()),
              type);
      case ARRAY ->
          JavaValue.notNull(list(prefix, "element.", SqlTypes.parts(type).getFirst(), seed), type);
      case MAP ->
          JavaValue.notNull(
              "CollectionFunctions.map(%s, %s)"
                  .formatted(
                      list(prefix, "key.", SqlTypes.parts(type).getFirst(), seed),
                      list(prefix, "value.", SqlTypes.parts(type).getLast(), "~" + seed)),
              type);
      default ->
          JavaValue.notNull(
              "((System.currentTimeMillis() - %s) * 1000)"
                  .formatted(whole(seed, 0, options.duration(prefix + "max-past").toMillis())),
              SqlTypes.of(SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE, 3));
    };
  }

  private static String whole(String seed, long least, long most) {
    return "GeneratedValues.whole(%s, %sL, %sL)".formatted(seed, least, most);
  }

  private String list(String prefix, String part, RelDataType element, String seed) {
    return "GeneratedValues.list(%s, %s, %s)"
        .formatted(
            seed,
            within(prefix + "length", 3, 0, LONGEST),
            translation.source().function(BIGINT, it -> value(prefix + part, element, it.code())));
  }
}
