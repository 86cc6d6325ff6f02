package dev.reprise.effects.code;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.reprise.effects.Confined;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.OpenOption;
import java.util.ArrayList;
import java.util.List;

/** Has {@link Confined} stop each call that is not known to be harmless, just before it is made. */
final class Confinement {
  private static final String ADDS_A_HOOK = "java.lang.Runtime.addShutdownHook";

  private Confinement() {}

  static byte[] addTo(byte[] bytes) {
    return MethodBodies.replace(
        Rewriter.bridgeReferences(bytes, it -> !allowed(it)), _ -> true, Confinement::copy);
  }

  private static void copy(CodeModel body, CodeBuilder code) {
    for (CodeElement element : body) {
      switch (element) {
        case InvokeInstruction call when !allowed(call.method()) ->
            guard(call, code, ((CodeAttribute) body).maxLocals());
        case InvokeInstruction call when nameOf(call.method()).equals(ADDS_A_HOOK) ->
            callChecker(code.dup_x1().with(call), "dropHook", CD_Object);
        case InvokeDynamicInstruction site -> { // A serializable reference has no bridge.
          for (var argument : site.invokedynamic().bootstrap().arguments()) {
            if (argument instanceof MethodHandleEntry target && !allowed(target.reference())) {
              refuse(target.reference(), code);
            }
          }
          code.with(site);
        }
        case StackMapTableAttribute _ -> {}
        default -> code.with(element);
      }
    }
    MethodBodies.keepStackMaps(body, code);
  }

  private static boolean allowed(MemberRefEntry method) {
    return Confined.allows(method.owner().asInternalName(), signature(method));
  }

  private static String signature(MemberRefEntry method) {
    return method.name().stringValue() + method.type().stringValue();
  }

  private static void guard(InvokeInstruction call, CodeBuilder code, int freeSlot) {
    String owner = call.owner().asInternalName();
    int arguments = call.typeSymbol().parameterCount();
    boolean reflects = Confined.reflects(owner, signature(call.method()));
    if (reflects && owner.endsWith("Lookup")) {
      check(code.with(call).dup());
    } else if (reflects || (owner.equals("java/net/URL") && arguments == 0)) {
      check(MethodBodies.copyReceiver(code, arguments));
      code.with(call);
    } else {
      String name = nameOf(call.method());
      if (Confined.takesFiles(name)) {
        checkFiles(call, code, freeSlot);
      } else {
        refuse(call.method(), code);
      }
      checkMode(owner + "." + signature(call.method()), code);
      code.with(call);
      if (Confined.takesFiles(name) && Confined.makesTemporary(name)) {
        callChecker(code.dup(), "noteTemporary", CD_Object);
      }
    }
  }

  /** Sets the operands aside in unused locals, shows the objects among them, and puts them back. */
  private static void checkFiles(InvokeInstruction call, CodeBuilder code, int freeSlot) {
    List<TypeKind> kinds = new ArrayList<>();
    if (call.opcode() != Opcode.INVOKESTATIC && !call.name().equalsString(INIT_NAME)) {
      kinds.add(TypeKind.REFERENCE);
    }
    call.typeSymbol().parameterList().forEach(it -> kinds.add(TypeKind.from(it).asLoadable()));
    for (int i = kinds.size() - 1; i >= 0; i--) {
      code.storeLocal(kinds.get(i), freeSlot + 2 * i);
    }
    code.ldc(nameOf(call.method())).loadConstant(kinds.size()).anewarray(CD_Object);
    for (int i = 0; i < kinds.size(); i++) {
      if (kinds.get(i) == TypeKind.REFERENCE) {
        code.dup().loadConstant(i).aload(freeSlot + 2 * i).aastore();
      }
    }
    MethodBodies.callAsCaller(
        code,
        Confined.class,
        "checkFiles",
        MethodTypeDesc.of(CD_void, CD_String, CD_Object.arrayType()));
    for (int i = 0; i < kinds.size(); i++) {
      code.loadLocal(kinds.get(i), freeSlot + 2 * i);
    }
  }

  private static String nameOf(MemberRefEntry method) {
    return method.owner().asInternalName().replace('/', '.') + "." + method.name();
  }

  /** Some calls that read can also be told to delete. */
  private static void checkMode(String call, CodeBuilder code) {
    if (call.startsWith("java/nio/file/Files.newInputStream(")) {
      callChecker(code.dup(), "checkOptions", ClassDesc.of(OpenOption.class.getName()).arrayType());
    } else if (call.startsWith("java/util/jar/JarFile.<init>(Ljava/io/File;ZI")
        || call.startsWith("java/util/zip/ZipFile.<init>(Ljava/io/File;I")) {
      callChecker(call.endsWith("I)V") ? code.dup() : code.dup2().pop(), "checkMode", CD_int);
    }
  }

  private static void callChecker(CodeBuilder code, String name, ClassDesc takes) {
    MethodBodies.callAsCaller(code, Confined.class, name, MethodTypeDesc.of(CD_void, takes));
  }

  private static void check(CodeBuilder code) {
    callChecker(code, "check", CD_Object);
  }

  private static void refuse(MemberRefEntry method, CodeBuilder code) {
    code.ldc(nameOf(method));
    callChecker(code, "refuse", CD_String);
  }
}
