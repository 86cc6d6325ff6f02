package dev.reprise.effects;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * Puts {@link Redirected#exit} in place of an exit that a pipeline's code reaches by reflection.
 */
public final class ReflectedExits {
  private static final MethodType STATIC = methodType(void.class, int.class);
  private static final MethodType OF_RUNTIME = STATIC.insertParameterTypes(0, Runtime.class);

  /** Has the two methods of {@link Runtime} that end the process. */
  public static final class OwnRuntime {
    public void exit(int status) {
      Redirected.exit(status);
    }

    public void halt(int status) {
      Redirected.exit(status);
    }
  }

  private ReflectedExits() {}

  /** What to invoke. Being static, the stand-in ignores a receiver. */
  public static Method instead(Method method) throws NoSuchMethodException {
    return exits(method) ? Redirected.class.getMethod("exit", int.class) : method;
  }

  /** Takes a handle that has just been looked up. */
  public static MethodHandle instead(MethodHandle found) throws ReflectiveOperationException {
    MethodType type = found.type();
    if (!type.equals(STATIC) && !type.equals(OF_RUNTIME)) {
      return found;
    }
    try {
      return exits(MethodHandles.reflectAs(Member.class, found)) ? standIn(type) : found;
    } catch (IllegalArgumentException _) {
      return found; // It is no method's own handle.
    }
  }

  /** Precedes a binding, whose handle would not say what it calls. */
  public static @Nullable Object bindable(@Nullable Object receiver, String name) {
    return receiver != null && exits(receiver.getClass(), name) ? new OwnRuntime() : receiver;
  }

  private static MethodHandle standIn(MethodType type) throws ReflectiveOperationException {
    return MethodHandles.lookup().findStatic(Redirected.class, "exit", type);
  }

  private static boolean exits(Member method) {
    return exits(method.getDeclaringClass(), method.getName());
  }

  private static boolean exits(Class<?> owner, String name) {
    return (owner == System.class || owner == Runtime.class)
        && (name.equals("exit") || name.equals("halt"));
  }
}
