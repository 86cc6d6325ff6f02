package dev.reprise.engine.code;

import static dev.reprise.engine.code.MethodBodies.CLASS_FILES;
import static java.lang.classfile.ClassFile.ACC_PRIVATE;
import static java.lang.classfile.ClassFile.ACC_STATIC;
import static java.lang.classfile.ClassFile.ACC_SYNTHETIC;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.reprise.engine.effects.EventRandom;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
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

/**
 * Applies the {@link Redirects} to one class. No redirect changes the stack's shape at a branch, so
 * the compiler's stack maps are kept, and no other class need be loaded to compute new ones.
 */
final class Rewriter {
  private static final String THREAD_LOCAL_RANDOM = "java/util/concurrent/ThreadLocalRandom";
  private static final String STAND_IN = EventRandom.class.getName().replace('.', '/');

  private final ClassModel model;

  /** The redirected methods of method references, each of which gets a method that calls it. */
  private final List<MethodHandleEntry> bridged = new ArrayList<>();

  private Rewriter(ClassModel model) {
    this.model = model;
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
      if (redirects(entry)) {
        return new Rewriter(model).transform();
      }
    }
    return bytes;
  }

  static boolean redirects(PoolEntry entry) {
    return entry instanceof MemberRefEntry method
        && (Redirects.of(method) != null
            || method.owner().name().equalsString(THREAD_LOCAL_RANDOM));
  }

  private byte[] transform() {
    ClassTransform methods =
        ClassTransform.transformingMethods((method, element) -> {
          if (element instanceof CodeModel body) {
            method.withCode(code -> copy(body, code));
          } else {
            method.with(element);
          }
        });
    return CLASS_FILES.transformClass(
        model, methods.andThen(ClassTransform.endHandler(this::addBridges)));
  }

  private void copy(CodeModel body, CodeBuilder code) {
    int unconstructed = 0;
    for (CodeElement element : body) {
      switch (element) {
        case InvokeInstruction call -> {
          boolean constructor = call.name().equalsString("<init>");
          boolean leavesResult = !constructor || unconstructed > 0;
          unconstructed -= constructor && leavesResult ? 1 : 0;
          Redirects.Redirect redirect = Redirects.of(call.method());
          if (redirect == null) {
            code.with(call);
          } else {
            redirect.emit(
                new Redirects.Call(call.opcode(), call.method(), call.typeSymbol(), leavesResult),
                code);
          }
        }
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

  private void copy(InvokeDynamicInstruction site, CodeBuilder code) {
    List<LoadableConstantEntry> arguments = site.invokedynamic().bootstrap().arguments();
    // A serializable reference is made by another method, and must keep its target's name.
    if (site.bootstrapMethod().methodName().equals("metafactory")
        && arguments.get(1) instanceof MethodHandleEntry target
        && Redirects.of(target.reference()) != null) {
      ConstantDesc[] changed = site.bootstrapArgs().toArray(ConstantDesc[]::new);
      changed[1] =
          MethodHandleDesc.ofMethod(
              model.flags().has(AccessFlag.INTERFACE) ? Kind.INTERFACE_STATIC : Kind.STATIC,
              model.thisClass().asSymbol(),
              bridgeName(bridged.size()),
              target.asSymbol().invocationType());
      bridged.add(target);
      code.invokedynamic(
          DynamicCallSiteDesc.of(
              site.bootstrapMethod(), site.name().stringValue(), site.typeSymbol(), changed));
    } else {
      code.with(site);
    }
  }

  private static String bridgeName(int number) {
    return "redirected$" + number;
  }

  private void addBridges(ClassBuilder type) {
    for (int i = 0; i < bridged.size(); i++) {
      MethodHandleEntry target = bridged.get(i);
      type.withMethodBody(
          bridgeName(i),
          target.asSymbol().invocationType(),
          ACC_PRIVATE | ACC_STATIC | ACC_SYNTHETIC,
          code -> bridge(target, code));
    }
  }

  private static void bridge(MethodHandleEntry target, CodeBuilder code) {
    DirectMethodHandleDesc handle = target.asSymbol();
    MethodTypeDesc type = handle.invocationType();
    Opcode opcode =
        switch (handle.kind()) {
          case CONSTRUCTOR -> Opcode.INVOKESPECIAL;
          case VIRTUAL -> Opcode.INVOKEVIRTUAL;
          default -> Opcode.INVOKESTATIC;
        };
    if (opcode == Opcode.INVOKESPECIAL) {
      code.new_(handle.owner()).dup();
    }
    for (int i = 0; i < type.parameterCount(); i++) {
      code.loadLocal(TypeKind.from(type.parameterType(i)), code.parameterSlot(i));
    }
    var declared = MethodTypeDesc.ofDescriptor(handle.lookupDescriptor());
    Objects.requireNonNull(Redirects.of(target.reference()))
        .emit(new Redirects.Call(opcode, target.reference(), declared, true), code);
    code.return_(TypeKind.from(type.returnType()));
  }
}
