package dev.reprise.engine.kernel;

import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.ConstantDesc;
import java.lang.reflect.Method;
import java.util.List;

/**
 * An expression that a kernel will evaluate. {@link Formulas} makes each once, so it has identity.
 */
final class Formula implements Value {
  sealed interface Operation {}

  record Constant(ConstantDesc value) implements Operation {}

  record Local(int slot) implements Operation {}

  /** An arithmetic instruction or a conversion; or a comparison of two ints, as a condition. */
  record Instruction(Opcode opcode) implements Operation {}

  record Call(Method method) implements Operation {}

  /** The second operand if the condition that is the first holds, and else the third. */
  record Select() implements Operation {}

  /** Writing a formula's code takes some stack for each level. */
  private static final int MOST_DEPTH = 200;

  private final int depth;
  final Operation operation;
  final TypeKind kind;
  final List<Formula> operands;

  Formula(Operation operation, TypeKind kind, List<Formula> operands) {
    this.operation = operation;
    this.kind = kind.asLoadable();
    this.operands = operands;
    this.depth = 1 + operands.stream().mapToInt(it -> it.depth).max().orElse(0);
    if (depth > MOST_DEPTH) {
      throw new Untranslatable("a value takes over " + MOST_DEPTH + " steps in a row");
    }
  }
}
