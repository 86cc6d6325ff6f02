package dev.reprise.data.codec;

import static dev.reprise.data.codec.ClassMaker.call;
import static dev.reprise.data.codec.ClassMaker.describe;

import dev.reprise.types.OwnForm;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates the reading or writing of one value, within a codec's method. Optionals, lists, cases
 * and the common scalars are spelled out, so that the JIT profiles each where it is used. Anything
 * else goes to its {@link Coder}.
 *
 * @param depth pushes how many records are around the value
 * @param where names the value in an error
 * @param form that of the pipeline's own value, if {@code type} only stands in for it
 */
record ValueGenerator(
    ClassMaker maker,
    CodeBuilder code,
    Runnable depth,
    Type type,
    Shape shape,
    String where,
    OwnForm form) {
  /** A method spells out no more values than this, so that it stays far below the JVM's limit. */
  static final int MAX_PARTS = 64;

  /** How many values are spelled out for one of this shape. */
  static int parts(Shape shape) {
    return switch (shape.kind()) {
      case SEALED -> 1 + shape.memberCount();
      case NULLABLE, LIST -> 1 + parts(shape.element());
      default -> 1;
    };
  }

  /** Pushes the value, as an Object. */
  void read(ReaderGenerator in) {
    if (isOwnCollection()) {
      readOwn(in);
      return;
    }
    switch (shape.kind()) {
      case STRING -> in.take(String.class);
      case BOOLEAN, INT, LONG, FLOAT, DOUBLE -> {
        in.take(primitive());
        code.invokestatic(box(), "valueOf", MethodTypeDesc.of(box(), describe(primitive())));
      }
      case DECIMAL -> in.takeObject("Decimal");
      case UUID -> in.takeObject("Uuid");
      case INSTANT -> {
        in.take(long.class);
        in.take(long.class);
        call(code, Scalars.class, "instant");
      }
      case ENUM -> {
        maker.push(code, raw().getEnumConstants(), Object[].class);
        in.takeIndex(shape.memberCount());
        code.aaload();
      }
      case SEALED -> readCase(in, false);
      case NULLABLE -> readNullable(in);
      case LIST -> {
        if (type instanceof Class<?>) {
          readByCoder(in);
        } else {
          readList(in);
        }
      }
      default -> readByCoder(in);
    }
  }

  /** As {@link #read}, with nothing spelled out. */
  void readByCoder(ReaderGenerator in) {
    in.throughReader(() -> {
      pushCoder();
      code.aload(ReaderGenerator.IN);
      depth.run();
      if (hasOwnCodec()) {
        call(code, Shape.class, "deeper");
      }
      call(code, Coder.class, "read");
    });
  }

  /** A sealed type that may be null has one more branch, after its cases. */
  private void readCase(ReaderGenerator in, boolean orNull) {
    List<ValueGenerator> cases = cases();
    List<SwitchCase> branches =
        IntStream.range(0, cases.size()).mapToObj(i -> SwitchCase.of(i, code.newLabel())).toList();
    Label other = code.newLabel();
    Label done = code.newLabel();
    in.takeIndex(cases.size() + (orNull ? 1 : 0));
    code.tableswitch(other, branches);
    for (int i = 0; i < cases.size(); i++) {
      code.labelBinding(branches.get(i).target());
      cases.get(i).read(in);
      code.goto_(done);
    }
    code.labelBinding(other).aconst_null().labelBinding(done);
  }

  private void readNullable(ReaderGenerator in) {
    if (shape.nullBranch() != 0) {
      held().readCase(in, true);
    } else {
      in.takeIndex(2);
      Label absent = code.newLabel();
      Label done = code.newLabel();
      code.ifeq(absent);
      held().read(in);
      code.goto_(done).labelBinding(absent).aconst_null().labelBinding(done);
    }
    if (isOptional()) {
      call(code, Optional.class, "ofNullable");
    }
  }

  private void readList(ReaderGenerator in) {
    readItems(
        in,
        () -> call(code, DecodedList.class, "expecting"),
        list -> {
          element().read(in);
          call(code.aload(list), DecodedList.class, "append");
        });
  }

  private @Nullable LongCollections whenLong() {
    return LongCollections.of(type, shape, where, (OwnForm.Holder) form);
  }

  private void readOwn(ReaderGenerator in) {
    Label done = code.newLabel();
    LongCollections whenLong = whenLong();
    if (whenLong != null) {
      maker.push(code, whenLong, LongCollections.class);
      in.throughReader(() -> call(code.aload(ReaderGenerator.IN), LongCollections.class, "read"));
      code.dup().ifnonnull(done).pop();
    }
    readEach(in);
    code.labelBinding(done);
  }

  private void readEach(ReaderGenerator in) {
    if (form instanceof OwnForm.Entries map) {
      readItems(
          in,
          () -> {
            maker.push(code, map.create(), IntFunction.class);
            call(code, OwnParts.class, "newMap");
          },
          made -> {
            code.aload(made);
            key().readPart(in);
            element().readPart(in);
            call(code, Map.class, "put");
            code.pop();
          });
      apply(map.finish());
    } else {
      readItems(
          in,
          () -> call(code, OwnParts.class, "newList"),
          made -> {
            element().readPart(in);
            call(code.aload(made), OwnParts.class, "append");
          });
      apply(((OwnForm.Items) form).finish());
    }
  }

  private void readPart(ReaderGenerator in) {
    if (isTooLong()) {
      readByCoder(in);
    } else {
      read(in);
    }
  }

  private boolean isTooLong() {
    return form instanceof OwnForm.Same && parts(shape) > MAX_PARTS;
  }

  /** Replaces the Object that is on the stack. */
  private void apply(UnaryOperator<Object> function) {
    maker.push(code, function, Function.class);
    call(code.swap(), Function.class, "apply");
  }

  /**
   * Pushes a collection.
   *
   * @param create turns the count that is on the stack into an empty one
   * @param add reads an item into the one that is in a local
   */
  private void readItems(ReaderGenerator in, Runnable create, IntConsumer add) {
    int list = code.allocateLocal(TypeKind.REFERENCE);
    int left = code.allocateLocal(TypeKind.INT);
    Label more = code.newLabel();
    Label done = code.newLabel();
    in.throughReader(
        () -> call(code.aload(ReaderGenerator.IN), CollectionWriter.class, "readCount"));
    code.dup().istore(left);
    create.run();
    code.astore(list).labelBinding(more).iload(left).ifle(done);
    add.accept(list);
    in.throughReader(
        () -> call(code.iload(left).aload(ReaderGenerator.IN), CollectionWriter.class, "next"));
    code.istore(left).goto_(more).labelBinding(done).aload(list);
  }

  /** Writes the Object that is on the stack. */
  void write(WriterGenerator out) {
    if (shape.kind() != Kind.NULLABLE || isOptional()) {
      call(code.loadConstant(where), Coder.class, "present");
    }
    writePresent(out);
  }

  private void writePresent(WriterGenerator out) {
    if (isOwnCollection()) {
      writeOwn(out);
      return;
    }
    switch (shape.kind()) {
      case STRING -> {
        code.checkcast(describe(String.class));
        out.putString();
      }
      case DECIMAL -> out.putOrElse("putDecimal", () -> writeByCoder(keep()));
      case BOOLEAN, INT, LONG, FLOAT, DOUBLE -> {
        code.checkcast(box())
            .invokevirtual(
                box(), primitive().getName() + "Value", MethodTypeDesc.of(describe(primitive())));
        out.put(ClassMaker.directName("put", primitive()));
      }
      case UUID -> out.put("putUuid");
      case INSTANT -> out.put("putInstant");
      case ENUM -> out.put("putConstant");
      case SEALED -> writeCase(out, keep());
      case NULLABLE -> writeNullable(out);
      case LIST -> {
        if (type instanceof Class<?>) {
          writeByCoder(out);
        } else {
          writeItems(out, keep(), () -> element().write(out));
        }
      }
      default -> writeByCoder(out);
    }
  }

  /** As {@link #write}, with nothing spelled out. */
  void writeByCoder(WriterGenerator out) {
    int value = keep();
    out.throughWriter(() -> writeByCoder(value));
  }

  private void writeByCoder(int value) {
    pushCoder();
    code.aload(value).aload(WriterGenerator.OUT);
    depth.run();
    if (hasOwnCodec()) {
      call(code.loadConstant(where), Coders.class, "deeper");
    }
    call(code, Coder.class, "write");
  }

  private void writeCase(WriterGenerator out, int value) {
    List<ValueGenerator> cases = cases();
    Label done = code.newLabel();
    for (int i = 0; i < cases.size(); i++) {
      Label other = code.newLabel();
      if (i < cases.size() - 1) {
        maker.push(code, cases.get(i).raw(), Class.class);
        call(code.aload(value), Class.class, "isInstance");
        code.ifeq(other);
      }
      putIndex(out, i);
      code.aload(value);
      cases.get(i).writePresent(out);
      if (i < cases.size() - 1) {
        code.goto_(done).labelBinding(other);
      }
    }
    code.labelBinding(done);
  }

  private void writeNullable(WriterGenerator out) {
    if (isOptional()) {
      call(code.checkcast(describe(Optional.class)).aconst_null(), Optional.class, "orElse");
    }
    int value = keep();
    Label absent = code.newLabel();
    Label done = code.newLabel();
    code.aload(value).ifnull(absent);
    if (shape.nullBranch() == 0) {
      putIndex(out, 1);
    }
    code.aload(value);
    held().writePresent(out);
    code.goto_(done).labelBinding(absent);
    putIndex(out, shape.nullBranch());
    code.labelBinding(done);
  }

  private void writeOwn(WriterGenerator out) {
    Label done = code.newLabel();
    LongCollections whenLong = whenLong();
    if (whenLong != null) {
      int value = keep();
      maker.push(code, whenLong, LongCollections.class);
      out.throughWriter(
          () -> call(code.aload(value).aload(WriterGenerator.OUT), LongCollections.class, "write"));
      code.ifne(done).aload(value);
    }
    writeEach(out);
    code.labelBinding(done);
  }

  private void writeEach(WriterGenerator out) {
    if (form instanceof OwnForm.Entries map) {
      apply(map.open());
      writeItems(
          out,
          keep(),
          () -> {
            int entry = keep();
            call(code.aload(entry), Map.Entry.class, "getKey");
            key().writeKey(out);
            out.throughWriter(() -> {}); // Makes room for the value.
            call(code.aload(entry), Map.Entry.class, "getValue");
            element().writePart(out);
          });
    } else {
      apply(((OwnForm.Items) form).open());
      writeItems(
          out,
          keep(),
          shape.kind() == Kind.SET
              ? () -> element().writeKey(out)
              : () -> element().writePart(out));
    }
  }

  private void writePart(WriterGenerator out) {
    if (isTooLong()) {
      writeByCoder(out);
    } else {
      write(out);
    }
  }

  private void writeKey(WriterGenerator out) {
    if (shape.kind() != Kind.STRING) {
      write(out);
      return;
    }
    call(code.loadConstant(where), Coder.class, "present");
    code.checkcast(describe(String.class));
    out.putOrElse(
        "putString", () -> call(code.aload(WriterGenerator.OUT), OwnParts.class, "writeKey"));
  }

  /** Writes the collection that is in a local. {@code item} finds each element on the stack. */
  private void writeItems(WriterGenerator out, int list, Runnable item) {
    Label more = code.newLabel();
    Label done = code.newLabel();
    call(code.aload(list), Collection.class, "isEmpty");
    call(code.ifne(done).aload(list), Collection.class, "size");
    out.put("putInt");
    call(code.aload(list), Collection.class, "iterator");
    int items = keep();
    code.labelBinding(more);
    out.throughWriter(() -> {}); // Makes room for an element, or for all that follows the list.
    call(code.aload(items), Iterator.class, "hasNext");
    call(code.ifeq(done).aload(items), Iterator.class, "next");
    item.run();
    code.goto_(more).labelBinding(done);
    putIndex(out, 0);
  }

  private void putIndex(WriterGenerator out, int index) {
    code.loadConstant(index);
    out.put("putInt");
  }

  /** Moves what is on the stack to a new local. */
  private int keep() {
    int local = code.allocateLocal(TypeKind.REFERENCE);
    code.astore(local);
    return local;
  }

  private boolean hasOwnCodec() {
    return shape.kind() == Kind.RECORD && !shape.isRecursive();
  }

  private void pushCoder() {
    Object coder;
    if (hasOwnCodec()) {
      coder = form instanceof OwnForm.Fields it ? RecordCodec.ofOwn(raw(), it) : Codecs.of(raw());
    } else if (form instanceof OwnForm.Same) {
      coder = Coders.of(type, shape, where);
    } else {
      coder = Coders.generated(type, shape, where, form);
    }
    maker.push(code, coder, Coder.class);
  }

  private boolean isOwnCollection() {
    return shape.kind() != Kind.NULLABLE && form instanceof OwnForm.Holder;
  }

  private boolean isOptional() {
    return type instanceof ParameterizedType generic && generic.getRawType() == Optional.class;
  }

  private Class<?> raw() {
    return (Class<?>) type;
  }

  private Class<?> primitive() {
    return MethodType.methodType(raw()).unwrap().returnType();
  }

  private ClassDesc box() {
    return describe(MethodType.methodType(raw()).wrap().returnType());
  }

  private List<ValueGenerator> cases() {
    List<Class<?>> types = Schemas.cases(raw());
    return IntStream.range(0, types.size())
        .mapToObj(i -> inner(types.get(i), shape.member(i).shape(), where, OwnForm.SAME))
        .toList();
  }

  private ValueGenerator held() {
    return inner(isOptional() ? Coders.argument(type, 0) : type, shape.element(), where, form);
  }

  private ValueGenerator element() {
    if (form instanceof OwnForm.Entries map) {
      return inner(Coders.argument(type, 1), shape.element(), "A value of " + where, map.held());
    }
    OwnForm held = form instanceof OwnForm.Items it ? it.held() : OwnForm.SAME;
    return inner(Coders.argument(type, 0), shape.element(), "An element of " + where, held);
  }

  private ValueGenerator key() {
    return inner(Coders.argument(type, 0), shape.key(), "A key of " + where, OwnForm.SAME);
  }

  private ValueGenerator inner(Type itsType, Shape itsShape, String itsName, OwnForm itsForm) {
    return new ValueGenerator(maker, code, depth, itsType, itsShape, itsName, itsForm);
  }
}
