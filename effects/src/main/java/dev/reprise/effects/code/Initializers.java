package dev.reprise.effects.code;

import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.reprise.effects.Initializing;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.ObjectVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.util.List;

/** Puts a class's static initializer inside an {@link Initializing}. */
final class Initializers {
  private static final ClassDesc INITIALIZING = ClassDesc.of(Initializing.class.getName());

  private Initializers() {}

  static byte[] enclose(byte[] bytes) {
    return MethodBodies.replace(
        bytes,
        body ->
            body.parent().orElseThrow().methodName().equalsString(CLASS_INIT_NAME)
                && body.codeLength() <= MethodBodies.LONGEST,
        Initializers::copy);
  }

  private static void copy(CodeModel body, CodeBuilder code) {
    MethodBodies.callAsCaller(code, Initializing.class, "begin", MTD_void);
    Label start = code.newBoundLabel();
    for (CodeElement element : body) {
      if (element instanceof ReturnInstruction) {
        code.invokestatic(INITIALIZING, "end", MTD_void);
      }
      if (!(element instanceof StackMapTableAttribute)) {
        code.with(element);
      }
    }
    Label thrown = code.newBoundLabel();
    code.invokestatic(INITIALIZING, "fail", MTD_void).athrow();
    code.exceptionCatchAll(start, thrown, thrown);
    MethodBodies.keepStackMaps(
        body,
        code,
        StackMapFrameInfo.of(
            thrown, List.of(), List.of(ObjectVerificationTypeInfo.of(CD_Throwable))));
  }
}
