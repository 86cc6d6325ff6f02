package dev.reprise.effects.code;

import static java.lang.constant.ConstantDescs.CD_CallSite;
import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.invoke.LambdaMetafactory;
import java.util.ArrayList;
import java.util.List;

/** Makes each lambda serializable, since only such a one tells which method it calls. */
final class TellingLambdas {
  private static final DirectMethodHandleDesc FACTORY =
      ConstantDescs.ofCallsiteBootstrap(
          ClassDesc.of(LambdaMetafactory.class.getName()),
          "altMetafactory",
          CD_CallSite,
          CD_Object.arrayType());

  private TellingLambdas() {}

  static byte[] makeIn(byte[] bytes) {
    return MethodBodies.replace(bytes, _ -> true, TellingLambdas::copy);
  }

  private static void copy(CodeModel body, CodeBuilder code) {
    for (CodeElement element : body) {
      if (element instanceof InvokeDynamicInstruction site
          && site.bootstrapMethod().owner().equals(FACTORY.owner())
          && site.bootstrapMethod().methodName().equals("metafactory")) {
        List<ConstantDesc> arguments = new ArrayList<>(site.bootstrapArgs());
        arguments.add(LambdaMetafactory.FLAG_SERIALIZABLE);
        code.invokedynamic(
            DynamicCallSiteDesc.of(
                FACTORY,
                site.name().stringValue(),
                site.typeSymbol(),
                arguments.toArray(ConstantDesc[]::new)));
      } else if (!(element instanceof StackMapTableAttribute)) {
        code.with(element);
      }
    }
    MethodBodies.keepStackMaps(body, code);
  }
}
