package dev.reprise.data.json;

import static dev.reprise.data.codec.ClassMaker.call;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Schemas;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.codec.WriterGenerator;
import java.lang.classfile.CodeBuilder;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Generates the code that writes a record as JSON: each name as constants, then its value. */
final class RecordWriter {
  interface Printer {
    void print(@Nullable Object value, ByteWriter out, ByteWriter scratch);
  }

  private static final int SCRATCH = 3;

  private RecordWriter() {}

  static boolean suits(Shape shape) {
    return shape.kind() == Kind.RECORD && shape.memberCount() > 0;
  }

  /** {@code opening} goes before the first field's name. */
  static Printer generate(Class<?> type, Shape shape, byte[] opening) {
    var maker = new ClassMaker(MethodHandles.lookup(), type);
    RecordComponent[] components = type.getRecordComponents();
    maker.implement(
        Printer.class,
        "print",
        code -> {
          int textBytes =
              IntStream.range(0, components.length)
                  .map(i -> prefix(shape, i, opening).length)
                  .sum();
          var out = new WriterGenerator(maker, code, type, JsonOutput.class, textBytes + 1);
          for (int i = 0; i < components.length; i++) {
            putText(code, out, prefix(shape, i, opening));
            Shape held = shape.member(i).shape();
            RecordComponent component = components[i];
            if (ClassMaker.isDirect(component, held)) {
              out.putDirect(component);
            } else {
              out.throughWriter(() -> print(code, maker, component, held));
            }
          }
          putText(code, out, new byte[] {'}'});
          out.finish();
        });
    return (Printer) maker.make(Printer.class);
  }

  /** What stands before a field's value: the opening or a comma, its name, and a colon. */
  static byte[] prefix(Shape record, int field, byte[] opening) {
    var text = new ByteWriter();
    byte[] before = field == 0 ? opening : new byte[] {','};
    text.write(before, 0, before.length);
    JsonOutput.writeString(record.member(field).jsonName(), text);
    text.writeByte(':');
    return text.toArray();
  }

  private static void putText(CodeBuilder code, WriterGenerator out, byte[] text) {
    byte[] padded = Arrays.copyOf(text, text.length + 8);
    for (int at = 0; at < text.length; at += 8) {
      code.loadConstant(LittleEndian.getLong(padded, at))
          .loadConstant(Math.min(8, text.length - at));
      out.put("putText");
    }
  }

  private static void print(
      CodeBuilder code, ClassMaker maker, RecordComponent component, Shape held) {
    maker.push(
        code,
        Printers.of(component.getGenericType(), held, Schemas.where(component)),
        Printer.class);
    maker.getBoxed(code, component, WriterGenerator.RECORD);
    call(code.aload(WriterGenerator.OUT).aload(SCRATCH), Printer.class, "print");
  }
}
