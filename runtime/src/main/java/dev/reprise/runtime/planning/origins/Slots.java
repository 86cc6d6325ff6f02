package dev.reprise.runtime.planning.origins;

import dev.reprise.runtime.planning.origins.ValueOrigin.Mark;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The origins in a method's locals and on its stack. A long or a double fills two slots. */
final class Slots {
  private final List<ValueOrigin> locals;
  private final List<ValueOrigin> stack;

  Slots() {
    this(List.of(), List.of());
  }

  private Slots(List<ValueOrigin> locals, List<ValueOrigin> stack) {
    this.locals = new ArrayList<>(locals);
    this.stack = new ArrayList<>(stack);
  }

  Slots copy() {
    return new Slots(locals, stack);
  }

  Slots atHandler() {
    return new Slots(locals, List.of(Mark.UNKNOWN));
  }

  ValueOrigin local(int slot) {
    return slot < locals.size() ? locals.get(slot) : Mark.UNKNOWN;
  }

  void store(int slot, ValueOrigin value) {
    while (locals.size() <= slot) {
      locals.add(Mark.UNKNOWN);
    }
    locals.set(slot, value);
  }

  void push(TypeKind kind, ValueOrigin value) {
    for (int i = 0; i < kind.slotSize(); i++) {
      stack.add(value);
    }
  }

  ValueOrigin pop(TypeKind kind) {
    ValueOrigin value = Mark.UNKNOWN;
    for (int i = 0; i < kind.slotSize(); i++) {
      value = stack.removeLast();
    }
    return value;
  }

  List<ValueOrigin> popArguments(MethodTypeDesc type) {
    List<ValueOrigin> arguments = new ArrayList<>();
    type.parameterList().reversed().forEach(it -> arguments.addFirst(pop(TypeKind.from(it))));
    return arguments;
  }

  /** Puts an object whose fields have been set in each place of the one that it was. */
  @SuppressWarnings("ReferenceEquality") // Two new objects are equal until they have fields.
  void replace(ValueOrigin was, ValueOrigin is) {
    locals.replaceAll(it -> it == was ? is : it);
    stack.replaceAll(it -> it == was ? is : it);
  }

  void shuffle(Opcode opcode) {
    switch (opcode) {
      case POP -> pop(TypeKind.INT);
      case POP2 -> pop(TypeKind.LONG);
      case DUP -> duplicate(1, 0);
      case DUP_X1 -> duplicate(1, 1);
      case DUP_X2 -> duplicate(1, 2);
      case DUP2 -> duplicate(2, 0);
      case DUP2_X1 -> duplicate(2, 1);
      case DUP2_X2 -> duplicate(2, 2);
      default -> stack.add(stack.remove(stack.size() - 2));
    }
  }

  private void duplicate(int slots, int below) {
    int size = stack.size();
    stack.addAll(size - slots - below, List.copyOf(stack.subList(size - slots, size)));
  }

  /**
   * Takes in another way to the same instruction, and returns whether that has changed anything.
   *
   * @param lost is told of each origin that becomes unknown
   */
  boolean merge(Slots other, Consumer<ValueOrigin> lost) {
    boolean changed = false;
    for (int i = 0; i < locals.size(); i++) {
      changed |= merge(locals, i, other.local(i), lost);
    }
    for (int i = 0; i < stack.size(); i++) {
      changed |= merge(stack, i, other.stack.get(i), lost);
    }
    return changed;
  }

  private static boolean merge(
      List<ValueOrigin> slots, int slot, ValueOrigin other, Consumer<ValueOrigin> lost) {
    ValueOrigin was = slots.get(slot);
    ValueOrigin is = ValueOrigin.either(was, other);
    if (is == Mark.UNKNOWN) {
      lost.accept(was);
      lost.accept(other);
    }
    if (is.equals(was)) {
      return false;
    }
    slots.set(slot, is);
    return true;
  }
}
