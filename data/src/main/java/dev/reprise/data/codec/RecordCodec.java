package dev.reprise.data.codec;

import static dev.reprise.data.codec.ClassMaker.call;

import java.lang.classfile.CodeBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import org.apache.avro.Schema;

/**
 * Generates a record's codec, which is also its {@link Coder}: one call for each component, to
 * {@link Scalars} or to the component's own coder.
 */
final class RecordCodec {
  private final ClassMaker maker;
  private final Class<?> type;
  private final Shape shape;

  private RecordCodec(Class<?> type, Shape shape) {
    this.maker = new ClassMaker(MethodHandles.lookup(), type);
    this.type = type;
    this.shape = shape;
  }

  static Codec<?> generate(Class<?> type, Schema schema) {
    var codec = new RecordCodec(type, Shape.of(schema));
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
      out.throughWriter(() -> {
        maker.push(code, Coders.of(component, held), Coder.class);
        maker.getBoxed(code, component, WriterGenerator.RECORD);
        code.aload(WriterGenerator.OUT);
        depth.run();
        call(code, Coder.class, "write");
      });
    }
    out.finish();
  }

  private void read(CodeBuilder code, Runnable depth) {
    var in = new ReaderGenerator(code);
    RecordComponent[] components = type.getRecordComponents();
    maker.construct(
        code,
        shape,
        i -> {
          Shape held = shape.member(i).shape();
          if (ClassMaker.isDirect(components[i], held)) {
            in.takeDirect(components[i]);
          } else {
            in.throughReader(() -> {
              maker.push(code, Coders.of(components[i], held), Coder.class);
              code.aload(ReaderGenerator.IN);
              depth.run();
              call(code, Coder.class, "read");
            });
          }
          if (i == components.length - 1) {
            in.pause();
          }
        });
    code.areturn();
  }
}
