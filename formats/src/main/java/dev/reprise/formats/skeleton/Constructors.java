package dev.reprise.formats.skeleton;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.FieldDefaults;
import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Says whether a quick decoder may make a type's values. A record that does not fit it is parsed
 * again, and whether it fits differs between production and a replay. So nobody must be able to
 * tell how often, or in what order, its records were constructed.
 */
public final class Constructors {
  private static final Pattern HARMLESS =
      Pattern.compile(
          "java/lang/(Record|String|CharSequence|Enum|\\w+Exception)\\..*"
              + "|java/lang/(Boolean|Integer|Long|Double|Float)\\.(?!get).*"
              + "|java/lang/Math\\.(min|max|abs|clamp)"
              + "|java/math/Big(Decimal|Integer)\\..*"
              + "|java/util/(Objects|Optional|List|Set|Map)\\..*");

  private Constructors() {}

  /** Takes a type that needs no stand-in. */
  public static boolean areRepeatable(Class<?> type, Shape shape) {
    return areRepeatable(new TargetType(type, shape, FieldDefaults.NONE));
  }

  /** A recursive type is not, since the general parser counts how deep its values are. */
  static boolean areRepeatable(TargetType target) {
    return areRepeatable(target, new HashSet<>());
  }

  private static boolean areRepeatable(TargetType target, Set<Class<?>> seen) {
    if (target.kind() == Kind.RECORD) {
      if (!seen.add(target.raw())) {
        return true;
      }
      if (target.shape().isRecursive() || !onlyComputes(target.raw())) {
        return false;
      }
    }
    return target.parts().stream().allMatch(part -> areRepeatable(part, seen));
  }

  private static boolean onlyComputes(Class<?> record) {
    return CompiledClasses.of(record)
        .filter(file ->
            file.methods().stream()
                .filter(method -> method.methodName().equalsString("<init>"))
                .filter(method -> isCanonical(record, method.methodTypeSymbol().parameterCount()))
                .flatMap(method -> method.code().orElseThrow().elementStream())
                .allMatch(Constructors::isHarmless))
        .isPresent();
  }

  private static boolean isCanonical(Class<?> record, int parameters) {
    return parameters == record.getRecordComponents().length;
  }

  private static boolean isHarmless(CodeElement element) {
    return switch (element) {
      case InvokeInstruction call ->
          HARMLESS.matcher(call.owner().asInternalName() + "." + call.name()).matches();
      case InvokeDynamicInstruction call -> call.name().equalsString("makeConcatWithConstants");
      case FieldInstruction field when field.opcode() == Opcode.GETSTATIC ->
          field.typeSymbol().equals(field.owner().asSymbol()); // Such as an enum's constant.
      case FieldInstruction field -> field.opcode() != Opcode.PUTSTATIC;
      default -> true;
    };
  }
}
