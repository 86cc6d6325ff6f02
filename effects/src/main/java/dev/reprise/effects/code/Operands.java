package dev.reprise.effects.code;

import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewMultiArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A method's operand stack, slot by slot, in one pass from its first instruction to its last. */
final class Operands {
  private final Map<Label, List<KnownValue>> atLabel = new HashMap<>();
  private List<KnownValue> slots = new ArrayList<>();

  void push(KnownValue value, TypeKind kind) {
    slots.addAll(Collections.nCopies(kind.slotSize(), value));
  }

  /** A handler starts with an exception that nothing pushed. */
  KnownValue pop() {
    return slots.isEmpty() ? new KnownValue() : slots.removeLast();
  }

  KnownValue pop(TypeKind kind) {
    drop(kind.slotSize() - 1);
    return pop();
  }

  /** A call's arguments, in order. */
  List<KnownValue> pop(MethodTypeDesc call) {
    List<KnownValue> arguments = new ArrayList<>();
    for (ClassDesc type : call.parameterList().reversed()) {
      arguments.addFirst(pop(TypeKind.from(type)));
    }
    return arguments;
  }

  private void drop(int count) {
    for (int i = 0; i < count; i++) {
      pop();
    }
  }

  /** Applies an element that does nothing of interest to any value. */
  void apply(CodeElement element) {
    switch (element) {
      case LabelTarget target -> slots = atLabel.getOrDefault(target.label(), slots);
      case BranchInstruction branch -> {
        String name = branch.opcode().name();
        drop(name.startsWith("IF_") ? 2 : name.startsWith("IF") ? 1 : 0);
        atLabel.put(branch.target(), new ArrayList<>(slots));
      }
      case ConvertInstruction convert -> push(pop(convert.fromType()), convert.toType());
      case OperatorInstruction operator -> operate(operator.opcode(), operator.typeKind());
      case NewMultiArrayInstruction array -> drop(array.dimensions() - 1);
      case Instruction other -> shuffle(other.opcode());
      default -> {}
    }
  }

  private void operate(Opcode opcode, TypeKind kind) {
    String name = opcode.name();
    if (name.contains("CMP")) {
      drop(2 * kind.slotSize() - 1);
    } else if (name.contains("SH")) {
      drop(1);
    } else if (!name.endsWith("NEG") && opcode != Opcode.ARRAYLENGTH) {
      drop(kind.slotSize());
    }
  }

  private void shuffle(Opcode opcode) {
    switch (opcode) {
      case POP, MONITORENTER, MONITOREXIT, TABLESWITCH, LOOKUPSWITCH, ATHROW -> drop(1);
      case IRETURN, FRETURN, ARETURN -> drop(1);
      case POP2, LRETURN, DRETURN -> drop(2);
      case NEWARRAY, ANEWARRAY, INSTANCEOF -> {
        drop(1);
        slots.add(new KnownValue());
      }
      case DUP -> duplicate(1, 0);
      case DUP_X1 -> duplicate(1, 1);
      case DUP_X2 -> duplicate(1, 2);
      case DUP2 -> duplicate(2, 0);
      case DUP2_X1 -> duplicate(2, 1);
      case DUP2_X2 -> duplicate(2, 2);
      case SWAP -> {
        duplicate(1, 1);
        drop(1);
      }
      default -> {}
    }
  }

  private void duplicate(int count, int skipped) {
    while (slots.size() < count + skipped) {
      slots.addFirst(new KnownValue());
    }
    int size = slots.size();
    slots.addAll(size - count - skipped, List.copyOf(slots.subList(size - count, size)));
  }
}
