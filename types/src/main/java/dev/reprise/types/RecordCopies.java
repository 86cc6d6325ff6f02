package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A record's constructor may change what it is given, so it makes a copy only if it is seen not to.
 * Otherwise the fields are set, which a JVM that has not allowed {@code Unsafe} warns of.
 */
final class RecordCopies {
  private static final Pattern ONLY_READS =
      Pattern.compile(
          "java/lang/(Record|String|Math|Integer|Long|Double|\\w+Exception)\\.(?!random).*"
              + "|java/(math/\\w+|util/(Objects|Optional))\\..*"
              + "|(java/.*|\\[.*)\\.(isEmpty|size|contains\\w*|copyOf|clone|unmodifiable\\w+)"
              + "|java/util/(ArrayList|(Hash|Tree)(Set|Map))\\.<init>");

  /** Whether its constructor can be run again without changing its parts or anything else. */
  private static final ClassValue<Boolean> REPEATABLE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          int parts = type.getRecordComponents().length;
          return CompiledClasses.constructors(type).stream()
              .filter(it -> it.methodTypeSymbol().parameterCount() == parts)
              .flatMap(it -> CompiledClasses.instructions(it).stream())
              .allMatch(it -> leavesNoTrace(it, type));
        }
      };

  private RecordCopies() {}

  private static boolean leavesNoTrace(Instruction instruction, Class<?> type) {
    return switch (instruction) {
      case InvokeInstruction call ->
          ONLY_READS.matcher(call.owner().asInternalName() + "." + call.name()).matches()
              || (call.name().equalsString("<init>")
                  && call.owner().asSymbol().descriptorString().equals(type.descriptorString()));
      case FieldInstruction field when field.opcode() == Opcode.PUTFIELD ->
          field.owner().asSymbol().descriptorString().equals(type.descriptorString());
      case ArrayStoreInstruction _ -> false;
      default -> instruction.opcode() != Opcode.PUTSTATIC;
    };
  }

  /**
   * A record of the same class that has these parts, which are {@code whole} unless they are still
   * being copied.
   */
  static Object of(Object record, List<@Nullable Object> parts, boolean whole)
      throws ReflectiveOperationException {
    Class<?> type = record.getClass();
    List<Field> fields = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      fields.add(type.getDeclaredField(component.getName()));
    }
    Object made = whole && REPEATABLE.get(type) ? constructed(type, fields, parts) : null;
    if (made == null) {
      made = ClassStructure.unsafe().allocateInstance(type);
      for (int i = 0; i < fields.size(); i++) {
        ClosedFields.set(fields.get(i), made, parts.get(i));
      }
    }
    return made;
  }

  /** Null if the constructor does not take the parts as they are. */
  private static @Nullable Object constructed(
      Class<?> type, List<Field> fields, List<@Nullable Object> parts)
      throws ReflectiveOperationException {
    Constructor<?> constructor =
        type.getDeclaredConstructor(fields.stream().map(Field::getType).toArray(Class[]::new));
    constructor.setAccessible(true);
    Object made;
    try {
      made = constructor.newInstance(parts.toArray());
    } catch (InvocationTargetException _) {
      return null; // Its parts have changed since it was checked.
    }
    for (int i = 0; i < fields.size(); i++) {
      fields.get(i).setAccessible(true);
      if (!Objects.deepEquals(fields.get(i).get(made), parts.get(i))) {
        return null;
      }
    }
    return made;
  }
}
