package dev.reprise.data.json;

import static dev.reprise.data.codec.ClassMaker.call;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.codec.Schemas;
import dev.reprise.data.codec.Shape;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the record cases of a sealed type with generated code. A value whose first field
 * does not name its case, or that is wrong in any way, is left to {@link ViaAvro}.
 */
final class SealedLines {
  private static final String QUOTED_FIELD = '"' + JsonLines.CASE_FIELD + '"';
  private static final long FIELD_WORD =
      LittleEndian.getLong(Arrays.copyOf(QUOTED_FIELD.getBytes(StandardCharsets.US_ASCII), 8), 0);

  /** Among more cases than this, looking the name up is cheaper than trying each. */
  private static final int MOST_COMPARED = 16;

  private static final int IN = 1;
  private static final int SCRATCH = 2;

  private SealedLines() {}

  static RecordReader.Parser parser(Class<?> type, Shape shape, ViaAvro anyValue) {
    List<Class<?>> cases = Schemas.cases(type);
    var names = new MemberNames(shape);
    RecordReader.@Nullable Parser[] parsers = new RecordReader.Parser[cases.size()];
    for (int i = 0; i < parsers.length; i++) {
      Shape body = shape.member(i).shape();
      parsers[i] = RecordReader.suits(body) ? RecordReader.generateRest(cases.get(i), body) : null;
    }
    RecordReader.Parser anySpacing =
        (in, scratch) -> {
          int start = in.position();
          try {
            if (takeCaseField(in)) {
              RecordReader.Parser rest = parsers[JsonStrings.readMember(in, names)];
              if (rest != null) {
                return rest.parse(in, scratch);
              }
            }
          } catch (BadLine _) {
            // The general reader takes it, or says what is wrong.
          }
          in.position(start);
          return anyValue.read(in, scratch);
        };
    if (parsers.length > MOST_COMPARED) {
      return anySpacing;
    }
    var maker = new ClassMaker(MethodHandles.lookup(), type);
    maker.implement(
        RecordReader.Parser.class,
        "parse",
        code -> compareOpenings(maker, code, shape, parsers, anySpacing, anyValue));
    return (RecordReader.Parser) maker.make(RecordReader.Parser.class);
  }

  /**
   * Compares the start of a value with each case's, as the writer would put it. Where the fields
   * begin then waits for no search, and each case has a call of its own for the JIT to inline.
   */
  private static void compareOpenings(
      ClassMaker maker,
      CodeBuilder code,
      Shape shape,
      RecordReader.@Nullable Parser[] parsers,
      RecordReader.Parser anySpacing,
      ViaAvro anyValue) {
    int start = code.allocateLocal(TypeKind.INT);
    ClassDesc input = ClassMaker.describe(JsonInput.class);
    code.aload(IN).invokevirtual(input, "position", MethodTypeDesc.of(CD_int)).istore(start);
    for (int i = 0; i < parsers.length; i++) {
      RecordReader.Parser rest = parsers[i];
      ByteWriter text = opening(shape.member(i));
      if (rest != null && text.size() <= JsonInput.MAX_EXACT) {
        Label other = code.newLabel();
        byte[] padded = Arrays.copyOf(text.toArray(), JsonInput.MAX_EXACT);
        code.aload(IN);
        for (int at = 0; at < padded.length; at += Long.BYTES) {
          code.loadConstant(LittleEndian.getLong(padded, at));
        }
        call(code.loadConstant(text.size()), JsonInput.class, "takeExactly");
        Label from = code.ifeq(other).newBoundLabel();
        maker.push(code, rest, RecordReader.Parser.class);
        call(code.aload(IN).aload(SCRATCH), RecordReader.Parser.class, "parse");
        Label failed = code.areturn().newBoundLabel();
        code.exceptionCatch(from, failed, failed, ClassMaker.describe(BadLine.class));
        code.pop().aload(IN).iload(start);
        code.invokevirtual(input, "position", MethodTypeDesc.of(CD_void, CD_int));
        maker.push(code, anyValue, ViaAvro.class);
        call(code.aload(IN).aload(SCRATCH), ViaAvro.class, "read");
        code.areturn().labelBinding(other);
      }
    }
    maker.push(code, anySpacing, RecordReader.Parser.class);
    call(code.aload(IN).aload(SCRATCH), RecordReader.Parser.class, "parse");
    code.areturn();
  }

  /** A case's JSON up to the end of its name. */
  private static ByteWriter opening(Shape.Member option) {
    var opening = new ByteWriter();
    opening.writeByte('{');
    JsonOutput.writeString(JsonLines.CASE_FIELD, opening);
    opening.writeByte(':');
    JsonOutput.writeString(option.jsonName(), opening);
    return opening;
  }

  private static boolean takeCaseField(JsonInput in) {
    return in.take('{')
        && in.peek() == '"'
        && in.takeExactly(FIELD_WORD, 0, 0, QUOTED_FIELD.length())
        && in.take(':');
  }

  static RecordWriter.Printer printer(Class<?> type, Shape shape, ViaAvro anyValue) {
    List<Class<?>> cases = Schemas.cases(type);
    Map<Class<?>, RecordWriter.Printer> printers = new HashMap<>();
    for (int i = 0; i < cases.size(); i++) {
      Shape.Member option = shape.member(i);
      if (RecordWriter.suits(option.shape())) {
        ByteWriter opening = opening(option);
        opening.writeByte(',');
        printers.put(
            cases.get(i), RecordWriter.generate(cases.get(i), option.shape(), opening.toArray()));
      }
    }
    RecordWriter.Printer others = anyValue::write;
    return (value, out, scratch) ->
        (value == null ? others : printers.getOrDefault(value.getClass(), others))
            .print(value, out, scratch);
  }
}
