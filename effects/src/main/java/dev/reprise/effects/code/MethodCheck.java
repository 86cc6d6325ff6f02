package dev.reprise.effects.code;

import static dev.reprise.effects.code.KnownValue.Trait.EXCUSED;
import static dev.reprise.effects.code.KnownValue.Trait.HASHED;
import static dev.reprise.effects.code.KnownValue.Trait.IDENTITY;
import static dev.reprise.effects.code.KnownValue.Trait.LONG_LIVED;
import static dev.reprise.effects.code.KnownValue.Trait.SEEDED;
import static dev.reprise.effects.code.KnownValue.Trait.STATIC;
import static dev.reprise.effects.code.KnownValue.Trait.UNORDERED;
import static java.lang.invoke.MethodHandleInfo.REF_invokeStatic;
import static java.lang.invoke.MethodHandleInfo.REF_newInvokeSpecial;

import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ExceptionCatch;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LineNumber;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Passes once over a method, following a few {@link KnownValue}s from their making to their use.
 */
final class MethodCheck {
  private static final Pattern CHANGES =
      Pattern.compile(
          "java/(util/(?!regex/|stream/|function/|logging/).*|lang/StringBu\\w+)\\.(add|put|remove"
              + "|clear|compute|merge|set|lazySet|increment|decrement|getAnd|updateAnd|accumulate"
              + "|compareAnd|offer|poll|push|pop|append|retain|sort|replace)\\w*");
  private static final Pattern ITERATES =
      Pattern.compile("java/.*\\.(iterator|spliterator|forEach|stream|toString|toArray)");
  private static final Pattern COPIES_IN_ORDER =
      Pattern.compile(
          "java/(util/((ArrayList|Linked\\w+|ArrayDeque)\\.<init>|List\\.(copyOf|addAll))"
              + "|lang/String\\.(join|valueOf))");
  private static final Pattern SALTED =
      Pattern.compile(
          "java/util/((Set|Map)\\.(of|ofEntries|copyOf)|IdentityHashMap\\.<init>"
              + "|stream/Collectors\\.toUnmodifiable(Set|Map))");
  private static final Pattern HASH_TABLE =
      Pattern.compile("java/util/(concurrent/Concurrent)?Hash(Map|Set|table)\\.(<init>|new\\w+)");
  private static final Pattern INSERTS = Pattern.compile("(add|put|merge|compute)\\w*");
  private static final Pattern READS_CLOCK =
      Pattern.compile("java/(lang/System\\.currentTimeMillis|time/.*\\.now)");
  private static final Pattern DRAWS =
      Pattern.compile("java/(lang/\\w*Math\\.random|util/UUID\\.randomUUID)");

  private final CodeCheck check;
  private final CodeCheck.Visit visit;
  private final Operands stack = new Operands();
  private final Map<Integer, KnownValue> locals = new HashMap<>();
  private final List<ExceptionCatch> handlers = new ArrayList<>();
  private int line;
  private @Nullable String caught;

  MethodCheck(CodeCheck check, CodeCheck.Visit visit) {
    this.check = check;
    this.visit = visit;
  }

  void run() {
    CodeModel code = visit.method().code().orElse(null);
    if (visit.method().flags().has(AccessFlag.NATIVE)) {
      report(Hazard.IO, "has the native method " + visit.method().methodName());
    }
    if (code == null) {
      return;
    }
    MethodTypeDesc type = visit.method().methodTypeSymbol();
    if (!visit.method().flags().has(AccessFlag.STATIC)) {
      type = type.insertParameterTypes(0, visit.type().thisClass().asSymbol());
    }
    for (int i = 0, slot = 0; i < type.parameterCount(); i++) {
      KnownValue value = i < visit.arguments().size() ? visit.arguments().get(i) : new KnownValue();
      locals.put(slot, typed(value, type.parameterType(i)));
      slot += TypeKind.from(type.parameterType(i)).slotSize();
    }
    code.forEach(this::step);
  }

  private KnownValue typed(KnownValue value, ClassDesc type) {
    return value.and(IDENTITY, !type.isArray() && check.hashesByIdentity(type));
  }

  private void step(CodeElement element) {
    if (caught != null && element instanceof Instruction) {
      report(Hazard.MEMORY, "catches " + caught);
      caught = null;
    }
    switch (element) {
      case LineNumber number -> line = number.line();
      case ExceptionCatch handler -> handlers.add(handler);
      case LabelTarget target -> label(target);
      case LoadInstruction load ->
          stack.push(locals.computeIfAbsent(load.slot(), _ -> new KnownValue()), load.typeKind());
      case StoreInstruction store -> locals.put(store.slot(), stack.pop(store.typeKind()));
      case ArrayLoadInstruction load -> {
        stack.pop(TypeKind.INT);
        stack.push(stack.pop().part(), load.typeKind());
      }
      case ArrayStoreInstruction store -> {
        stack.pop(store.typeKind());
        stack.pop(TypeKind.INT);
        changed(stack.pop(), visit.defining());
      }
      case ConstantInstruction constant -> {
        if (constant.constantValue() instanceof ClassDesc type) {
          check.instantiate(ClassFiles.nameOf(type), new KnownValue(), true);
        }
        stack.push(new KnownValue(), constant.typeKind());
      }
      case NewObjectInstruction made -> {
        KnownValue instance = new KnownValue().and(LONG_LIVED, visit.defining());
        check.instantiate(made.className().asInternalName(), instance, false);
        stack.push(typed(instance, made.className().asSymbol()), TypeKind.REFERENCE);
      }
      case TypeCheckInstruction cast when cast.opcode() == Opcode.CHECKCAST ->
          stack.push(typed(stack.pop(), cast.type().asSymbol()), TypeKind.REFERENCE);
      case FieldInstruction field -> field(field);
      case InvokeInstruction call -> call(call);
      case InvokeDynamicInstruction site -> site(site);
      default -> stack.apply(element);
    }
  }

  private void label(LabelTarget target) {
    stack.apply(target);
    for (ExceptionCatch handler : handlers) {
      String type = handler.catchType().map(it -> it.asInternalName()).orElse("");
      if (handler.handler().equals(target.label())
          && type.matches("java/lang/(StackOverflow|OutOfMemory|VirtualMachine)Error")) {
        caught = type.substring("java/lang/".length());
      }
    }
  }

  private void field(FieldInstruction access) {
    TypeKind kind = TypeKind.from(access.typeSymbol());
    Opcode opcode = access.opcode();
    KnownValue stored =
        opcode == Opcode.PUTFIELD || opcode == Opcode.PUTSTATIC ? stack.pop(kind) : null;
    KnownValue declared = check.field(access.field());
    KnownValue value =
        opcode == Opcode.GETSTATIC || opcode == Opcode.PUTSTATIC
            ? new KnownValue().and(LONG_LIVED, declared != null).and(STATIC, declared != null)
            : stack.pop().part();
    if (declared != null) {
      value.traits.addAll(declared.traits);
      value.name = declared.name;
    }
    if (stored == null) {
      stack.push(typed(value, access.typeSymbol()), kind);
      return;
    }
    changed(value, visit.defining());
    if (declared != null) {
      declared.and(UNORDERED, stored.is(UNORDERED)).and(SEEDED, stored.is(SEEDED));
    }
  }

  private void changed(KnownValue value, boolean defining) {
    if (!defining && value.is(LONG_LIVED) && !value.is(EXCUSED)) {
      report(Hazard.MUTABLE_STATE, "changes " + value.name + ", which outlives the event");
      noteChange(value);
    }
  }

  private void noteChange(KnownValue value) {
    check.changesStatics |= value.is(STATIC) && !visit.excused();
  }

  private void call(InvokeInstruction call) {
    List<KnownValue> arguments = stack.pop(call.typeSymbol());
    boolean hasReceiver = call.opcode() != Opcode.INVOKESTATIC;
    if (hasReceiver) {
      arguments.addFirst(stack.pop());
    }
    KnownValue result = use(call.method(), hasReceiver, arguments, visit.defining());
    ClassDesc type = call.typeSymbol().returnType();
    stack.push(typed(result, type), TypeKind.from(type));
  }

  /** Checks a call or a method reference, and returns what is known of its result. */
  private KnownValue use(
      MemberRefEntry target, boolean hasReceiver, List<KnownValue> all, boolean defining) {
    String name = target.name().stringValue();
    String method = target.owner().asInternalName() + "." + name;
    KnownValue receiver = hasReceiver && !all.isEmpty() ? all.getFirst() : new KnownValue();
    List<KnownValue> arguments = hasReceiver && !all.isEmpty() ? all.subList(1, all.size()) : all;
    KnownValue first = arguments.isEmpty() ? new KnownValue() : arguments.getFirst();
    String shown =
        method.substring(method.lastIndexOf('/') + 1).replace(".<init>", "'s constructor");
    boolean draws = name.startsWith("next") && method.contains("Random");
    check.visit(target, defining, visit.excused() && name.startsWith("lambda$"), all);

    Hazard hazard = Hazard.ofCalling(method, target.type().stringValue());
    if (hazard != null && !receiver.is(EXCUSED)) {
      report(hazard, "calls " + shown);
      if (hazard == Hazard.MUTABLE_STATE) {
        noteChange(receiver);
      }
    } else if (defining && READS_CLOCK.matcher(method).matches()) {
      report(Hazard.CLOCK, "calls " + shown + " before any event");
    } else if (defining && (DRAWS.matcher(method).matches() || (draws && !receiver.is(SEEDED)))) {
      report(Hazard.RANDOM, "calls " + shown + " before any event");
    } else if (name.equals("hashCode") && receiver.is(IDENTITY)) {
      report(Hazard.ORDER, "takes the hash of an enum or class, or of a record that has one");
    } else if (ITERATES.matcher(method).matches()) {
      iterated(receiver);
    } else if (COPIES_IN_ORDER.matcher(method).matches()) {
      arguments.forEach(this::iterated);
    }
    if (CHANGES.matcher(method).matches() || (draws && receiver.is(SEEDED))) {
      changed(receiver, defining);
    }

    receiver.and(
        UNORDERED, receiver.is(HASHED) && first.is(IDENTITY) && INSERTS.matcher(name).matches());
    KnownValue result = name.equals("<init>") ? receiver : new KnownValue();
    if (name.matches("keySet|values|entrySet")) {
      return receiver.copy();
    }
    boolean single =
        name.equals("of")
            && !target.type().stringValue().startsWith("([")
            && arguments.size() <= (method.contains("Map") ? 2 : 1);
    return result
        .and(HASHED, HASH_TABLE.matcher(method).matches())
        .and(
            SEEDED,
            method.matches("java/util/(Splittable)?Random\\.<init>")
                && (!arguments.isEmpty() || method.contains("Splittable")))
        .and(UNORDERED, SALTED.matcher(method).matches() && !single)
        .and(UNORDERED, name.equals("collect") && first.is(UNORDERED))
        .and(
            UNORDERED,
            method.matches("java/util/stream/Collectors\\.(groupingBy|toMap)")
                && first.is(IDENTITY)
                && !target.type().stringValue().contains("Supplier"));
  }

  private void iterated(KnownValue value) {
    if (value.is(UNORDERED) && !value.is(EXCUSED)) {
      report(Hazard.ORDER, "goes through a set or map whose order differs on each run");
    }
  }

  private void site(InvokeDynamicInstruction site) {
    List<KnownValue> captured = stack.pop(site.typeSymbol());
    ClassDesc type = site.typeSymbol().returnType();
    var result = new KnownValue();
    if (site.name().equalsString("makeConcatWithConstants")) {
      captured.forEach(this::iterated);
    } else if (site.bootstrapMethod().owner().displayName().equals("LambdaMetafactory")
        && site.invokedynamic().bootstrap().arguments().get(1) instanceof MethodHandleEntry target
        && !check.neverReplayed(ClassFiles.nameOf(type))) {
      function(target, captured, type);
      typed(result, ((MethodTypeDesc) site.bootstrapArgs().get(2)).returnType());
    }
    stack.push(result, TypeKind.from(type));
  }

  /** The API takes no Consumer, so one that a definition makes is run at once, by a forEach. */
  private void function(MethodHandleEntry target, List<KnownValue> captured, ClassDesc type) {
    captured.replaceAll(it -> it.copy().and(LONG_LIVED, visit.defining()));
    if (target.kind() == REF_newInvokeSpecial) {
      check.instantiate(target.reference().owner().asInternalName(), new KnownValue(), false);
    }
    boolean defining = visit.defining() && type.displayName().matches("(Int|Long)?Consumer");
    use(target.reference(), target.kind() != REF_invokeStatic, captured, defining);
  }

  private void report(Hazard hazard, String what) {
    if (!visit.excused()) {
      check.report(visit.type(), line, hazard, what);
    }
  }
}
