package dev.reprise.types.compiled;

import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The primary constructor of a Kotlin class. Its defaults lie in a twin, which also takes masks
 * with a bit for each argument that is left out. They may follow from other arguments.
 */
public final class KotlinConstructor {
  private static final String MARKER = "kotlin.jvm.internal.DefaultConstructorMarker";

  /** It marks a constructor that only Kotlin's serialization calls. */
  private static final ClassDesc SERIAL_MARKER =
      ClassDesc.of("kotlinx.serialization.internal.SerializationConstructorMarker");

  private final Constructor<?> constructor;

  /** For each parameter, the index of the field that has its name and type, or -1. */
  private final int[] fieldOf;

  private final BitSet optional = new BitSet();
  private final BitSet nullByDefault = new BitSet();

  /** The parameters whose fields may get something else than they are. */
  private final BitSet reworked = new BitSet();

  private KotlinConstructor(Class<?> type, MethodModel primary, List<Field> fields)
      throws ReflectiveOperationException {
    Class<?>[] types =
        Stream.of(type.getDeclaredConstructors())
            .filter(it -> CompiledClasses.describes(primary, it))
            .findAny()
            .orElseThrow(NoSuchMethodException::new)
            .getParameterTypes();
    fieldOf = new int[types.length];
    int slot = 1;
    for (int i = 0; i < types.length; i++) {
      String name = CompiledClasses.nameOfLocal(primary, slot);
      Class<?> taken = types[i];
      fieldOf[i] =
          IntStream.range(0, fields.size())
              .filter(
                  at -> fields.get(at).getName().equals(name) && fields.get(at).getType() == taken)
              .findAny()
              .orElse(-1);
      reworked.set(i, reworks(CompiledClasses.instructions(primary), name, slot));
      slot += taken == long.class || taken == double.class ? 2 : 1;
    }
    constructor =
        Stream.of(type.getDeclaredConstructors())
            .filter(it -> isTwin(it.getParameterTypes(), types))
            .findAny()
            .orElse(type.getDeclaredConstructor(types));
    constructor.setAccessible(true);
    for (MethodModel twin : CompiledClasses.constructors(type)) {
      if (constructor.getParameterCount() > types.length
          && CompiledClasses.describes(twin, constructor)) {
        findDefaults(CompiledClasses.instructions(twin), slot);
      }
    }
  }

  /**
   * Null for another language's class, and for one with no primary constructor that has parameters.
   */
  public static @Nullable KotlinConstructor of(Class<?> type, List<Field> fields)
      throws ReflectiveOperationException {
    List<MethodModel> primary =
        CompiledClasses.constructors(type).stream()
            .filter(it ->
                it.methodTypeSymbol().parameterCount() > 0 && !CompiledClasses.delegates(it, type))
            .filter(it -> !it.methodTypeSymbol().parameterList().contains(SERIAL_MARKER))
            .toList();
    return CompiledClasses.isKotlins(type) && primary.size() == 1
        ? new KotlinConstructor(type, primary.getFirst(), fields)
        : null;
  }

  private static boolean reworks(List<Instruction> code, String field, int slot) {
    return IntStream.range(2, code.size())
        .anyMatch(i ->
            code.get(i) instanceof FieldInstruction put
                && put.opcode() == Opcode.PUTFIELD
                && put.name().equalsString(field)
                && !(loads(code.get(i - 2), 0) && loads(code.get(i - 1), slot)));
  }

  private static boolean loads(Instruction instruction, int slot) {
    return instruction instanceof LoadInstruction load && load.slot() == slot;
  }

  private static boolean isTwin(Class<?>[] all, Class<?>[] primary) {
    int count = primary.length;
    return all.length == count + Math.ceilDiv(count, Integer.SIZE) + 1
        && Arrays.equals(all, 0, count, primary, 0, count)
        && all[count] == int.class
        && all[all.length - 1].getName().equals(MARKER);
  }

  /** Each is compiled as {@code if ((mask & bit) != 0) parameter = ...}. */
  private void findDefaults(List<Instruction> code, int firstMask) {
    for (int i = 0; i + 5 < code.size(); i++) {
      int mask = code.get(i) instanceof LoadInstruction load ? load.slot() - firstMask : -1;
      if (mask >= 0
          && mask * Integer.SIZE < fieldOf.length
          && code.get(i + 1) instanceof ConstantInstruction constant
          && constant.constantValue() instanceof Integer bit
          && code.get(i + 2).opcode() == Opcode.IAND) {
        int parameter = mask * Integer.SIZE + Integer.numberOfTrailingZeros(bit);
        optional.set(parameter);
        Opcode.Kind after = code.get(i + 5).opcode().kind();
        nullByDefault.set(
            parameter,
            !reworked.get(parameter)
                && code.get(i + 4).opcode() == Opcode.ACONST_NULL
                && (after == Opcode.Kind.STORE || after == Opcode.Kind.BRANCH));
      }
    }
  }

  private int parameterOf(int field) {
    return IntStream.range(0, fieldOf.length).filter(i -> fieldOf[i] == field).findAny().orElse(-1);
  }

  public boolean takes(int field) {
    return parameterOf(field) >= 0;
  }

  /** Whether it takes the field, and has a default for it other than null. */
  public boolean hasDefault(int field) {
    return takes(field)
        && optional.get(parameterOf(field))
        && !nullByDefault.get(parameterOf(field));
  }

  /** Whether each parameter is a field or has a default. */
  public boolean canBeCalled() {
    return IntStream.range(0, fieldOf.length).allMatch(i -> fieldOf[i] >= 0 || optional.get(i));
  }

  /** An instance that has the fields for which there are values, and otherwise its defaults. */
  public Object call(IntPredicate given, IntFunction<@Nullable Object> values) {
    if (!canBeCalled()) {
      throw new IllegalArgumentException(
          "the constructor of %s has a parameter that is no property and has no default"
              .formatted(constructor.getDeclaringClass().getSimpleName()));
    }
    Class<?>[] types = constructor.getParameterTypes();
    @Nullable Object[] arguments = new Object[types.length];
    Arrays.setAll(arguments, i -> Array.get(Array.newInstance(types[i], 1), 0));
    for (int i = 0; i < fieldOf.length; i++) {
      if (fieldOf[i] >= 0 && given.test(fieldOf[i])) {
        arguments[i] = values.apply(fieldOf[i]);
      } else if (optional.get(i)) {
        int mask = fieldOf.length + i / Integer.SIZE;
        arguments[mask] = (Integer) Objects.requireNonNull(arguments[mask]) | 1 << i;
      }
    }
    try {
      return constructor.newInstance(arguments);
    } catch (InvocationTargetException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw e.getCause() instanceof RuntimeException own
          ? own
          : new IllegalArgumentException(e.getCause());
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
