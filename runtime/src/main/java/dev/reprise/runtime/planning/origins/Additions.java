package dev.reprise.runtime.planning.origins;

import dev.reprise.runtime.planning.origins.Bytecode.Method;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Field;
import java.lang.reflect.RecordComponent;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields and enums' constants that only one of two versions has, in classes that have all the
 * other's too. A digest leaves them out, unless its code can notice them without naming them, as it
 * does if it prints a record or lists an enum's constants.
 */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Additions {
  /** A class's fields and constants, by name. */
  record Members(boolean isEnum, Set<String> names) {
    static Members of(Class<?> type) {
      Set<String> names = new HashSet<>();
      Stream.concat(Bytecode.fieldsOf(type).stream(), constantsOf(type).stream())
          .forEach(it -> names.add(it.getName()));
      return new Members(type.isEnum(), names);
    }
  }

  static final Additions NONE = new Additions("", Map.of(), Map.of());

  private static final Pattern PRINTS =
      Pattern.compile(
          "(deepT|t)oString|(deepH|h)ash(Code)?|valueOf|append|insert|format(ted)?|print(f|ln)?|writeObject");
  private static final Pattern REFLECTS =
      Pattern.compile(
          "get(Declared)?(Field|Method|Constructor)s?|getRecordComponents|getEnumConstants");

  /** Differs between the versions, so a digest that has it does too. */
  private final String mark;

  private final Map<String, Set<String>> byClass = new HashMap<>();
  private boolean hasFields;
  private boolean hasConstants;

  /** Takes each version's classes by name. */
  Additions(String mark, Map<String, Members> own, Map<String, Members> other) {
    this.mark = mark;
    own.forEach((name, mine) -> {
      Members theirs = other.getOrDefault(name, mine);
      if (mine.isEnum == theirs.isEnum
          && mine.names.containsAll(theirs.names) != theirs.names.containsAll(mine.names)) {
        Set<String> added = new HashSet<>(mine.names);
        added.removeAll(theirs.names);
        byClass.put(name, added);
        hasFields |= !mine.isEnum;
        hasConstants |= mine.isEnum;
      }
    });
  }

  boolean isEmpty() {
    return byClass.isEmpty();
  }

  /** A text for the digest of something that any added field may change. */
  String ofFields() {
    return hasFields ? mark : "";
  }

  private boolean areIn(Class<?> type) {
    return byClass.containsKey(type.getName());
  }

  private boolean has(Class<?> type, String member) {
    return byClass.getOrDefault(type.getName(), Set.of()).contains(member);
  }

  /** The fields that both versions have. */
  List<Field> commonFieldsOf(Class<?> type) {
    return Bytecode.fieldsOf(type).stream().filter(it -> !has(type, it.getName())).toList();
  }

  /** The constants that both versions have, if they differ in others. */
  List<Field> commonConstantsOf(Class<?> type) {
    return areIn(type)
        ? constantsOf(type).stream().filter(it -> !has(type, it.getName())).toList()
        : List.of();
  }

  private static List<Field> constantsOf(Class<?> type) {
    return type.isEnum()
        ? Stream.of(type.getDeclaredFields()).filter(Field::isEnumConstant).toList()
        : List.of();
  }

  /** What a call may notice of them, as a text for a digest. */
  String noticedBy(@Nullable Class<?> owner, String name, MethodTypeDesc type) {
    if (owner == null || isEmpty()) {
      return "";
    } else if (owner.isEnum()) {
      return switch (name) {
        case "values", "valueOf", "getEntries" -> areIn(owner) ? mark : "";
        case "ordinal", "compareTo" ->
            commonConstantsOf(owner).stream().map(constantsOf(owner)::indexOf).toList().toString();
        default -> "";
      };
    }
    boolean lists =
        owner == Enum.class
            ? name.matches("valueOf|ordinal")
            : owner == EnumSet.class && name.matches("allOf|complementOf|range");
    boolean reflects = owner == Class.class && REFLECTS.matcher(name).matches();
    return reflects || (hasConstants && lists) || (hasFields && prints(owner, name, type))
        ? mark
        : "";
  }

  /** Whether it may print or hash an object of the pipeline's. */
  private static boolean prints(Class<?> owner, String name, MethodTypeDesc type) {
    if (type.parameterCount() == 0) {
      return name.matches("toString|hashCode")
          && owner != StringBuilder.class
          && !ValueOrigin.isConstant(Bytecode.describe(owner));
    }
    return Bytecode.isJdks(owner)
        && PRINTS.matcher(name).matches()
        && type.parameterList().stream().anyMatch(it -> it.displayName().startsWith("Object"));
  }

  /**
   * By place, the texts that stand for those of a method's instructions that the additions alone
   * may have changed, or that only seem to notice them. An empty text leaves one out.
   */
  Map<Integer, String> standInsOf(Method method) {
    Map<Integer, String> texts = new HashMap<>();
    List<Instruction> code = isEmpty() ? List.of() : method.code();
    boolean grown = areIn(method.owner);
    Map<Integer, String> slots = grown ? componentsBySlot(method) : Map.of();
    for (int place : IntStream.range(0, code.size()).toArray()) {
      switch (code.get(place)) {
        case Instruction _ when grown && method.name.equals("$values") -> texts.put(place, "");
        case FieldInstruction it when has(method.owner, it.name().stringValue()) ->
            IntStream.rangeClosed(startOfSetting(method, place), place)
                .forEach(each -> texts.put(each, ""));
        case ConstantInstruction _ when grown && isOrdinal(method, place) ->
            texts.put(place, "ordinal");
        case LoadInstruction it when slots.containsKey(it.slot()) ->
            texts.put(place, "load " + it.typeKind() + slots.get(it.slot()));
        case StoreInstruction it when slots.containsKey(it.slot()) ->
            texts.put(place, "store " + slots.get(it.slot()));
        case InvokeDynamicInstruction it
            when grown && it.bootstrapMethod().owner().displayName().equals("ObjectMethods") ->
            texts.put(place, it.name().stringValue());
        case InvokeInstruction it when isHarmless(method, it, place) ->
            texts.put(place, it.owner().asInternalName() + it.name() + it.type());
        default -> {}
      }
    }
    return texts;
  }

  /** The names of a canonical constructor's parameters. */
  private static Map<Integer, String> componentsBySlot(Method method) {
    Map<Integer, String> names = new HashMap<>();
    if (method.owner.isRecord() && method.name.equals(ConstantDescs.INIT_NAME)) {
      List<RecordComponent> parts = List.of(method.owner.getRecordComponents());
      int slot = 1;
      for (RecordComponent each : parts) {
        names.put(slot, each.getName());
        slot += TypeKind.from(each.getType()).slotSize();
      }
      if (!method
          .type
          .parameterList()
          .equals(parts.stream().map(it -> Bytecode.describe(it.getType())).toList())) {
        names.clear();
      }
    }
    return names;
  }

  /**
   * Where the statement begins that ends at this place, if it only gives a new field or constant
   * its first value. Otherwise the place after it.
   */
  private static int startOfSetting(Method method, int end) {
    List<Instruction> code = method.code();
    Opcode put = code.get(end).opcode();
    boolean constant = put == Opcode.PUTSTATIC && method.name.equals(ConstantDescs.CLASS_INIT_NAME);
    boolean field = put == Opcode.PUTFIELD && method.name.equals(ConstantDescs.INIT_NAME);
    for (int place = end - 1; (constant || field) && place >= 0; place--) {
      Instruction each = code.get(place);
      if (constant ? makesOwn(method, each) : each.opcode() == Opcode.ALOAD_0) {
        return place;
      }
      boolean inert =
          switch (each) {
            case ConstantInstruction _, NewObjectInstruction _ -> true;
            case LoadInstruction _ -> place == end - 1;
            case InvokeInstruction it ->
                it.owner().asInternalName().startsWith("java/")
                    ? it.opcode() == Opcode.INVOKESTATIC || it.opcode() == Opcode.INVOKESPECIAL
                    : constant && place == end - 1;
            default -> each.opcode() == Opcode.DUP || each.opcode() == Opcode.GETSTATIC;
          };
      if (!inert) {
        break;
      }
    }
    return end + 1;
  }

  private static boolean makesOwn(Method method, Instruction each) {
    return each instanceof NewObjectInstruction it
        && it.className().asSymbol().equals(Bytecode.describe(method.owner));
  }

  /** A constant is made by {@code new}, {@code dup}, its name, and then its ordinal. */
  private static boolean isOrdinal(Method method, int place) {
    return method.owner.isEnum() && place >= 3 && makesOwn(method, method.code().get(place - 3));
  }

  /** Whether it only sizes the table of a {@code switch}, or prints nothing but plain values. */
  private static boolean isHarmless(Method method, InvokeInstruction call, int place) {
    if (method.owner.isSynthetic() && call.name().equalsString("values")) {
      return true;
    } else if (place == 0 || !call.owner().asInternalName().equals("java/lang/String")) {
      return false;
    }
    List<Instruction> code = method.code();
    return code.get(place - 1).opcode() == Opcode.AASTORE
        ? IntStream.range(1, place)
            .allMatch(it -> code.get(it).opcode() != Opcode.AASTORE || isPlain(method, it - 1))
        : call.name().equalsString("valueOf") && isPlain(method, place - 1);
  }

  private static boolean isPlain(Method method, int place) {
    ClassDesc type =
        switch (method.code().get(place)) {
          case InvokeInstruction it -> it.typeSymbol().returnType();
          case FieldInstruction it -> it.typeSymbol();
          case ConstantInstruction _ -> ConstantDescs.CD_String;
          default -> ConstantDescs.CD_Object;
        };
    return ValueOrigin.isConstant(type)
        || (Bytecode.load(method.owner, type) instanceof Class<?> loaded && loaded.isEnum());
  }
}
