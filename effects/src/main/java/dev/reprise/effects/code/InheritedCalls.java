package dev.reprise.effects.code;

import java.lang.classfile.ClassModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.ConstantPoolBuilder;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A subclass that calls one of the JDK's static setters names itself as the owner, and so no
 * redirect would know the call. This names the JDK's class instead.
 */
final class InheritedCalls {
  private static final Pattern OF_A_SETTING =
      Pattern.compile(
          "[sg]et(Default\\w*|Configuration|FollowRedirects)|requestPasswordAuthentication");

  /** A damaged jar may have a cycle of superclasses. */
  private static final int MOST_SUPERCLASSES = 64;

  private InheritedCalls() {}

  static byte[] resolve(byte[] bytes, ClassLoader loader) {
    Map<Integer, ClassDesc> owners = new HashMap<>();
    var classes = new ClassFiles(loader);
    for (PoolEntry entry : MethodBodies.CLASS_FILES.parse(bytes).constantPool()) {
      if (entry instanceof MethodRefEntry method
          && OF_A_SETTING.matcher(method.name().stringValue()).matches()) {
        ClassDesc owner = jdksOwner(method, classes);
        if (owner != null && !owner.equals(method.owner().asSymbol())) {
          owners.put(method.index(), owner);
        }
      }
    }
    if (owners.isEmpty()) {
      return bytes;
    }
    return MethodBodies.replace(
        bytes,
        _ -> true,
        (body, code) -> {
          for (var element : body) {
            if (element instanceof InvokeInstruction call
                && call.opcode() == Opcode.INVOKESTATIC
                && owners.containsKey(call.method().index())) {
              ClassDesc owner = owners.get(call.method().index());
              code.invokestatic(owner, call.name().stringValue(), call.typeSymbol());
            } else if (!(element instanceof StackMapTableAttribute)) {
              code.with(element);
            }
          }
          MethodBodies.keepStackMaps(body, code);
        });
  }

  /** Null if one of the pipeline's classes declares it, or if it is not redirected. */
  private static @Nullable ClassDesc jdksOwner(MemberRefEntry method, ClassFiles classes) {
    ClassEntry owner = method.owner();
    for (int i = 0; i < MOST_SUPERCLASSES && owner != null; i++) {
      ClassModel model = classes.find(owner.asInternalName());
      if (model == null) {
        var inherited = ConstantPoolBuilder.of().methodRefEntry(owner, method.nameAndType());
        return Redirects.of(inherited) == null ? null : owner.asSymbol();
      } else if (model.methods().stream()
          .anyMatch(it ->
              it.methodName().equals(method.name()) && it.methodType().equals(method.type()))) {
        return null;
      }
      owner = model.superclass().orElse(null);
    }
    return null;
  }
}
