package dev.reprise.engine.json;

import static dev.reprise.engine.codec.ClassMaker.call;

import dev.reprise.engine.bytes.ByteWriter;
import dev.reprise.engine.bytes.LittleEndian;
import dev.reprise.engine.codec.ClassMaker;
import dev.reprise.engine.codec.Coder;
import dev.reprise.engine.codec.Coders;
import dev.reprise.engine.codec.Shape;
import java.lang.classfile.CodeBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;

/** Generates the code that writes a record as JSON: each name as constants, then its value. */
final class RecordWriter {
  interface Printer {
    void print(Object value, ByteWriter out, ByteWriter scratch);
  }

  private static final int VALUE = 1;
  private static final int OUT = 2;
  private static final int SCRATCH = 3;

  private RecordWriter() {}

  static Printer generate(Class<?> type, Shape shape) {
    var maker = new ClassMaker(MethodHandles.lookup(), type);
    RecordComponent[] components = type.getRecordComponents();
    maker.implement(
        Printer.class,
        "print",
        code -> {
          call(code.aload(VALUE).loadConstant("A " + type.getSimpleName()), Coder.class, "present");
          code.pop();
          for (int i = 0; i < components.length; i++) {
            writeText(code, prefix(shape, i));
            writeValue(code, maker, components[i], shape.member(i).shape());
          }
          writeText(code, new byte[] {'}'});
          code.return_();
        });
    return (Printer) maker.make(Printer.class);
  }

  /** What stands before a field's value: a brace or comma, its name, and a colon. */
  static byte[] prefix(Shape record, int field) {
    var text = new ByteWriter();
    text.writeByte(field == 0 ? '{' : ',');
    JsonOutput.writeString(record.member(field).jsonName(), text);
    text.writeByte(':');
    return text.toArray();
  }

  private static void writeText(CodeBuilder code, byte[] text) {
    byte[] padded = Arrays.copyOf(text, text.length + 8);
    for (int at = 0; at < text.length; at += 8) {
      code.aload(OUT).loadConstant(LittleEndian.getLong(padded, at));
      call(code.loadConstant(Math.min(8, text.length - at)), ByteWriter.class, "writeLowBytes");
    }
  }

  private static void writeValue(
      CodeBuilder code, ClassMaker maker, RecordComponent component, Shape held) {
    if (ClassMaker.isDirect(component, held)) {
      maker.getDirect(code, component, VALUE);
      call(code.aload(OUT), JsonOutput.class, ClassMaker.directName("write", component));
    } else {
      maker.push(code, new ViaAvro(held, Coders.of(component, held), 1), ViaAvro.class);
      maker.getBoxed(code, component, VALUE);
      call(code.aload(OUT).aload(SCRATCH), ViaAvro.class, "write");
    }
  }
}
