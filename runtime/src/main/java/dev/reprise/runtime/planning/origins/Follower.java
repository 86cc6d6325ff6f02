package dev.reprise.runtime.planning.origins;

import static dev.reprise.runtime.planning.origins.ValueOrigin.Mark.UNKNOWN;
import static java.lang.classfile.TypeKind.INT;
import static java.lang.classfile.TypeKind.REFERENCE;

import dev.reprise.runtime.planning.origins.Bytecode.Method;
import dev.reprise.runtime.planning.origins.ValueOrigin.Made;
import dev.reprise.runtime.planning.origins.ValueOrigin.Mark;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.IncrementInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.MonitorInstruction;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.NopInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.classfile.instruction.StackInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.lang.classfile.instruction.ThrowInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.DirectMethodHandleDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Follows the origins of one call's arguments along every way through its method. */
@SuppressWarnings("BadInstanceof") // A pattern names a value that may be null.
final class Follower {
  private final Calls calls;
  private final Method method;
  private final Map<Integer, Slots> frames = new TreeMap<>();
  private final TreeSet<Integer> open = new TreeSet<>();
  private @Nullable ValueOrigin result;

  private Follower(Calls calls, Method method) {
    this.calls = calls;
    this.method = method;
  }

  /**
   * What the method returns, or what a constructor makes. Null if it never does.
   *
   * @param arguments begin with the receiver, if there is one
   */
  static @Nullable ValueOrigin follow(Calls calls, Method method, List<ValueOrigin> arguments) {
    var start = new Slots();
    int first = method.isStatic ? 0 : 1;
    for (int i = 0, slot = 0; i < arguments.size(); i++) {
      start.store(slot, arguments.get(i));
      slot += i < first ? 1 : TypeKind.from(method.type.parameterType(i - first)).slotSize();
    }
    var follower = new Follower(calls, method);
    follower.reach(0, start);
    return follower.run();
  }

  private @Nullable ValueOrigin run() {
    List<Instruction> code = method.code();
    for (Integer place; (place = open.pollFirst()) != null; ) {
      Slots frame = frames.getOrDefault(place, new Slots()).copy();
      for (var each : method.handlers()) {
        if (method.placeOf(each.tryStart()) <= place && place < method.placeOf(each.tryEnd())) {
          jump(each.handler(), frame.atHandler());
        }
      }
      if (!calls.spend()) {
        return UNKNOWN;
      } else if (step(code.get(place), frame)) {
        reach(place + 1, frame);
      }
    }
    return result;
  }

  private void reach(int place, Slots frame) {
    Slots known = frames.putIfAbsent(place, frame.copy());
    if (known == null || known.merge(frame, calls::lose)) {
      open.add(place);
    }
  }

  private void jump(Label target, Slots frame) {
    reach(method.placeOf(target), frame);
  }

  /** Returns whether the next instruction may follow. */
  private boolean step(Instruction instruction, Slots frame) {
    switch (instruction) {
      case LoadInstruction it -> frame.push(it.typeKind(), frame.local(it.slot()));
      case StoreInstruction it -> frame.store(it.slot(), frame.pop(it.typeKind()));
      case IncrementInstruction it -> frame.store(it.slot(), UNKNOWN);
      case ConstantInstruction it ->
          frame.push(
              it.typeKind(),
              it.opcode() == Opcode.ACONST_NULL ? Mark.NULL : Calls.constant(it.constantValue()));
      case StackInstruction it -> frame.shuffle(it.opcode());
      case OperatorInstruction it -> operate(it, frame);
      case ConvertInstruction it ->
          frame.push(
              it.toType(),
              ValueOrigin.computed(it.opcode().name(), List.of(frame.pop(it.fromType()))));
      case FieldInstruction it -> access(it, frame);
      case InvokeInstruction it -> {
        return invoke(it, frame);
      }
      case InvokeDynamicInstruction it -> link(it, frame);
      case NewObjectInstruction it ->
          frame.push(
              REFERENCE, Calls.blank(Bytecode.load(method.owner, it.className().asSymbol())));
      case TypeCheckInstruction it -> {
        return check(it, frame);
      }
      case BranchInstruction it -> {
        return branch(it, frame);
      }
      case LookupSwitchInstruction it -> {
        return choose(it.cases(), it.defaultTarget(), frame);
      }
      case TableSwitchInstruction it -> {
        return choose(it.cases(), it.defaultTarget(), frame);
      }
      case ReturnInstruction it -> {
        ValueOrigin value =
            method.name.equals("<init>") ? frame.local(0) : frame.pop(it.typeKind());
        result = result == null ? value : calls.either(result, value);
        return false;
      }
      case ThrowInstruction _ -> {
        return false;
      }
      case ArrayStoreInstruction it -> {
        calls.lose(frame.pop(it.typeKind()));
        frame.shuffle(Opcode.POP2);
      }
      case ArrayLoadInstruction it -> replaceByUnknown(frame, 2, it.typeKind());
      case NewMultiArrayInstruction it -> replaceByUnknown(frame, it.dimensions(), REFERENCE);
      case NewPrimitiveArrayInstruction _, NewReferenceArrayInstruction _ ->
          replaceByUnknown(frame, 1, REFERENCE);
      case MonitorInstruction _ -> frame.pop(REFERENCE);
      case NopInstruction _ -> {}
      default -> {
        calls.giveUp();
        return false;
      }
    }
    return true;
  }

  private static void replaceByUnknown(Slots frame, int slots, TypeKind kind) {
    for (int i = 0; i < slots; i++) {
      frame.pop(INT);
    }
    frame.push(kind, UNKNOWN);
  }

  private static void operate(OperatorInstruction it, Slots frame) {
    String name = it.opcode().name();
    if (it.opcode() == Opcode.ARRAYLENGTH) {
      replaceByUnknown(frame, 1, INT);
      return;
    }
    List<ValueOrigin> operands = new ArrayList<>();
    if (!name.endsWith("NEG")) {
      operands.add(frame.pop(name.contains("SH") ? INT : it.typeKind()));
    }
    operands.addFirst(frame.pop(it.typeKind()));
    frame.push(name.contains("CMP") ? INT : it.typeKind(), ValueOrigin.computed(name, operands));
  }

  /** No way leads on from a cast that an object which was made fails. */
  private boolean check(TypeCheckInstruction it, Slots frame) {
    ValueOrigin value = frame.pop(REFERENCE);
    boolean casts = it.opcode() == Opcode.CHECKCAST;
    frame.push(REFERENCE, casts ? value : UNKNOWN);
    return !(casts
        && value instanceof Made made
        && Bytecode.load(method.owner, it.type().asSymbol()) instanceof Class<?> wanted
        && !wanted.isAssignableFrom(made.type()));
  }

  private boolean branch(BranchInstruction it, Slots frame) {
    String name = it.opcode().name();
    boolean always = name.startsWith("GOTO");
    if (!always) {
      frame.shuffle(name.contains("CMP") ? Opcode.POP2 : Opcode.POP);
    }
    jump(it.target(), frame);
    return !always;
  }

  private boolean choose(List<SwitchCase> cases, Label otherwise, Slots frame) {
    frame.pop(INT);
    cases.forEach(it -> jump(it.target(), frame));
    jump(otherwise, frame);
    return false;
  }

  @SuppressWarnings("ReferenceEquality")
  private void access(FieldInstruction it, Slots frame) {
    TypeKind kind = TypeKind.from(it.typeSymbol());
    String name = it.name().stringValue();
    Class<?> owner = Bytecode.load(method.owner, it.owner().asSymbol());
    switch (it.opcode()) {
      case GETSTATIC -> frame.push(kind, calls.staticField(owner, name, it.typeSymbol()));
      case GETFIELD ->
          frame.push(kind, calls.field(frame.pop(REFERENCE), owner, name, it.typeSymbol()));
      case PUTSTATIC -> calls.lose(frame.pop(kind));
      default -> {
        ValueOrigin value = frame.pop(kind);
        ValueOrigin holder = frame.pop(REFERENCE);
        calls.lose(value);
        if (method.name.equals("<init>") && holder == frame.local(0) && holder instanceof Made m) {
          frame.replace(holder, m.with(name, value));
        } else {
          calls.noteWritten(name);
        }
      }
    }
  }

  private boolean invoke(InvokeInstruction it, Slots frame) {
    List<ValueOrigin> arguments = frame.popArguments(it.typeSymbol());
    if (it.opcode() != Opcode.INVOKESTATIC) {
      arguments.addFirst(frame.pop(REFERENCE));
    }
    String name = it.name().stringValue();
    ValueOrigin value =
        calls.call(
            Bytecode.load(method.owner, it.owner().asSymbol()),
            name,
            it.typeSymbol(),
            arguments,
            it.opcode() == Opcode.INVOKEVIRTUAL || it.opcode() == Opcode.INVOKEINTERFACE);
    if (value == null) {
      return false;
    } else if (name.equals("<init>") && arguments.getFirst() instanceof Made blank) {
      frame.replace(blank, value);
    }
    frame.push(TypeKind.from(it.typeSymbol().returnType()), value);
    return true;
  }

  private void link(InvokeDynamicInstruction it, Slots frame) {
    List<ValueOrigin> arguments = frame.popArguments(it.typeSymbol());
    ValueOrigin value = UNKNOWN;
    if (Bytecode.targetOf(it) instanceof DirectMethodHandleDesc target) {
      if (arguments.contains(Mark.OUT)) { // Whoever calls the lambda, this is what it emits.
        while (arguments.size() < target.invocationType().parameterCount()) {
          arguments.add(UNKNOWN);
        }
        var _ = calls.call(method.owner, target, arguments);
      }
    } else if (it.name().stringValue().startsWith("makeConcat")
        && it.typeSymbol().parameterList().stream().allMatch(ValueOrigin::isConstant)) {
      value = ValueOrigin.computed("" + it.bootstrapArgs() + it.typeSymbol(), arguments);
    }
    frame.push(TypeKind.from(it.typeSymbol().returnType()), value);
  }
}
