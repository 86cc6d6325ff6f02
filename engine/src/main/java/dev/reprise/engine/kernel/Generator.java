package dev.reprise.engine.kernel;

import static dev.reprise.data.codec.ClassMaker.describe;
import static java.lang.classfile.ClassFile.ACC_FINAL;
import static java.lang.classfile.ClassFile.ACC_PUBLIC;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.reprise.data.batch.Rows;
import dev.reprise.state.memory.OpenValue;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes a kernel's class. It names no class of the pipeline's, so its bytes say all that it does.
 *
 * <pre>
 * try {
 *   if (condition) { if (condition) { values = ...; goto ending 1; } ... } else ...
 * } catch (RuntimeException e) { return DECLINED; }
 * ending 1: effects(values); return result;      one for all the ways that have those effects
 * </pre>
 */
final class Generator {
  private static final int FIRST_LOCAL = 4;

  private record Outcome(List<Way.Target> targets, int result) {
    static Outcome of(Way way) {
      return new Outcome(way.effects.stream().map(Way.Effect::target).toList(), way.result);
    }
  }

  /**
   * {@code values} has a formula for each value of each effect: a local, or else what all ways
   * have.
   */
  private record Ending(Label label, List<Formula> values) {}

  /**
   * The formulas that have been evaluated on the way to some code, and the locals that hold them.
   */
  private static final class Scope {
    final Map<Formula, Integer> slots = new HashMap<>();
    int nextSlot;

    Scope inner() {
      var inner = new Scope();
      inner.slots.putAll(slots);
      inner.nextSlot = nextSlot;
      return inner;
    }

    int allocate(TypeKind kind) {
      nextSlot += kind.slotSize();
      return nextSlot - kind.slotSize();
    }
  }

  private final Formulas formulas;
  private final CodeBuilder code;
  private final Map<Outcome, Ending> endings = new LinkedHashMap<>();

  private Generator(Formulas formulas, CodeBuilder code) {
    this.formulas = formulas;
    this.code = code;
  }

  static byte[] generate(String name, Formulas formulas, List<Way> ways) {
    var run =
        MethodTypeDesc.of(
            CD_int, describe(Rows.class), describe(OpenValue.class), describe(Exits.class));
    var classes = ClassHierarchyResolver.ofClassLoading(Kernel.class.getClassLoader());
    return ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(classes))
        .build(
            ClassDesc.of(Kernel.class.getName() + "$" + name),
            type ->
                type.withFlags(ACC_PUBLIC | ACC_FINAL)
                    .withInterfaceSymbols(describe(Kernel.class))
                    .withMethodBody(
                        INIT_NAME,
                        MTD_void,
                        ACC_PUBLIC,
                        it -> it.aload(0).invokespecial(CD_Object, INIT_NAME, MTD_void).return_())
                    .withMethodBody(
                        "run", run, ACC_PUBLIC, it -> new Generator(formulas, it).run(ways)));
  }

  private void run(List<Way> ways) {
    var scope = new Scope();
    scope.nextSlot = FIRST_LOCAL;
    Map<Outcome, List<Way>> alike = new LinkedHashMap<>();
    for (Way way : ways) {
      if (way.obstacle == null) {
        alike.computeIfAbsent(Outcome.of(way), _ -> new ArrayList<>()).add(way);
      }
    }
    alike.forEach((outcome, some) -> endings.put(outcome, plan(some, scope)));

    Label start = code.newBoundLabel();
    branch(ways, 0, scope.inner());
    Label handler = code.newBoundLabel();
    code.exceptionCatch(start, handler, handler, describe(RuntimeException.class));
    code.pop().loadConstant(Kernel.DECLINED).ireturn();
    endings.forEach((outcome, ending) -> end(outcome, ending, scope.inner()));
  }

  private static List<Formula> values(Way way) {
    return way.effects.stream().flatMap(effect -> effect.values().stream()).toList();
  }

  /** A value that is only a load is put off until it is needed, which spares a register. */
  private Ending plan(List<Way> ways, Scope scope) {
    List<List<Formula>> all = ways.stream().map(Generator::values).toList();
    List<Formula> planned = new ArrayList<>();
    Map<List<Formula>, Formula> locals = new HashMap<>();
    for (Formula value : all.getFirst()) {
      List<Formula> ofEach = all.stream().map(values -> values.get(planned.size())).toList();
      planned.add(
          ofEach.stream().allMatch(value::equals) && isLoad(value)
              ? value
              : locals.computeIfAbsent(
                  ofEach, _ -> formulas.local(scope.allocate(value.kind), value.kind)));
    }
    return new Ending(code.newLabel(), planned);
  }

  private boolean isLoad(Formula formula) {
    return formula.operands.isEmpty()
        || (formula.operands.getFirst().equals(formulas.rows)
            && formula.operands.getLast().operation instanceof Formula.Constant(Integer _));
  }

  /**
   * The ways have their first {@code depth} branches in common. Nothing is evaluated ahead of a
   * branch, since the branch may be what makes it safe.
   */
  private void branch(List<Way> ways, int depth, Scope scope) {
    if (ways.stream().allMatch(way -> way.obstacle != null)) {
      code.loadConstant(Kernel.DECLINED).ireturn();
    } else if (ways.size() == 1) {
      leave(ways.getFirst(), scope);
    } else {
      int holding = (int) ways.stream().filter(way -> way.outcomes.get(depth)).count();
      Label otherwise = unless(ways.getFirst().conditions.get(depth), scope);
      branch(ways.subList(0, holding), depth + 1, scope.inner());
      code.labelBinding(otherwise);
      branch(ways.subList(holding, ways.size()), depth + 1, scope.inner());
    }
  }

  /** Returns where the code goes if the condition does not hold. */
  private Label unless(Formula condition, Scope scope) {
    Label otherwise = code.newLabel();
    pushAll(condition.operands, scope);
    boolean less = condition.operation.equals(new Formula.Instruction(Opcode.IF_ICMPLT));
    code.branch(less ? Opcode.IF_ICMPGE : Opcode.IF_ICMPNE, otherwise);
    return otherwise;
  }

  private void leave(Way way, Scope scope) {
    way.checks.forEach(check -> evaluate(check, scope));
    Ending ending = endings.getOrDefault(Outcome.of(way), new Ending(code.startLabel(), List.of()));
    List<Formula> values = values(way);
    for (int i = 0; i < values.size(); i++) {
      if (ending.values.get(i).operation instanceof Formula.Local(int slot)) {
        pushAll(List.of(values.get(i)), scope);
        code.storeLocal(values.get(i).kind, slot);
      }
    }
    code.goto_(ending.label);
  }

  private void end(Outcome outcome, Ending ending, Scope scope) {
    code.labelBinding(ending.label);
    int first = 0;
    for (Way.Target target : outcome.targets) {
      List<Formula> values = ending.values.subList(first, first + target.valueCount());
      Scope own = scope.inner();
      target.steps(formulas, values).forEach(step -> evaluate(step, own));
      first += values.size();
    }
    code.loadConstant(outcome.result).ireturn();
  }

  private void pushAll(List<Formula> operands, Scope scope) {
    operands.forEach(operand -> evaluate(operand, scope));
    for (Formula operand : operands) {
      switch (operand.operation) {
        case Formula.Constant constant -> code.loadConstant(constant.value());
        case Formula.Local local -> code.loadLocal(operand.kind, local.slot());
        default -> code.loadLocal(operand.kind, scope.slots.getOrDefault(operand, -1));
      }
    }
  }

  /** Leaves a formula in a local, unless it is in one already or is a constant. */
  private void evaluate(Formula formula, Scope scope) {
    if (scope.slots.containsKey(formula)) {
      return;
    }
    switch (formula.operation) {
      case Formula.Constant _, Formula.Local _ -> {
        return;
      }
      case Formula.Instruction(Opcode opcode) -> {
        pushAll(formula.operands, scope);
        code.with(
            opcode.kind() == Opcode.Kind.CONVERT
                ? ConvertInstruction.of(opcode)
                : OperatorInstruction.of(opcode));
      }
      case Formula.Call(var method) -> {
        pushAll(formula.operands, scope);
        code.invoke(
            Members.isStatic(method) ? Opcode.INVOKESTATIC : Opcode.INVOKEVIRTUAL,
            describe(method.getDeclaringClass()),
            method.getName(),
            MethodTypeDesc.ofDescriptor(Members.descriptor(method)),
            false);
      }
      case Formula.Select _ -> {
        Label otherwise = unless(formula.operands.getFirst(), scope);
        Label done = code.newLabel();
        pushAll(formula.operands.subList(1, 2), scope.inner());
        code.goto_(done).labelBinding(otherwise);
        pushAll(formula.operands.subList(2, 3), scope.inner());
        code.labelBinding(done);
      }
    }
    int slot = scope.allocate(formula.kind);
    scope.slots.put(formula, slot);
    if (formula.kind != TypeKind.VOID) {
      code.storeLocal(formula.kind, slot);
    }
  }
}
