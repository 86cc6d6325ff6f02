package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.NestedCode;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** The generated record in which a format holds some columns. */
final class WireRecord {
  final TableFormat format;
  final RowClass row;

  /** The columns that it stands for, with their own types. */
  final RelDataType declared;

  private final JavaSource source;
  private final List<Field> columns;

  WireRecord(JavaSource source, TableFormat format, List<Field> columns, NeededFields needed) {
    this(source, format, columns, needed, false);
  }

  /** {@code required} is whether a column that is NOT NULL is so in the record too. */
  WireRecord(
      JavaSource source,
      TableFormat format,
      List<Field> columns,
      NeededFields needed,
      boolean required) {
    this.source = source;
    this.format = format;
    this.columns = columns;
    format.check(columns);
    declared = rowOf(columns);
    List<Field> kept = only(columns, format.skipsFields() ? needed : NeededFields.ALL);
    List<Field> fields = new ArrayList<>(wireFields(kept));
    for (int i = 0; required && i < fields.size(); i++) {
      fields.set(i, fields.get(i).nullable(kept.get(i).type().isNullable()));
    }
    row = RowClass.declare(source, fields, false, format.annotations(kept));
  }

  /** The type whose record is this one, unless the format gives it annotations. */
  RelDataType type() {
    return rowOf(row.fields());
  }

  static RelDataType rowOf(List<Field> fields) {
    return SqlTypes.nullable(
        SqlTypes.FACTORY.createStructType(
            fields.stream().map(Field::type).toList(), fields.stream().map(Field::name).toList()));
  }

  /** The declared fields that are needed, at any depth. */
  private static List<Field> only(List<Field> fields, NeededFields needed) {
    return fields.stream()
        .filter(it -> needed.has(it.name()))
        .map(it -> new Field(it.name(), only(it.type(), needed.within(it.name()))))
        .toList();
  }

  private static RelDataType only(RelDataType type, NeededFields needed) {
    List<RelDataType> parts = SqlTypes.parts(type);
    if (needed.equals(NeededFields.ALL)) {
      return type;
    }
    return SqlTypes.nullable(
        switch (type.getSqlTypeName()) {
          case ROW -> rowOf(only(Field.of(type), needed));
          case ARRAY -> SqlTypes.FACTORY.createArrayType(only(parts.getFirst(), needed), -1);
          case MAP ->
              SqlTypes.FACTORY.createMapType(parts.getFirst(), only(parts.getLast(), needed));
          default -> type;
        },
        type.isNullable());
  }

  private List<Field> wireFields(List<Field> fields) {
    return fields.stream().map(it -> new Field(it.name(), wireType(it.type()))).toList();
  }

  private RelDataType wireType(RelDataType type) {
    List<RelDataType> parts = SqlTypes.parts(type);
    return SqlTypes.nullable(
        switch (type.getSqlTypeName()) {
          case ROW -> rowOf(wireFields(Field.of(type)));
          case ARRAY -> SqlTypes.FACTORY.createArrayType(wireType(parts.getFirst()), -1);
          case MAP -> {
            if (!SqlTypeUtil.isCharacter(parts.getFirst())) {
              throw new SqlRefused(
                  Place.UNKNOWN,
                  "a format can't hold " + SqlTypes.text(type) + ", whose keys are not text");
            }
            yield SqlTypes.FACTORY.createMapType(parts.getFirst(), wireType(parts.getLast()));
          }
          default -> format.wireType(type);
        });
  }

  /**
   * One column of the record that this code gives. Fields within it that are not needed are NULL.
   */
  JavaValue read(String record, Field column, NeededFields needed) {
    return decode(field(row, record, column.name()), column.type(), needed.within(column.name()));
  }

  /** The same for a column of the primary key, which has this name in a complaint. */
  JavaValue readKey(String record, Field column, NeededFields needed, String name) {
    return ReadTimes.areCut(source, column.type())
        ? ReadTimes.ofKey(
            source,
            format.decode(field(row, record, column.name()), column.type()),
            column.type(),
            name)
        : read(record, column, needed);
  }

  private static JavaValue field(RowClass row, String record, String name) {
    return row.get(record, row.fields().stream().map(Field::name).toList().indexOf(name));
  }

  private JavaValue decode(JavaValue wire, RelDataType type, NeededFields needed) {
    if (SqlTypes.parts(type).isEmpty()) {
      JavaValue value = format.decode(wire, type);
      boolean cuts = ReadTimes.areCut(source, type) || format.alwaysCuts(type);
      return JavaValue.nullable(
          source.boxed(cuts ? ReadTimes.cut(source, value, type) : value).code(), type);
    } else if (!type.isStruct()) {
      return NestedCode.convert(
          source, wire, type, (part, partType) -> decode(part, partType, needed));
    }
    List<Field> fields = Field.of(type);
    JavaValue whole =
        source.strict(
            wire,
            record ->
                JavaValue.notNull(
                    source
                        .record(type)
                        .create(
                            fields.stream().map(it -> decodeField(record, it, needed)).toList()),
                    type));
    return NestedCode.withShortcut(source, whole, i -> decodeField(wire, fields.get(i), needed));
  }

  private JavaValue decodeField(JavaValue record, Field field, NeededFields needed) {
    int index = record.type().getFieldNames().indexOf(field.name());
    return needed.has(field.name())
        ? decode(NestedCode.field(source, record, index), field.type(), needed.within(field.name()))
        : source.nullOf(field.type());
  }

  /** Makes the record of a value for each column. */
  String write(List<JavaValue> values) {
    return row.create(
        IntStream.range(0, values.size())
            .mapToObj(i ->
                encode(format.writable(values.get(i), columns.get(i)), row.fields().get(i).type()))
            .toList());
  }

  private JavaValue encode(JavaValue value, RelDataType wire) {
    return SqlTypes.parts(wire).isEmpty()
        ? format.encode(value)
        : NestedCode.convert(source, value, wire, this::encode);
  }
}
