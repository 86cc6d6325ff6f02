package dev.reprise.engine.code;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** What every change to methods' code has in common. None computes stack maps. */
final class MethodBodies {
  static final ClassFile CLASS_FILES = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  /** A method that at most doubles from this length keeps its jumps short, and its maps whole. */
  static final int LONGEST = Short.MAX_VALUE / 2;

  private MethodBodies() {}

  static byte[] replace(
      byte[] bytes, Predicate<CodeAttribute> chosen, BiConsumer<CodeModel, CodeBuilder> copy) {
    return CLASS_FILES.transformClass(
        CLASS_FILES.parse(bytes),
        ClassTransform.transformingMethods((method, element) -> {
          if (element instanceof CodeAttribute body && chosen.test(body)) {
            method.withCode(code -> copy.accept(body, code));
          } else {
            method.with(element);
          }
        }));
  }

  static void keepStackMaps(CodeModel body, CodeBuilder code, StackMapFrameInfo... added) {
    List<StackMapFrameInfo> frames = new ArrayList<>();
    body.findAttribute(Attributes.stackMapTable()).ifPresent(maps -> frames.addAll(maps.entries()));
    frames.addAll(List.of(added));
    if (!frames.isEmpty()) {
      code.with(StackMapTableAttribute.of(frames));
    }
  }

  /** Calls a static method that takes the arguments of {@code type}, and then who is calling. */
  static void callAsCaller(CodeBuilder code, Class<?> owner, String name, MethodTypeDesc type) {
    ClassDesc lookup = ConstantDescs.CD_MethodHandles_Lookup;
    code.invokestatic(ConstantDescs.CD_MethodHandles, "lookup", MethodTypeDesc.of(lookup))
        .invokestatic(
            ClassDesc.of(owner.getName()),
            name,
            type.insertParameterTypes(type.parameterCount(), lookup));
  }
}
