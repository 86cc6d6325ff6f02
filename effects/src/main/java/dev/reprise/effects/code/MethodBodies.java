package dev.reprise.effects.code;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassHierarchyResolver.ClassHierarchyInfo;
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

/** What every change to methods' code has in common. They keep the compiler's stack maps. */
final class MethodBodies {
  static final ClassFile CLASS_FILES = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);

  /** A method that at most doubles from this length keeps its jumps short, and its maps whole. */
  static final int LONGEST = Short.MAX_VALUE / 2;

  private MethodBodies() {}

  static byte[] replace(
      byte[] bytes, Predicate<CodeAttribute> chosen, BiConsumer<CodeModel, CodeBuilder> copy) {
    return replace(CLASS_FILES, bytes, chosen, copy);
  }

  private static byte[] replace(
      ClassFile files,
      byte[] bytes,
      Predicate<CodeAttribute> chosen,
      BiConsumer<CodeModel, CodeBuilder> copy) {
    return files.transformClass(
        files.parse(bytes),
        ClassTransform.transformingMethods((method, element) -> {
          if (element instanceof CodeAttribute body && chosen.test(body)) {
            method.withCode(code -> copy.accept(body, code));
          } else {
            method.with(element);
          }
        }));
  }

  /**
   * Computes the maps of each method that is too long for short jumps, since one that was widened
   * has a target that the compiler's maps lack. The loader's classes are read, and not loaded.
   */
  static byte[] mendStackMaps(byte[] bytes, ClassLoader loader) {
    if (bytes.length <= Short.MAX_VALUE) {
      return bytes;
    }
    var hierarchy =
        ClassHierarchyResolver.ofResourceParsing(loader)
            .orElse(_ -> ClassHierarchyInfo.ofClass(ConstantDescs.CD_Object))
            .cached();
    var files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(hierarchy));
    return replace(
        files,
        bytes,
        body -> body.codeLength() > Short.MAX_VALUE,
        (body, code) ->
            body.elementStream()
                .filter(element -> !(element instanceof StackMapTableAttribute))
                .forEach(code));
  }

  static void keepStackMaps(CodeModel body, CodeBuilder code, StackMapFrameInfo... added) {
    List<StackMapFrameInfo> frames = new ArrayList<>();
    body.findAttribute(Attributes.stackMapTable()).ifPresent(maps -> frames.addAll(maps.entries()));
    frames.addAll(List.of(added));
    if (!frames.isEmpty()) {
      code.with(StackMapTableAttribute.of(frames));
    }
  }

  /** Copies a call's receiver to the top of the stack, past up to two arguments of one slot. */
  static CodeBuilder copyReceiver(CodeBuilder code, int arguments) {
    return switch (arguments) {
      case 0 -> code.dup();
      case 1 -> code.dup2().pop();
      default -> code.dup2_x1().pop2().dup_x2();
    };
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
