package dev.reprise.effects.code;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.NewPrimitiveArrayInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.util.HashSet;
import java.util.Set;

/** Adds an {@link OwnPoll} to each loop, and to each method that could recurse or fill the heap. */
final class Polls {
  private static final ClassDesc POLL = ClassDesc.of(OwnPoll.class.getName());

  private Polls() {}

  static byte[] addTo(byte[] bytes) {
    return MethodBodies.replace(
        bytes, body -> body.codeLength() <= MethodBodies.LONGEST, Polls::copy);
  }

  private static void copy(CodeModel body, CodeBuilder code) {
    boolean makesArrays = body.elementStream().anyMatch(Polls::makesArray);
    boolean calls = body.elementStream().anyMatch(Polls::calls);
    // One of the JDK's loops may call a lambda, and keep what it makes.
    boolean lambda = body.parent().orElseThrow().methodName().stringValue().startsWith("lambda$");
    if (makesArrays || calls || lambda) {
      poll(code, makesArrays);
    }
    Set<Label> passed = new HashSet<>();
    for (CodeElement element : body) {
      if (element instanceof LabelTarget target) {
        passed.add(target.label());
      } else if (element instanceof BranchInstruction jump && passed.contains(jump.target())) {
        poll(code, makesArrays || calls);
      }
      if (!(element instanceof StackMapTableAttribute)) {
        code.with(element);
      }
    }
    MethodBodies.keepStackMaps(body, code);
  }

  private static boolean makesArray(CodeElement element) {
    return element instanceof NewPrimitiveArrayInstruction
        || element instanceof NewReferenceArrayInstruction;
  }

  private static boolean calls(CodeElement element) {
    return element instanceof InvokeInstruction call && !call.name().equalsString("<init>");
  }

  private static void poll(CodeBuilder code, boolean mayFillHeap) {
    code.invokestatic(POLL, mayFillHeap ? "pollAndLook" : "poll", ConstantDescs.MTD_void);
  }
}
