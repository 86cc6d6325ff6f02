package dev.reprise.data.json;

import static dev.reprise.data.codec.ClassMaker.call;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.codec.ClassMaker;
import dev.reprise.data.codec.Coders;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Generates the code that reads a record from JSON. Fields that come in the declared order, with no
 * white space, cost one comparison each; after any other, the next name is looked up.
 *
 * <pre>
 * field = in.takeExactly('{"a":') ? 0 : in.firstField(object, names);
 * while (true) {
 *   switch (field) {
 *     case 0: seen = mark(seen, 0); a = in.readLong(); if (!in.takeExactly(',"b":')) break;
 *     case 1: seen = mark(seen, 1); b = in.readString(); break;
 *     default: require(seen); return new R(a, b);
 *   }
 *   field = in.nextField(object, names);
 * }
 * </pre>
 */
final class RecordReader {
  /** One bit of a long marks each field that has been seen. */
  private static final int MAX_FIELDS = 64;

  interface Parser {
    @Nullable Object parse(JsonInput in, ByteWriter scratch);
  }

  private static final int IN = 1;
  private static final int SCRATCH = 2;

  private final ClassMaker maker;
  private final RecordComponent[] components;
  private final Shape shape;
  private final MemberNames names;

  private final boolean opened;

  private RecordReader(Class<?> type, Shape shape, boolean opened) {
    this.opened = opened;
    this.maker = new ClassMaker(MethodHandles.lookup(), type);
    this.components = type.getRecordComponents();
    this.shape = shape;
    this.names = opened ? withRefused(shape) : new MemberNames(shape);
  }

  /** The fields' names, and after them those that {@link #generateRest} refuses. */
  private static MemberNames withRefused(Shape shape) {
    Set<String> all = new LinkedHashSet<>();
    shape.members().forEach(member -> all.add(member.jsonName()));
    shape.members().forEach(member -> all.add(member.name()));
    all.add(JsonLines.CASE_FIELD);
    return new MemberNames(List.copyOf(all), shape);
  }

  static boolean suits(Shape shape) {
    return RecordWriter.suits(shape) && shape.memberCount() <= MAX_FIELDS;
  }

  static Parser generate(Class<?> type, Shape shape) {
    return generate(new RecordReader(type, shape, false));
  }

  /**
   * Reads a sealed type's case from just after the field that names it. It refuses that field
   * again, and any that goes by its Java name.
   */
  static Parser generateRest(Class<?> type, Shape shape) {
    return generate(new RecordReader(type, shape, true));
  }

  private static Parser generate(RecordReader reader) {
    reader.maker.implement(Parser.class, "parse", reader::parse);
    return (Parser) reader.maker.make(Parser.class);
  }

  private void parse(CodeBuilder code) {
    int seen = code.allocateLocal(TypeKind.LONG);
    int field = code.allocateLocal(TypeKind.INT);
    int object = code.allocateLocal(TypeKind.INT);
    call(code.aload(IN), RecordReader.class, "start");
    code.istore(object).lconst_0().lstore(seen).iconst_0().istore(field);
    int[] slots = new int[components.length];
    var cases = new ArrayList<SwitchCase>();
    long required = 0;
    for (int i = 0; i < components.length; i++) {
      slots[i] = code.allocateLocal(carrier(i));
      pushInitial(code, i);
      code.storeLocal(carrier(i), slots[i]);
      cases.add(SwitchCase.of(i, code.newLabel()));
      required |= held(i).kind() == Kind.NULLABLE ? 0 : 1L << i;
    }
    Label dispatch = code.newLabel();
    Label lookUp = code.newLabel();
    Label end = code.newLabel();
    Label failed = code.newLabel();

    takeName(code, 0);
    code.ifne(dispatch);
    callWithNames(
        code.aload(IN).iload(object), JsonInput.class, opened ? "nextField" : "firstField");
    code.istore(field).labelBinding(dispatch).iload(field).tableswitch(end, cases);
    for (int i = 0; i < components.length; i++) {
      code.labelBinding(cases.get(i).target()).loadConstant(i).istore(field);
      call(code.lload(seen).loadConstant(1L << i), RecordReader.class, "mark");
      code.lstore(seen);
      readValue(code, i);
      code.storeLocal(carrier(i), slots[i]);
      if (i + 1 < components.length) {
        takeName(code, i + 1);
        code.ifeq(lookUp);
      }
    }
    callWithNames(code.labelBinding(lookUp).aload(IN).iload(object), JsonInput.class, "nextField");
    code.istore(field).goto_(dispatch);

    code.exceptionCatch(
        cases.getFirst().target(), lookUp, failed, ClassMaker.describe(BadLine.class));
    callWithNames(code.labelBinding(failed).iload(field), RecordReader.class, "blame");
    code.athrow();

    code.labelBinding(end);
    if (opened) {
      call(code.iload(field), RecordReader.class, "requireEnd");
    }
    callWithNames(
        code.aload(IN).iload(object).lload(seen).loadConstant(required),
        RecordReader.class,
        "require");
    maker.construct(code, shape, i -> code.loadLocal(carrier(i), slots[i]));
    code.areturn();
  }

  private void pushInitial(CodeBuilder code, int i) {
    Object absent = held(i).kind() == Kind.NULLABLE ? viaAvro(i).absent() : null;
    switch (carrier(i).asLoadable()) {
      case INT -> code.iconst_0();
      case LONG -> code.lconst_0();
      case FLOAT -> code.fconst_0();
      case DOUBLE -> code.dconst_0();
      default -> {
        if (absent == null) {
          code.aconst_null();
        } else {
          maker.push(code, absent, Object.class);
        }
      }
    }
  }

  /** Pushes whether the field's name came next, exactly as the writer would put it. */
  private void takeName(CodeBuilder code, int i) {
    byte[] text = RecordWriter.prefix(shape, i, new byte[] {(byte) (opened ? ',' : '{')});
    if (text.length > JsonInput.MAX_EXACT) {
      code.iconst_0();
      return;
    }
    byte[] padded = Arrays.copyOf(text, JsonInput.MAX_EXACT);
    code.aload(IN);
    for (int at = 0; at < padded.length; at += 8) {
      code.loadConstant(LittleEndian.getLong(padded, at));
    }
    call(code.loadConstant(text.length), JsonInput.class, "takeExactly");
  }

  private void readValue(CodeBuilder code, int i) {
    if (ClassMaker.isDirect(components[i], held(i))) {
      Class<?> owner =
          switch (held(i).kind()) {
            case BOOLEAN -> JsonInput.class;
            case STRING -> JsonStrings.class;
            default -> JsonNumbers.class;
          };
      call(code.aload(IN), owner, ClassMaker.directName("read", components[i]));
    } else if (held(i).kind() == Kind.ENUM) {
      maker.push(code, components[i].getType().getEnumConstants(), Object[].class);
      maker.push(code.aload(IN), new MemberNames(held(i)), MemberNames.class);
      call(code, JsonStrings.class, "readMember");
      code.aaload();
    } else if ((held(i).kind() == Kind.RECORD || held(i).kind() == Kind.SEALED)
        && !held(i).isRecursive()) {
      maker.push(code, JsonLines.PARSERS.get(components[i].getType()), Parser.class);
      call(code.aload(IN).aload(SCRATCH), Parser.class, "parse");
    } else {
      maker.push(code, viaAvro(i), ViaAvro.class);
      call(code.aload(IN).aload(SCRATCH), ViaAvro.class, "read");
    }
  }

  private void callWithNames(CodeBuilder code, Class<?> owner, String method) {
    maker.push(code, names, MemberNames.class);
    call(code, owner, method);
  }

  private Shape held(int i) {
    return shape.member(i).shape();
  }

  private TypeKind carrier(int i) {
    return TypeKind.from(ClassMaker.carrier(components[i], held(i)));
  }

  private ViaAvro viaAvro(int i) {
    return new ViaAvro(held(i), Coders.of(components[i], held(i)), 1);
  }

  // Called by the generated code.

  static int start(JsonInput in) {
    return in.position();
  }

  static long mark(long seen, long bit) {
    if ((seen & bit) != 0) {
      throw JsonToAvro.repeated();
    }
    return seen | bit;
  }

  static void requireEnd(int field) {
    if (field != JsonInput.END) {
      throw JsonToAvro.repeated();
    }
  }

  static void require(JsonInput in, int object, long seen, long required, MemberNames names) {
    if (seen == 0) {
      WrapperCheck.refuse(in, object, names);
    } else if (in.lastUnknownObject > object) {
      WrapperCheck.refuseEnvelope(in, object, names);
    }
    if ((required & ~seen) != 0) {
      throw blame(BadLine.missing(), Long.numberOfTrailingZeros(required & ~seen), names);
    }
  }

  static BadLine blame(BadLine problem, int field, MemberNames names) {
    return problem.inField(names.get(field));
  }
}
