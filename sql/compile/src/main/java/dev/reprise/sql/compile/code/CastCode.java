package dev.reprise.sql.compile.code;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.functions.Overload;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.ImplicitCasts;
import dev.reprise.sql.plan.types.SqlTypes;
import dev.reprise.sql.runtime.values.StoredZone;
import java.time.ZoneId;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** Writes casts by Flink's rules. */
public final class CastCode {
  private static final RelDataType STRING = SqlTypes.of(SqlTypeName.VARCHAR);

  private final JavaSource source;
  private final ZoneId zone;

  CastCode(JavaSource source, ZoneId zone) {
    this.source = source;
    this.zone = zone;
  }

  /** The script's time zone, as rules that are stored in the jar. */
  public String zoneRules() {
    return source.constant(
        "ZoneRules",
        "StoredZone.read(" + JavaSource.quote(StoredZone.write(zone.getRules())) + ")");
  }

  /** The same zone as the JDK knows it, for its names. */
  String namedZone() {
    return "TimeZone.getTimeZone(" + JavaSource.quote(zone.getId()) + ")";
  }

  /** The result is nullable if the value is, or if it is a decimal that may overflow. */
  public JavaValue cast(JavaValue value, RelDataType to) {
    RelDataType from = value.type();
    if (from.getSqlTypeName() == SqlTypeName.NULL) {
      return source.nullOf(to);
    } else if (fitsAsItIs(from, to)) {
      return new JavaValue(value.code(), SqlTypes.nullable(to, from.isNullable()));
    } else if (from.getSqlTypeName() == to.getSqlTypeName() && !SqlTypes.parts(to).isEmpty()) {
      return NestedCode.convert(source, value, to, this::cast);
    }
    return source.strict(value, it -> limit(source, convert(it, to), to));
  }

  /** Casts a value that is to be sought among those of a type. It is NULL if none can equal it. */
  public JavaValue sought(JavaValue value, RelDataType among) {
    return (SqlTypeUtil.isNumeric(value.type()) || !SqlTypeUtil.inSameFamily(value.type(), among))
            && !fitsAsItIs(value.type(), among)
        ? source.orNull(value, it -> cast(it, among))
        : cast(value, among);
  }

  /** A time with a zone is compared with one that has none by what the zone's clocks show. */
  public JavaValue comparedWith(JavaValue value, RelDataType other) {
    return value.type().getSqlTypeName() == SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE
            && (other.getSqlTypeName() == SqlTypeName.TIMESTAMP
                || other.getSqlTypeName() == SqlTypeName.DATE)
        ? cast(value, SqlTypes.of(SqlTypeName.TIMESTAMP, value.type().getPrecision()))
        : value;
  }

  /** The value as CAST to STRING gives it, with this word for NULL. */
  public String text(JavaValue value, String forNull) {
    return "Objects.requireNonNullElse(%s, %s)"
        .formatted(cast(value, STRING), JavaSource.quote(forNull));
  }

  /** Whether a cast would change no value. */
  public boolean fitsAsItIs(RelDataType from, RelDataType to) {
    List<RelDataType> a = SqlTypes.parts(from);
    List<RelDataType> b = SqlTypes.parts(to);
    if (!source.boxedType(from).equals(source.boxedType(to))) {
      return false;
    } else if (!b.isEmpty()) {
      return IntStream.range(0, b.size()).allMatch(i -> fitsAsItIs(a.get(i), b.get(i)));
    }
    boolean sameKind = from.getSqlTypeName() == to.getSqlTypeName();
    return switch (to.getSqlTypeName()) {
      case VARCHAR, VARBINARY ->
          SqlTypes.isUnlimited(to)
              || (!SqlTypes.isUnlimited(from) && from.getPrecision() <= to.getPrecision());
      case CHAR, BINARY -> sameKind && from.getPrecision() == to.getPrecision();
      case DECIMAL -> from.getScale() == to.getScale() && from.getPrecision() <= to.getPrecision();
      default ->
          SqlTypeUtil.isInterval(to) || (sameKind && from.getPrecision() <= to.getPrecision());
    };
  }

  /** Gives a value that is not NULL the kind of type that is wanted, whatever its precision. */
  private JavaValue convert(JavaValue value, RelDataType to) {
    RelDataType from = value.type();
    if (from.getSqlTypeName() == to.getSqlTypeName() || ImplicitCasts.changeNothing(from, to)) {
      return value;
    } else if (SqlTypeUtil.isBoolean(from) && SqlTypeUtil.isNumeric(to)) {
      return convert(
          JavaValue.notNull("(" + value + " ? 1 : 0)", SqlTypes.of(SqlTypeName.INTEGER)), to);
    } else if (SqlTypeUtil.isNumeric(from) && SqlTypeUtil.isDecimal(to)) {
      return JavaValue.notNull("BigDecimal.valueOf(" + value + ")", to);
    } else if ((SqlTypeUtil.isNumeric(from) || SqlTypeUtil.isInterval(from))
        && (SqlTypeUtil.isNumeric(to) || SqlTypeUtil.isInterval(to))
        && !SqlTypeUtil.isDecimal(to)) {
      return number(source, value, to);
    }
    String text = SqlTypeUtil.isCharacter(to) ? spelled(value) : null;
    if (text != null) {
      return JavaValue.notNull(text, to);
    }
    Overload.Fit fit =
        FunctionCatalog.cast(from, to)
            .orElseThrow(() ->
                SqlRefused.unsupported(
                    Place.UNKNOWN,
                    "a cast from " + SqlTypes.text(from) + " to " + SqlTypes.text(to)));
    return new CallCode(source, this).invoke(fit, List.of(value));
  }

  /** Gives a number that is not NULL a type that is no decimal. */
  static JavaValue number(JavaSource source, JavaValue value, RelDataType to) {
    boolean whole = !SqlTypeUtil.isApproximateNumeric(to);
    boolean decimal = SqlTypeUtil.isDecimal(value.type());
    boolean mayOverflow =
        whole
            && (decimal
                || SqlTypeUtil.isApproximateNumeric(value.type())
                || source.bits(value.type()) > source.bits(to));
    return JavaValue.notNull(
        "((%s) %s%s)"
            .formatted(
                source.type(SqlTypes.nullable(to, false)),
                mayOverflow
                    ? "%s.within(%s, %d)".formatted(source.overflow(to), value, source.bits(to))
                    : value,
                !decimal ? "" : whole ? ".longValue()" : ".doubleValue()"),
        to);
  }

  /** The text of a value whose type says how it is written, or null for any other. */
  private @Nullable String spelled(JavaValue value) {
    RelDataType type = value.type();
    Supplier<String> printers =
        () ->
            JavaSource.list(
                SqlTypes.parts(type).stream()
                    .map(part ->
                        source.function(part, it -> JavaValue.notNull(text(it, "NULL"), STRING)))
                    .toList());
    return switch (type.getSqlTypeName()) {
      case TIME -> "TimeText.ofTime(%s, %s)".formatted(value, type.getPrecision());
      case TIMESTAMP -> "TimeText.ofTimestamp(%s, %s)".formatted(value, type.getPrecision());
      case TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
          "TimeText.ofTimestamp(Zones.toLocal(%s, %s), %s)"
              .formatted(value, zoneRules(), type.getPrecision());
      case ARRAY, MAP -> "NestedValues.text(%s, %s)".formatted(value, printers.get());
      case ROW ->
          source.record(type).values(value.code()).stream()
              .map(it -> text(it, "NULL"))
              .collect(joining(" + \", \" + ", "(\"(\" + ", " + \")\")"));
      default -> null;
    };
  }

  /** Gives a decimal of any scale that of the type. Too many digits are an overflow. */
  public static JavaValue fitted(JavaSource source, JavaValue decimal, RelDataType type) {
    return fitted(source.overflow(type), decimal, type);
  }

  /** The same with the code of an {@code OverflowGuard}. */
  public static JavaValue fitted(String overflow, JavaValue decimal, RelDataType type) {
    return JavaValue.nullable(
        "%s.fit(%s, %s, %s)".formatted(overflow, decimal, type.getPrecision(), type.getScale()),
        type);
  }

  /** Rounds, cuts or pads a value to its type. */
  public static JavaValue limit(JavaSource source, JavaValue value, RelDataType to) {
    int precision = to.getPrecision();
    if (SqlTypeUtil.isDecimal(to)) {
      return fitted(source, value, to);
    }
    String code =
        switch (to.getSqlTypeName()) {
          case CHAR -> "Casts.toChar(%s, %s)".formatted(value, precision);
          case VARCHAR ->
              SqlTypes.isUnlimited(to)
                  ? value.code()
                  : "Casts.toVarchar(%s, %s)".formatted(value, precision);
          case BINARY -> "Arrays.copyOf(%s, %s)".formatted(value, precision);
          case VARBINARY ->
              SqlTypes.isUnlimited(to)
                  ? value.code()
                  : "Arrays.copyOf(%s, Math.min(%1$s.length, %s))".formatted(value, precision);
          case TIME ->
              "((int) (Micros.truncate(%s * 1000L, %s) / 1000))".formatted(value, precision);
          case TIMESTAMP, TIMESTAMP_WITH_LOCAL_TIME_ZONE ->
              "Micros.truncate(%s, %s)".formatted(value, precision);
          default -> value.code();
        };
    return new JavaValue(code, SqlTypes.nullable(to, value.isNullable()));
  }
}
