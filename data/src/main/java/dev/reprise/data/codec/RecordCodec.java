package dev.reprise.data.codec;

import dev.reprise.types.OwnForm;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.TypeKind;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Generates a record's codec, which is also its {@link Coder}: each component in turn, as {@link
 * ValueGenerator} has it.
 */
final class RecordCodec {
  private static final ClassValue<AtomicReference<@Nullable Coder>> OWN =
      new ClassValue<>() {
        @Override
        protected AtomicReference<@Nullable Coder> computeValue(Class<?> standIn) {
          return new AtomicReference<>();
        }
      };

  private final ClassMaker maker;
  private final Class<?> type;
  private final Shape shape;

  private RecordCodec(Class<?> type, Shape shape, OwnForm form) {
    this.maker = new ClassMaker(MethodHandles.lookup(), type, form);
    this.type = type;
    this.shape = shape;
  }

  /** The coder of the values that a record stands in for, which always have this form. */
  static Coder ofOwn(Class<?> standIn, OwnForm.Fields form) {
    AtomicReference<@Nullable Coder> known = OWN.get(standIn);
    Coder coder = known.get();
    if (coder == null) {
      coder = (Coder) generate(standIn, Codecs.of(standIn).schema(), form);
      known.set(coder);
    }
    return coder;
  }

  static Codec<?> generate(Class<?> type, Schema schema, OwnForm form) {
    var codec = new RecordCodec(type, Shape.of(schema), form);
    ClassMaker maker = codec.maker;
    maker.implement(Codec.class, "write", code -> codec.write(code, () -> code.loadConstant(1)));
    maker.implement(Codec.class, "read", code -> codec.read(code, () -> code.loadConstant(1)));
    maker.implement(Coder.class, "write", code -> codec.write(code, () -> code.iload(3)));
    maker.implement(Coder.class, "read", code -> codec.read(code, () -> code.iload(2)));
    maker.implement(
        Codec.class,
        "schema",
        code -> {
          maker.push(code, schema, Schema.class);
          code.areturn();
        });
    return (Codec<?>) maker.make(Codec.class, Coder.class);
  }

  private void write(CodeBuilder code, Runnable depth) {
    var out = new WriterGenerator(maker, code, type, Scalars.class, 0);
    RecordComponent[] components = type.getRecordComponents();
    for (int i = 0; i < components.length; i++) {
      RecordComponent component = components[i];
      Shape held = shape.member(i).shape();
      if (ClassMaker.isDirect(component, held)) {
        out.putDirect(component);
        continue;
      }
      maker.getBoxed(code, component, WriterGenerator.RECORD);
      if (isSpelledOut(i)) {
        value(code, depth, i).write(out);
      } else {
        value(code, depth, i).writeByCoder(out);
      }
    }
    out.finish();
  }

  private void read(CodeBuilder code, Runnable depth) {
    var in = new ReaderGenerator(code);
    RecordComponent[] components = type.getRecordComponents();
    var locals = new int[components.length];
    var carriers = new TypeKind[components.length];
    for (int i = 0; i < components.length; i++) {
      Shape held = shape.member(i).shape();
      if (ClassMaker.isDirect(components[i], held)) {
        in.take(components[i].getType());
      } else if (isSpelledOut(i)) {
        value(code, depth, i).read(in);
      } else {
        value(code, depth, i).readByCoder(in);
      }
      carriers[i] = TypeKind.from(ClassMaker.carrier(components[i], held));
      locals[i] = code.allocateLocal(carriers[i]);
      code.storeLocal(carriers[i], locals[i]);
    }
    in.pause();
    maker.construct(code, shape, i -> code.loadLocal(carriers[i], locals[i]));
    code.areturn();
  }

  /** A nested record is only a call in any case. */
  private boolean isSpelledOut(int index) {
    return shape.member(index).shape().kind() == Kind.RECORD
        || shape.members().stream()
                .limit(index + 1)
                .mapToInt(it -> ValueGenerator.parts(it.shape()))
                .sum()
            <= ValueGenerator.MAX_PARTS;
  }

  private ValueGenerator value(CodeBuilder code, Runnable depth, int index) {
    RecordComponent component = type.getRecordComponents()[index];
    return new ValueGenerator(
        maker,
        code,
        depth,
        component.getGenericType(),
        shape.member(index).shape(),
        Schemas.where(component),
        maker.formOf(component));
  }
}
