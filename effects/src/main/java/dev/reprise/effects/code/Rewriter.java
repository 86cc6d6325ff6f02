package dev.reprise.effects.code;

import static dev.reprise.effects.code.MethodBodies.CLASS_FILES;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.effects.EventDerivedRandom;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.FieldRefEntry;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DirectMethodHandleDesc.Kind;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link Redirects} to one class. No redirect changes the stack's shape at a branch, so
 * the compiler's stack maps are kept, and no other class need be loaded to compute new ones.
 */
final class Rewriter {
  private static final String THREAD_LOCAL_RANDOM = "java/util/concurrent/ThreadLocalRandom";
  private static final String STAND_IN = EventDerivedRandom.class.getName().replace('.', '/');
  private static final int MOST_CODE_BYTES = 65_535;

  /** The bytes that a redirect adds at most, and those that a jump gains if it must be widened. */
  private static final int MOST_GROWTH = 24;

  private static final int WIDENING = 5;

  private final ClassModel model;

  /** A static method that makes a redirected call, for a method reference or a long method. */
  private record Bridge(Redirects.Call call, MethodTypeDesc type) {}

  private final List<Bridge> bridges = new ArrayList<>();

  private final Function<MemberRefEntry, Redirects.@Nullable Redirect> table;

  /** Of the bridges' names. */
  private final String prefix;

  private Rewriter(
      ClassModel model,
      Function<MemberRefEntry, Redirects.@Nullable Redirect> table,
      String prefix) {
    this.model = model;
    this.table = table;
    this.prefix = prefix;
  }

  /** Turns each reference to one of some methods into one to a bridge, which calls it. */
  static byte[] bridgeReferences(byte[] bytes, Predicate<MemberRefEntry> chosen) {
    ClassModel model = CLASS_FILES.parse(bytes);
    Predicate<MemberRefEntry> isChosen = it -> !(it instanceof FieldRefEntry) && chosen.test(it);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MethodHandleEntry target && isChosen.test(target.reference())) {
        return new Rewriter(model, it -> isChosen.test(it) ? Redirects.AS_IS : null, "referred$")
            .transform();
      }
    }
    return bytes;
  }

  /** Returns the same array if the class has nothing to redirect. */
  static byte[] rewrite(byte[] original) {
    // That class is final, so the type itself is replaced. Its name is as long, so nothing moves.
    String text = new String(original, ISO_8859_1);
    byte[] bytes =
        text.contains(THREAD_LOCAL_RANDOM)
            ? text.replace(THREAD_LOCAL_RANDOM, STAND_IN).getBytes(ISO_8859_1)
            : original;
    ClassModel model = CLASS_FILES.parse(bytes);
    for (PoolEntry entry : model.constantPool()) {
      if (redirects(entry)
          || (entry instanceof MethodHandleEntry target && Stoppables.adds(target))
          || (entry instanceof MemberRefEntry member && Redirects.of(member) != null)) {
        return new Rewriter(model, Redirects::of, "redirected$").transform();
      }
    }
    return bytes;
  }

  /** Whether a pipeline needs rewriting for this entry even if it is alone in its JVM. */
  static boolean redirects(PoolEntry entry) {
    return entry instanceof MemberRefEntry method
        && (Redirects.matters(method) || method.owner().name().equalsString(THREAD_LOCAL_RANDOM));
  }

  private byte[] transform() {
    ClassTransform methods =
        ClassTransform.transformingMethods((method, element) -> {
          if (element instanceof CodeAttribute body) {
            method.withCode(code -> copy(body, code));
          } else {
            method.with(element);
          }
        });
    return CLASS_FILES.transformClass(
        model, methods.andThen(ClassTransform.endHandler(this::addBridges)));
  }

  private void copy(CodeAttribute body, CodeBuilder code) {
    // An interface could have no static methods before Java 8.
    boolean tight =
        mayOutgrow(body) && (!isInterface() || model.majorVersion() >= ClassFile.JAVA_8_VERSION);
    int unconstructed = 0;
    for (CodeElement element : body) {
      switch (element) {
        case InvokeInstruction call -> {
          boolean constructor = call.name().equalsString("<init>");
          boolean leavesResult = !constructor || unconstructed > 0;
          unconstructed -= constructor && leavesResult ? 1 : 0;
          if (table.apply(call.method()) == null) {
            code.with(call);
          } else {
            redirect(
                new Redirects.Call(call.opcode(), call.method(), call.typeSymbol(), leavesResult),
                tight && call.opcode() != Opcode.INVOKESPECIAL,
                code);
          }
        }
        case FieldInstruction read
            when read.opcode() == Opcode.GETSTATIC && table.apply(read.field()) != null ->
            redirect(
                new Redirects.Call(
                    read.opcode(), read.field(), MethodTypeDesc.of(read.typeSymbol()), true),
                tight,
                code);
        case InvokeDynamicInstruction site -> copy(site, code);
        case StackMapTableAttribute _ -> {}
        default -> {
          unconstructed += element instanceof NewObjectInstruction ? 1 : 0;
          code.with(element);
        }
      }
    }
    MethodBodies.keepStackMaps(body, code);
  }

  /** Whether redirects in place might take it past the JVM's limit, with the jumps they widen. */
  private boolean mayOutgrow(CodeAttribute body) {
    int growth =
        body.elementStream()
            .mapToInt(element ->
                switch (element) {
                  case InvokeInstruction call when table.apply(call.method()) != null ->
                      MOST_GROWTH;
                  case FieldInstruction read when table.apply(read.field()) != null -> MOST_GROWTH;
                  case BranchInstruction _ -> WIDENING;
                  default -> 0;
                })
            .sum();
    return body.codeLength() + growth > MOST_CODE_BYTES;
  }

  /** A call of a bridge is no longer than the call that it replaces. */
  private void redirect(Redirects.Call call, boolean bridged, CodeBuilder code) {
    if (bridged) {
      String name = nameOf(new Bridge(call, call.asStatic()));
      code.invokestatic(model.thisClass().asSymbol(), name, call.asStatic(), isInterface());
    } else {
      Objects.requireNonNullElse(table.apply(call.method()), Redirects.AS_IS).emit(call, code);
    }
  }

  private boolean isInterface() {
    return model.flags().has(AccessFlag.INTERFACE);
  }

  private void copy(InvokeDynamicInstruction site, CodeBuilder code) {
    List<LoadableConstantEntry> arguments = site.invokedynamic().bootstrap().arguments();
    boolean bound = site.typeSymbol().parameterCount() == 1;
    // A serializable reference is made by another method, and must keep its target's name.
    if (site.bootstrapMethod().methodName().equals("metafactory")
        && arguments.get(1) instanceof MethodHandleEntry target
        && (table.apply(target.reference()) != null || (bound && Stoppables.adds(target)))) {
      ConstantDesc[] changed = site.bootstrapArgs().toArray(ConstantDesc[]::new);
      Redirects.Call call = callOf(target);
      MethodTypeDesc type = call.asStatic();
      if (site.typeSymbol().parameterCount() > 0) { // What is captured must be of the very type.
        type = type.changeParameterType(0, site.typeSymbol().parameterType(0));
      }
      changed[1] =
          MethodHandleDesc.ofMethod(
              isInterface() ? Kind.INTERFACE_STATIC : Kind.STATIC,
              model.thisClass().asSymbol(),
              nameOf(new Bridge(call, type)),
              type);
      code.invokedynamic(
          DynamicCallSiteDesc.of(
              site.bootstrapMethod(), site.name().stringValue(), site.typeSymbol(), changed));
    } else {
      code.with(site);
    }
  }

  private static Redirects.Call callOf(MethodHandleEntry target) {
    DirectMethodHandleDesc handle = target.asSymbol();
    Opcode opcode =
        switch (handle.kind()) {
          case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
          case VIRTUAL -> Opcode.INVOKEVIRTUAL;
          case INTERFACE_VIRTUAL -> Opcode.INVOKEINTERFACE;
          default -> Opcode.INVOKESTATIC;
        };
    var declared = MethodTypeDesc.ofDescriptor(handle.lookupDescriptor());
    return new Redirects.Call(opcode, target.reference(), declared, true);
  }

  private String nameOf(Bridge bridge) {
    if (!bridges.contains(bridge)) {
      bridges.add(bridge);
    }
    return prefix + bridges.indexOf(bridge);
  }

  private void addBridges(ClassBuilder type) {
    for (Bridge bridge : bridges) {
      type.withMethodBody(
          nameOf(bridge),
          bridge.type,
          ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC,
          code -> write(bridge, code));
    }
  }

  private void write(Bridge bridge, CodeBuilder code) {
    if (bridge.call.constructs()) {
      code.new_(bridge.call.method().owner()).dup();
    }
    for (int i = 0; i < bridge.type.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(bridge.type.parameterType(i)), code.parameterSlot(i));
    }
    redirect(bridge.call, false, code);
    code.return_(TypeKind.from(bridge.type.returnType()));
  }
}
