package dev.reprise.sql.compile.tables;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.apache.calcite.sql.type.SqlTypeUtil;
import org.jspecify.annotations.Nullable;

/** The format {@code csv}. Each cell is text in the wire record. */
final class CsvTableFormat implements TableFormat {
  private final JavaSource source;
  private final TextValues texts;
  private final char separator;
  private final @Nullable String nullLiteral;
  private boolean readsFiles;

  CsvTableFormat(TableOptions options, String prefix, Translation translation) {
    source = translation.source();
    texts = new TextValues(translation, ' ', options.flag(prefix + "ignore-parse-errors"));
    nullLiteral = options.get(prefix + "null-literal");
    String delimiter = options.get(prefix + "field-delimiter", ",").replace("\\t", "\t");
    if (delimiter.matches("\\\\u00[0-7]\\p{XDigit}")) {
      delimiter = Character.toString(Integer.parseInt(delimiter.substring(2), 16));
    }
    if (!delimiter.matches("[\\x00-~&&[^\"\r\n]]")) {
      throw options.refusal(prefix + "field-delimiter", "must be one ASCII character");
    }
    separator = delimiter.charAt(0);
    options.oneOf(prefix + "quote-character", "\"");
    options.oneOf(prefix + "disable-quote-character", "false");
    options.oneOf(prefix + "allow-comments", "false");
    options.oneOf(prefix + "write-bigdecimal-in-scientific-notation", "false");
    options.ignore(prefix + "array-element-delimiter");
  }

  @Override
  public TableFormat inFiles() {
    readsFiles = true;
    return this;
  }

  @Override
  public String annotations(List<Field> columns) {
    return readsFiles && source.follows(PlanRule.CSV_HEADERS) ? "@MayHaveHeader " : "";
  }

  @Override
  public String isRow(List<Field> columns, List<JavaValue> cells) {
    if (!readsFiles || columns.size() < 2 || !source.follows(PlanRule.LATER_HEADERS_ARE_BAD)) {
      return "true";
    }
    return Rex.range(0, cells.size()).stream()
        .map(i ->
            "!CsvMender.isName(%s, %s)"
                .formatted(cells.get(i), JavaSource.quote(columns.get(i).name())))
        .collect(
            Collectors.joining(" || ", texts.ignoresErrors() ? "(" : "CsvMender.requireRow(", ")"));
  }

  @Override
  public void check(List<Field> columns) {
    for (Field column : columns) {
      if (!SqlTypes.parts(column.type()).isEmpty()) {
        throw SqlRefused.unsupported(Place.UNKNOWN, "CSV with the nested column " + column.name());
      }
    }
  }

  @Override
  public RelDataType wireType(RelDataType scalar) {
    return TextValues.STRING;
  }

  /** Reprise reads an empty cell as null. As in Flink, it is empty text or bytes. */
  @Override
  public JavaValue decode(JavaValue wire, RelDataType scalar) {
    JavaValue cell =
        SqlTypeUtil.isString(scalar)
            ? new JavaValue("Objects.requireNonNullElse(" + wire + ", \"\")", wire.type())
            : nullIf(wire, JavaSource.quote(""));
    cell = source.strict(cell, it -> JavaValue.nullable("CsvMender.cell(" + it + ")", it.type()));
    if (nullLiteral != null) {
      cell = nullIf(cell, JavaSource.quote(nullLiteral));
    }
    return switch (scalar.getSqlTypeName()) {
      case BOOLEAN ->
          texts.read(
              source.strict(
                  cell, it -> JavaValue.nullable(it + ".isBlank() ? null : " + it, it.type())),
              scalar);
      case DATE ->
          texts.read(cell, it -> JavaValue.notNull("WireTimes.readCsvDate(" + it + ")", scalar));
      case TIME ->
          texts.read(
              cell,
              it ->
                  JavaValue.notNull(
                      "TimeObjects.from(LocalTime.parse(" + it + ".trim()))", scalar));
      default -> texts.read(cell, scalar);
    };
  }

  @Override
  public boolean alwaysCuts(RelDataType time) {
    return time.getSqlTypeName() == SqlTypeName.TIME;
  }

  private JavaValue nullIf(JavaValue cell, String text) {
    return source.strict(
        cell,
        it -> JavaValue.nullable("%s.equals(%s) ? null : %1$s".formatted(it, text), it.type()));
  }

  @Override
  public JavaValue encode(JavaValue scalar) {
    JavaValue cell = texts.write(scalar);
    return nullLiteral == null || nullLiteral.isEmpty()
        ? cell
        : new JavaValue(
            "Objects.requireNonNullElse(%s, %s)".formatted(cell, JavaSource.quote(nullLiteral)),
            cell.type());
  }

  @Override
  public String reader(RowClass wire, RelDataType declared) {
    List<String> parsers =
        SqlTypes.parts(declared).stream()
            .map(type -> source.function(TextValues.STRING, cell -> decode(cell, type)))
            .toList();
    return "Format.mended(%s, new CsvMender((char) %s, List.<CsvMender.Parser>of(%s), %s))"
        .formatted(writer(wire), (int) separator, JavaSource.list(parsers), texts.ignoresErrors());
  }

  @Override
  public String writer(RowClass wire) {
    return "Format.csv().withoutHeader().separatedBy((char) " + (int) separator + ")";
  }
}
