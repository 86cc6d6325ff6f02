package dev.reprise.data.batch;

import static dev.reprise.data.codec.ClassMaker.call;

import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Coder;
import dev.reprise.data.codec.Coders;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Schemas;
import dev.reprise.data.codec.Shape;
import dev.reprise.types.OwnForm;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Generates the {@link RowCodec} of a record. A component that {@link WordTypes} can hold takes a
 * word or two, and any other takes a piece, which its own coder writes. A string or a decimal that
 * may be null takes a word that says whether it is there, and then the piece that it would have if
 * it could not be null.
 */
final class SplitRows {
  private static final int ROWS_IN_READ = 1;
  private static final int RECORD = 1;
  private static final int KEY = 2;
  private static final int ROWS = 3;
  private static final List<Class<?>> FLAGGED = List.of(String.class, BigDecimal.class);

  /** By the record, and then by the type of its key, if a component has that type too. */
  private static final ClassValue<Map<Class<?>, Optional<RowCodec<?>>>> CODECS =
      new ClassValue<>() {
        @Override
        protected Map<Class<?>, Optional<RowCodec<?>>> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  /**
   * A component, and where it is in a row. {@code cell} names its methods, unless it is a piece. If
   * it is {@code flagged}, the word before it is 0 for null and otherwise 1, and {@code shape} is
   * that of what it holds.
   */
  private record Field(
      RecordComponent component, Shape shape, int offset, @Nullable String cell, boolean flagged) {}

  private final ClassMaker maker;

  private final Class<?> keyType;
  private final Codec<?> codec;
  private final Shape shape;
  private final List<Field> fields = new ArrayList<>();
  private final Map<Field, Coder> coders = new HashMap<>();
  private final List<Column> columns = new ArrayList<>(List.of(Column.FIXED, Column.PIECE));

  private SplitRows(
      Class<?> type, Class<?> keyType, boolean withFlags, OwnForm form, Codec<?> codec) {
    this.maker = new ClassMaker(MethodHandles.lookup(), type, form);

    this.keyType = keyType;
    this.codec = codec;
    this.shape = Shape.of(codec.schema());
    for (RecordComponent component : type.getRecordComponents()) {
      Shape held = shape.member(fields.size()).shape();
      boolean flagged =
          withFlags && held.kind() == Kind.NULLABLE && FLAGGED.contains(component.getType());
      if (flagged) {
        held = held.element();
        columns.add(Column.NUMBER);
      }
      List<Column> cell =
          isKeyLike(component, held)
              ? List.of()
              : WordTypes.columns(held.kind(), component.getType());
      String name = held.kind() == Kind.ENUM ? "Enum" : ClassMaker.directName("", component);
      fields.add(
          new Field(
              component,
              held,
              columns.stream().mapToInt(Column::bytes).sum(),
              cell.isEmpty() ? null : name,
              flagged));
      columns.addAll(cell.isEmpty() ? List.of(Column.PIECE) : cell);
    }
  }

  /** Null for what is no record, or a record that would gain nothing or have too many columns. */
  @SuppressWarnings("unchecked")
  static <T> @Nullable RowCodec<T> of(Class<T> type, Class<?> keyType) {
    return type.isRecord() ? (RowCodec<T>) of(type, type, keyType, OwnForm.SAME) : null;
  }

  /**
   * As {@link #of(Class, Class)}, for values of a form that the record {@code type} stands in for.
   */
  static @Nullable RowCodec<?> of(Class<?> own, Class<?> type, Class<?> keyType, OwnForm form) {
    boolean keyed =
        List.of(type.getRecordComponents()).stream().anyMatch(it -> it.getType() == keyType);
    Codec<?> codec = Codecs.of(own);
    return CODECS
        .get(own)
        .computeIfAbsent(
            keyed ? keyType : Void.class,
            key ->
                new SplitRows(type, key, true, form, codec)
                    .generate()
                    .or(() -> new SplitRows(type, key, false, form, codec).generate()))
        .orElse(null);
  }

  private boolean isKeyLike(RecordComponent component, Shape held) {
    return component.getType() == keyType
        && held.kind() != Kind.NULLABLE
        && held.kind() != Kind.ENUM;
  }

  private Optional<RowCodec<?>> generate() {
    var layout = RowLayout.of(columns.toArray(Column[]::new));
    if (columns.size() > RowLayout.MAX_COLUMNS || fields.isEmpty() || layout.isWhole()) {
      return Optional.empty();
    }
    maker.implement(
        RowCodec.class,
        "layout",
        code -> {
          maker.push(code, layout, RowLayout.class);
          code.areturn();
        });
    maker.implement(RowCodec.class, "write", this::write);
    maker.implement(RowCodec.class, "read", this::read);
    return Optional.of((RowCodec<?>) maker.make(RowCodec.class));
  }

  private void write(CodeBuilder code) {
    maker.requireRecord(code, RECORD);
    for (Field field : fields) {
      if (field.cell == null) {
        writePiece(code, field);
        continue;
      }
      code.aload(ROWS).loadConstant(field.offset);
      if (field.component.getType().isPrimitive()) {
        maker.getDirect(code, field.component, RECORD);
      } else {
        maker.getBoxed(code, field.component, RECORD);
        call(code.loadConstant(Schemas.where(field.component)), Coder.class, "present");
      }
      call(code, WordTypes.class, "put" + field.cell);
    }
    code.return_();
  }

  private void writePiece(CodeBuilder code, Field field) {
    int value = code.allocateLocal(TypeKind.REFERENCE);
    maker.getBoxed(code, field.component, RECORD);
    code.astore(value);
    Label done = code.newLabel();
    if (field.flagged) {
      code.aload(ROWS).loadConstant(field.offset).aload(value);
      call(code, RowWriter.class, "putFlag");
      code.aload(value).ifnull(done);
    }
    if (isKeyLike(field.component, field.shape)) {
      Label other = code.newLabel();
      code.aload(value).aload(KEY).if_acmpne(other);
      call(code.aload(ROWS).loadConstant(field.offset), RowWriter.class, "putKey");
      code.goto_(done).labelBinding(other);
    }
    if (field.shape.kind() == Kind.STRING || field.shape.kind() == Kind.DECIMAL) {
      code.aload(ROWS).loadConstant(field.offset).aload(value);
      call(code.loadConstant(Schemas.where(field.component)), Coder.class, "present");
      code.checkcast(ClassMaker.describe(field.component.getType()));
      call(code, RowWriter.class, ClassMaker.directName("put", field.component));
    } else if (isNullableLong(field)) {
      call(
          code.aload(ROWS).loadConstant(field.offset).aload(value),
          RowWriter.class,
          "putNullableLong");
    } else {
      maker.push(code, coderOf(field), Coder.class);
      call(code.aload(value).aload(ROWS), RowWriter.class, "beginPiece");
      call(code.loadConstant(1), Coder.class, "write");
      call(code.aload(ROWS).loadConstant(field.offset), RowWriter.class, "endPiece");
    }
    code.labelBinding(done);
  }

  private Coder coderOf(Field field) {
    return coders.computeIfAbsent(
        field,
        it ->
            Coders.generated(
                it.component.getGenericType(),
                it.shape,
                Schemas.where(it.component),
                maker.formOf(it.component)));
  }

  private void read(CodeBuilder code) {
    Label split = code.newLabel();
    call(code.aload(ROWS_IN_READ), Rows.class, "isWhole");
    code.ifeq(split);
    maker.push(code, codec, Codec.class);
    call(code.aload(ROWS_IN_READ), Rows.class, "value");
    call(code, Codec.class, "read");
    code.areturn().labelBinding(split);
    maker.construct(code, shape, i -> read(code, fields.get(i)));
    code.areturn();
  }

  private void read(CodeBuilder code, Field field) {
    if (field.flagged) {
      code.aload(ROWS_IN_READ).loadConstant(field.offset);
      call(code, Rows.class, ClassMaker.directName("flagged", field.component));
      return;
    }
    if (isNullableLong(field)) {
      call(code.aload(ROWS_IN_READ).loadConstant(field.offset), Rows.class, "nullableLong");
      return;
    }
    if (field.cell == null && field.shape.kind() != Kind.STRING) {
      maker.push(code, coderOf(field), Coder.class);
      call(code.aload(ROWS_IN_READ).loadConstant(field.offset), Rows.class, "piece");
      call(code.loadConstant(1), Coder.class, "read");
      return;
    }
    code.aload(ROWS_IN_READ).loadConstant(field.offset);
    if (field.shape.kind() == Kind.ENUM) {
      maker.push(code, field.component.getType().getEnumConstants(), Object[].class);
    }
    if (field.cell == null) {
      call(code, Rows.class, "string");
    } else {
      call(code, WordTypes.class, "get" + field.cell);
    }
  }

  private static boolean isNullableLong(Field field) {
    return field.component.getType() == Long.class && field.shape.kind() == Kind.NULLABLE;
  }
}
