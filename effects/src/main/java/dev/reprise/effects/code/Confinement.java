package dev.reprise.effects.code;

import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.reprise.effects.Confined;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.OpenOption;

/** Has {@link Confined} stop each call that is not known to be harmless, just before it is made. */
final class Confinement {
  private Confinement() {}

  static byte[] addTo(byte[] bytes) {
    return MethodBodies.replace(bytes, _ -> true, Confinement::copy);
  }

  private static void copy(CodeModel body, CodeBuilder code) {
    for (CodeElement element : body) {
      switch (element) {
        case InvokeInstruction call when !allowed(call.method()) -> guard(call, code);
        case InvokeDynamicInstruction site -> {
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

  private static void guard(InvokeInstruction call, CodeBuilder code) {
    String owner = call.owner().asInternalName();
    int arguments = call.typeSymbol().parameterCount();
    boolean reflects = Confined.reflects(owner, signature(call.method()));
    if (reflects && owner.endsWith("Lookup")) {
      check(code.with(call).dup());
    } else if (reflects || (owner.equals("java/net/URL") && arguments == 0)) {
      check(MethodBodies.copyReceiver(code, arguments));
      code.with(call);
    } else {
      refuse(call.method(), code);
      checkMode(owner + "." + signature(call.method()), code);
      code.with(call);
    }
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
    code.ldc(method.owner().asInternalName().replace('/', '.') + "." + method.name());
    callChecker(code, "refuse", CD_String);
  }
}
