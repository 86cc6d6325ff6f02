package dev.reprise.sql.compile.code;

import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.lang.model.SourceVersion;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.apache.calcite.sql.validate.SqlValidatorUtil;

/**
 * A generated record. If it is {@code weighted}, its last component says whether a row is added or
 * retracted.
 */
public record RowClass(
    JavaSource source, String name, List<Field> fields, List<String> accessors, boolean weighted) {
  /** The JVM allows a constructor 255 words of parameters, and Reprise's codecs need a few. */
  private static final int MOST_WORDS = 240;

  private static final Pattern TAKEN =
      Pattern.compile(
          "[A-Z].*|w|weight|all|clone|finalize|getClass|hashCode|notify|notifyAll|toString|wait");

  /**
   * Writes the record. Stored rows are matched with it by its fields' names.
   *
   * @param annotations those of the record itself
   */
  public static RowClass declare(
      JavaSource source, List<Field> fields, boolean weighted, String annotations) {

    if (!canHold(source, fields)) {
      throw new SqlRefused(
          Place.UNKNOWN,
          "a row of %d columns is too wide: the limit is %d, with each 64-bit one that is NOT NULL counted twice"
              .formatted(fields.size(), MOST_WORDS));
    }
    List<String> accessors = distinct(fields.stream().map(it -> accessor(it.name())).toList());
    List<String> components = components(source, fields, accessors, weighted);
    String methods =
        " public List<Object> all() { return Arrays.asList(new Object[] {%s}); }"
            .formatted(
                JavaSource.list(
                    weighted ? PlanStep.concat(accessors, List.of("weight")) : accessors));
    if (weighted) {
      methods +=
          " public # withWeight(int w) { return w == weight ? this : new #(%s); }"
              .formatted(JavaSource.list(PlanStep.concat(accessors, List.of("w"))));
    }
    if (fields.stream().map(Field::type).anyMatch(RowClass::hasBytes)) {
      methods +=
          """
           public boolean equals(Object o) { return o instanceof # it && NestedValues.equal(all(), it.all()); }
          public int hashCode() { return NestedValues.hash(all()); }\
          """;
    }
    String text =
        "@PlainJson %spublic record #(%s) implements ScriptRow%s {%s }"
            .formatted(
                annotations, JavaSource.list(components), weighted ? ", Weighted<#>" : "", methods);
    return new RowClass(source, source.member("Row", text), fields, accessors, weighted);
  }

  private static List<String> components(
      JavaSource source, List<Field> fields, List<String> accessors, boolean weighted) {
    List<String> shown = shown(fields);
    List<String> components = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      components.add(
          "@JsonName(%s) %s %s"
              .formatted(
                  JavaSource.quote(shown.get(i)),
                  source.declaredType(fields.get(i).type()),
                  accessors.get(i)));
    }
    if (weighted) {
      components.add(
          "@JsonName(%s) int weight".formatted(JavaSource.quote(shown.get(fields.size()))));
    }
    return components;
  }

  /** The names in JSON of the fields, the weight and the dates. */
  private static List<String> shown(List<Field> fields) {
    return distinct(
        PlanStep.concat(fields.stream().map(Field::name).toList(), List.of("_weight", "_dates")));
  }

  /** The name of the record that has this one's components, and then a row's {@code Dates}. */
  public String withDates() {
    String dates =
        "@JsonName(%s) @Nullable Dates %s"
            .formatted(JavaSource.quote(shown(fields).getLast()), datesAccessor());
    return source.member(
        "Dated",
        "@PlainJson public record #(%s) {}"
            .formatted(
                JavaSource.list(
                    PlanStep.concat(
                        components(source, fields, accessors, weighted), List.of(dates)))));
  }

  /** The name of the last component of {@link #withDates}. */
  public String datesAccessor() {
    return distinct(PlanStep.concat(accessors, List.of("reprise_dates"))).getLast();
  }

  /** Makes a record of {@link #withDates}. */
  public String createDated(List<?> values, String weight, String dates) {
    return "new %s(%s)"
        .formatted(
            withDates(),
            JavaSource.list(
                PlanStep.concat(values, weighted ? List.of(weight, dates) : List.of(dates))));
  }

  /** Whether one record can have all of these fields. */
  public static boolean canHold(JavaSource source, List<Field> fields) {
    return fields.stream()
            .mapToInt(it -> source.type(it.type()).matches("long|double") ? 2 : 1)
            .sum()
        <= MOST_WORDS;
  }

  /** The name in Java of a field. It must be no keyword, and hide no class or method. */
  private static String accessor(String name) {
    String plain = name.replaceAll("\\W", "_").replaceFirst("^(?![A-Za-z])", "x");
    return SourceVersion.isName(plain) && !TAKEN.matcher(plain).matches() ? plain : plain + "_";
  }

  /** Whether Java's own equality would compare an array within such a value by identity. */
  private static boolean hasBytes(RelDataType type) {
    return SqlTypeUtil.isBinary(type)
        || (!type.isStruct() && SqlTypes.parts(type).stream().anyMatch(RowClass::hasBytes));
  }

  private static List<String> distinct(List<String> names) {
    return SqlValidatorUtil.uniquify(names, true);
  }

  /** One field of the record in the variable {@code row}. */
  public JavaValue get(String row, int field) {
    return new JavaValue(row + "." + accessors.get(field) + "()", fields.get(field).type());
  }

  /** Each field of the record in the variable {@code row}. */
  public List<JavaValue> values(String row) {
    return IntStream.range(0, fields.size()).mapToObj(i -> get(row, i)).toList();
  }

  /** The weight of the record in the variable {@code row}, which is 1 if the class has none. */
  public String weight(String row) {
    return weighted ? row + ".weight()" : "1";
  }

  /** Makes a record of these values, or of this code for them, with the weight 1. */
  public String create(List<?> values) {
    return create(values, "1");
  }

  public String create(List<?> values, String weight) {
    return "new "
        + name
        + "("
        + JavaSource.list(weighted ? PlanStep.concat(values, List.of(weight)) : values)
        + ")";
  }

  /** The class's literal. */
  public String token() {
    return name + ".class";
  }
}
