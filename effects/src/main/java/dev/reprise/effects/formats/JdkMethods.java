package dev.reprise.effects.formats;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Calendar;

/**
 * Calls the JDK's own getters and setters, and not what a pipeline's subclass has in their place,
 * whose constructor may not have run yet.
 */
public final class JdkMethods {
  private JdkMethods() {}

  public static <T> T get(Object target, String getter, Class<T> type) {
    return type.cast(call(target, getter, MethodType.methodType(type)));
  }

  public static <T> void set(Object target, String setter, Class<T> type, T value) {
    var _ = call(target, setter, MethodType.methodType(void.class, type), value);
  }

  public static <T> void build(Calendar.Builder target, String setter, Class<T> type, T value) {
    var _ = call(target, setter, MethodType.methodType(Calendar.Builder.class, type), value);
  }

  private static Object call(Object target, String name, MethodType type, Object... arguments) {
    try {
      return find(target.getClass(), name, type).bindTo(target).invokeWithArguments(arguments);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new IllegalStateException("can't call " + name + " of " + target.getClass(), e);
    }
  }

  private static MethodHandle find(Class<?> owner, String name, MethodType type)
      throws ReflectiveOperationException {
    if (owner.getModule().isNamed()) {
      return MethodHandles.publicLookup().findVirtual(owner, name, type);
    }
    Class<?> parent = owner.getSuperclass();
    return parent.getModule().isNamed()
        ? MethodHandles.privateLookupIn(owner, MethodHandles.lookup())
            .findSpecial(parent, name, type, owner)
        : find(parent, name, type);
  }
}
