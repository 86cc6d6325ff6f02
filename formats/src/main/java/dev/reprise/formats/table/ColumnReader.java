package dev.reprise.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.Field;
import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.internal.ShownAs;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.CollectionWriter;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Scalars;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.AsText;
import dev.reprise.store.manifest.OutputRows;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A field as a sink is told of it, and what makes its values from their canonical bytes. */
record ColumnReader(Field field, Value value) {
  interface Value {
    @Nullable Object read(ByteReader in);
  }

  /** {@code path} is its name, after those of the fields around it and dots. */
  static ColumnReader of(
      String name,
      Shape shape,
      String path,
      Function<String, OutputRows.@Nullable Precision> decimals) {
    if (shape.kind() == Kind.NULLABLE) {
      ColumnReader held = of(name, shape.element(), path, decimals);
      int nullBranch = shape.nullBranch();
      int branches = shape.branches();
      return new ColumnReader(
          new Field(name, held.field.type(), true),
          in -> Scalars.readNull(in, nullBranch, branches) ? null : held.value.read(in));
    }
    BiFunction<String, Shape, ColumnReader> inside =
        (part, its) -> of(part, its, path + "." + part, decimals);
    return switch (shape.kind()) {
      case SEALED -> json(name, shape);
      case RECORD -> {
        if (shape.isRecursive()) {
          yield json(name, shape);
        }
        List<ColumnReader> fields =
            shape.members().stream().map(it -> inside.apply(it.jsonName(), it.shape())).toList();
        yield nested(name, TypeName.ROW, fields, in -> readAll(fields, in));
      }
      case LIST, SET -> {
        ColumnReader element = inside.apply("element", shape.element());
        yield nested(name, TypeName.LIST, List.of(element), element::readList);
      }
      case MAP -> {
        ColumnReader keys = inside.apply("key", shape.key());
        ColumnReader values = inside.apply("value", shape.element());
        yield nested(name, TypeName.MAP, List.of(keys, values), in -> readMap(keys, values, in));
      }
      case ENUM -> {
        List<String> symbols =
            IntStream.range(0, shape.memberCount()).mapToObj(shape::symbol).toList();
        yield plain(
            name, TypeName.STRING, in -> symbols.get(Scalars.readIndex(in, symbols.size())));
      }
      case DECIMAL, BIG_INTEGER ->
          decimal(name, shape.kind() == Kind.BIG_INTEGER, decimals.apply(path));
      default ->
          shape.shownAs() == null ? scalar(name, shape.kind()) : counted(name, shape.shownAs());
    };
  }

  static List<@Nullable Object> readAll(List<ColumnReader> fields, ByteReader in) {
    @Nullable Object[] values = new Object[fields.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = fields.get(i).value.read(in);
    }
    return Arrays.asList(values);
  }

  private List<@Nullable Object> readList(ByteReader in) {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int left = CollectionWriter.readCount(in);
        left > 0;
        left = CollectionWriter.next(left, in)) {
      elements.add(value.read(in));
    }
    return elements;
  }

  private static Map<?, ?> readMap(ColumnReader keys, ColumnReader values, ByteReader in) {
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (int left = CollectionWriter.readCount(in);
        left > 0;
        left = CollectionWriter.next(left, in)) {
      entries.put(keys.value.read(in), values.value.read(in));
    }
    return entries;
  }

  private static ColumnReader scalar(String name, Kind kind) {
    Value itself = in -> Scalars.read(kind, in);
    return switch (kind) {
      case BOOLEAN -> plain(name, TypeName.BOOLEAN, itself);
      case BYTE, SHORT, INT -> plain(name, TypeName.INT, in -> (int) in.readZigzag());
      case LONG -> plain(name, TypeName.LONG, ByteReader::readZigzag);
      case FLOAT -> plain(name, TypeName.FLOAT, itself);
      case DOUBLE -> plain(name, TypeName.DOUBLE, itself);
      case STRING -> plain(name, TypeName.STRING, Scalars::readString);
      case BYTES -> plain(name, TypeName.BYTES, itself);
      case UUID -> plain(name, TypeName.UUID, itself);
      case LOCAL_DATE -> plain(name, TypeName.DATE, itself);
      case LOCAL_TIME -> plain(name, TypeName.TIME, itself);
      case LOCAL_DATE_TIME -> plain(name, TypeName.TIMESTAMP, itself);
      case INSTANT -> plain(name, TypeName.INSTANT, itself);
      case OFFSET_DATE_TIME ->
          plain(
              name, TypeName.INSTANT, in -> ((OffsetDateTime) Scalars.read(kind, in)).toInstant());
      case ZONED_DATE_TIME ->
          plain(name, TypeName.INSTANT, in -> ((ZonedDateTime) Scalars.read(kind, in)).toInstant());
      default -> plain(name, TypeName.STRING, in -> Scalars.read(kind, in).toString());
    };
  }

  /** SQL keeps its times as numbers. */
  private static ColumnReader counted(String name, ShownAs.Time time) {
    return switch (time) {
      case DATE -> plain(name, TypeName.DATE, in -> LocalDate.ofEpochDay(in.readZigzag()));
      case TIME ->
          plain(
              name,
              TypeName.TIME,
              in -> LocalTime.MIDNIGHT.plus(in.readZigzag(), ChronoUnit.MILLIS));
      case TIMESTAMP ->
          plain(
              name, TypeName.TIMESTAMP, in -> LocalDateTime.ofInstant(micros(in), ZoneOffset.UTC));
      case TIMESTAMP_LTZ -> plain(name, TypeName.INSTANT, ColumnReader::micros);
    };
  }

  private static Instant micros(ByteReader in) {
    return Instant.EPOCH.plus(in.readZigzag(), ChronoUnit.MICROS);
  }

  private static ColumnReader decimal(
      String name, boolean whole, OutputRows.@Nullable Precision declared) {
    if (declared == null) {
      var any = new RowSchema.Type(TypeName.DECIMAL, 0, 0, List.of(), whole);
      return new ColumnReader(new Field(name, any, false), in -> Scalars.read(Kind.DECIMAL, in));
    }
    var type = new RowSchema.Type(TypeName.DECIMAL, declared.digits(), declared.scale(), List.of());
    return new ColumnReader(
        new Field(name, type, false),
        in ->
            ColumnLimit.rescaled(
                (BigDecimal) Scalars.read(Kind.DECIMAL, in), type.scale(), RoundingMode.HALF_UP));
  }

  private static ColumnReader json(String name, Shape shape) {
    var text = new AsText(shape);
    var out = new ByteWriter();
    return plain(
        name,
        TypeName.JSON,
        in -> {
          out.clear();
          text.print(in, out);
          return new String(out.array(), 0, out.size(), UTF_8);
        });
  }

  private static ColumnReader plain(String name, TypeName type, Value value) {
    return nested(name, type, List.of(), value);
  }

  private static ColumnReader nested(
      String name, TypeName type, List<ColumnReader> parts, Value value) {
    List<Field> fields = parts.stream().map(ColumnReader::field).toList();
    return new ColumnReader(new Field(name, new RowSchema.Type(type, 0, 0, fields), false), value);
  }
}
