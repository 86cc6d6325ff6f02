package dev.reprise.types.forks;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.reflect.AccessFlag;
import java.util.concurrent.ConcurrentMap;

/** Tells the classes that are made to be used by several threads. */
public final class Locks {
  private static final ClassValue<Boolean> GUARD =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          if (CompiledClasses.isJdks(type)) {
            return ConcurrentMap.class.isAssignableFrom(type)
                || type.getName().startsWith("java.util.Collections$Synchronized");
          }
          if (type.isArray() || type.isHidden()) {
            return false;
          }
          return get(type.getSuperclass())
              || CompiledClasses.of(type).stream()
                  .anyMatch(file ->
                      file.methods().stream().anyMatch(Locks::isSynchronized)
                          || file.fields().stream()
                              .anyMatch(it -> isLock(it.fieldType().stringValue())));
        }
      };

  private Locks() {}

  public static boolean guard(Class<?> type) {
    return GUARD.get(type);
  }

  private static boolean isLock(String descriptor) {
    return descriptor.startsWith("Ljava/util/concurrent/locks/");
  }

  private static boolean isSynchronized(MethodModel method) {
    return !method.flags().has(AccessFlag.STATIC)
        && (method.flags().has(AccessFlag.SYNCHRONIZED)
            || CompiledClasses.instructions(method).stream()
                .anyMatch(it -> it.opcode() == Opcode.MONITORENTER));
  }
}
