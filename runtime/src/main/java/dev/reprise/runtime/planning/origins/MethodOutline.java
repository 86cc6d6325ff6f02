package dev.reprise.runtime.planning.origins;

import dev.reprise.runtime.planning.origins.Bytecode.Method;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one method adds to each {@link CodeDigest} that reaches it.
 *
 * @param shape a digest of its instructions, without the classes, fields and methods that they name
 * @param uses the instructions that name those, in order
 */
record MethodOutline(String shape, List<Use> uses) {
  /**
   * One such instruction. A class is null if it is primitive or missing.
   *
   * @param type a field's
   * @param handedOver whether it gives a lambda or a class that goes straight into a call of
   *     Reprise
   */
  record Use(
      Instruction instruction,
      @Nullable Class<?> owner,
      @Nullable Class<?> type,
      boolean handedOver) {}

  static MethodOutline of(Method method) {
    List<Instruction> code = method.code();
    List<Use> uses = new ArrayList<>();
    var shape = new StringBuilder();
    for (int place = 0; place < code.size(); place++) {
      Instruction each = code.get(place);
      Use use = useOf(method.owner, each, code.subList(place + 1, code.size()));
      String operands = use == null ? operandsOf(method, each) : "";
      shape.append(each instanceof ConstantInstruction ? "constant" : each.opcode());
      shape.append(operands.length()).append(':').append(operands);
      if (use != null) {
        uses.add(use);
      }
    }
    for (var each : method.handlers()) {
      shape.append(each.catchType().map(it -> it.asInternalName()));
      shape.append(
          Stream.of(each.tryStart(), each.tryEnd(), each.handler()).map(method::placeOf).toList());
    }
    return new MethodOutline(CodeDigest.of(shape.toString()), uses);
  }

  private static @Nullable Use useOf(Class<?> user, Instruction each, List<Instruction> rest) {
    return switch (each) {
      case ConstantInstruction it when it.constantValue() instanceof ClassDesc type ->
          new Use(it, Bytecode.load(user, type), null, isHandedOver(rest));
      case NewObjectInstruction it ->
          new Use(it, Bytecode.load(user, it.className().asSymbol()), null, false);
      case FieldInstruction it ->
          new Use(
              it,
              Bytecode.load(user, it.owner().asSymbol()),
              Bytecode.load(user, it.typeSymbol()),
              false);
      case InvokeInstruction it ->
          new Use(it, Bytecode.load(user, it.owner().asSymbol()), null, false);
      case InvokeDynamicInstruction it ->
          new Use(it, null, null, Bytecode.targetOf(it) != null && isHandedOver(rest));
      default -> null;
    };
  }

  private static boolean isHandedOver(List<Instruction> rest) {
    for (Instruction each : rest) {
      if (each instanceof InvokeInstruction call) {
        if (!call.name().equalsString("requireNonNull")) { // Of a method reference's receiver.
          return call.owner().asInternalName().matches("dev/reprise/(api|flink)/.*");
        }
      } else if (each instanceof StoreInstruction
          || each instanceof ReturnInstruction
          || each.opcode().name().startsWith("PUT")) {
        break;
      }
    }
    return false;
  }

  private static String operandsOf(Method method, Instruction each) {
    return switch (each) {
      case ConstantInstruction it -> it.typeKind() + " " + it.constantValue();
      case BranchInstruction it -> Integer.toString(method.placeOf(it.target()));
      case LookupSwitchInstruction it -> casesOf(method, it.cases(), it.defaultTarget());
      case TableSwitchInstruction it -> casesOf(method, it.cases(), it.defaultTarget());
      default -> each.toString();
    };
  }

  private static String casesOf(Method method, List<SwitchCase> cases, Label otherwise) {
    return method.placeOf(otherwise)
        + cases.stream()
            .map(it -> it.caseValue() + " " + method.placeOf(it.target()))
            .toList()
            .toString();
  }
}
