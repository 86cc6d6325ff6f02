package dev.reprise.types;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandles;

/**
 * The template of a hidden class that has a transform as a constant. The JIT then compiles its tree
 * of records and handles into one method, where each would otherwise take an indirect call.
 */
final class ConstantTransform implements Transform {
  private static final Transform TARGET = target();

  private static Transform target() {
    try {
      return MethodHandles.classData(
          MethodHandles.lookup(), ConstantDescs.DEFAULT_NAME, Transform.class);
    } catch (IllegalAccessException e) {
      throw new LinkageError("a transform has no class data", e);
    }
  }

  @Override
  public Object of(Object value) {
    return TARGET.of(value);
  }
}
