package dev.reprise.types;

import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Only its constructor can make a record, and that may change what it is given. A record is shared
 * rather than copied wrongly.
 */
final class RecordCopies {
  private static final Pattern ONLY_READS =
      Pattern.compile(
          "java/lang/(Record|String|Math|Integer|Long|Double|\\w+Exception)\\.(?!random).*"
              + "|java/(math/\\w+|util/(Objects|Optional))\\..*"
              + "|(java/.*|\\[.*)\\.(isEmpty|size|contains\\w*|copyOf|clone|unmodifiable\\w+)"
              + "|java/util/(ArrayList|(Hash|Tree)(Set|Map))\\.<init>");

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

  /** Whether its constructor can be run again without changing its parts or anything else. */
  static boolean isRepeatable(Class<?> type) {
    return REPEATABLE.get(type);
  }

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

  /** A record of the same class that has these parts, or else the record itself. */
  static Object of(Object record, List<@Nullable Object> parts)
      throws ReflectiveOperationException {
    Class<?> type = record.getClass();
    RecordComponent[] components = type.getRecordComponents();
    Constructor<?> constructor =
        type.getDeclaredConstructor(
            Stream.of(components).map(RecordComponent::getType).toArray(Class[]::new));
    constructor.setAccessible(true);
    Object made;
    try {
      made = constructor.newInstance(parts.toArray());
    } catch (InvocationTargetException _) {
      return record; // Its parts have changed since it was checked.
    }
    for (int i = 0; i < components.length; i++) {
      Field field = type.getDeclaredField(components[i].getName());
      field.setAccessible(true);
      if (!Objects.deepEquals(field.get(made), parts.get(i))) {
        return record;
      }
    }
    return made;
  }
}
