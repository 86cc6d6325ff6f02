package dev.reprise.flink;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the refusals of what Flink has and this library does not. */
final class NotHosted {
  private NotHosted() {}

  static IllegalArgumentException because(String what, String remedy) {
    return new IllegalArgumentException("reprise-flink does not host " + what + ": " + remedy);
  }

  /** Of a part of a value. {@code field} is the innermost that holds it, if there is one. */
  static IllegalArgumentException in(@Nullable Field field, String what, String remedy) {
    return because(
        field == null
            ? what + " in a record or in state"
            : "%s in the field %s of %s"
                .formatted(what, field.getName(), field.getDeclaringClass().getName()),
        remedy);
  }

  /**
   * Implements one of Flink's interfaces, whichever methods the job's release gives it, with the
   * public methods of {@code hosted} that match. A call of any other abstract method is refused.
   */
  static <I> I beyond(Class<I> face, Object hosted) {
    Map<Method, Method> targets = new HashMap<>();
    for (Method target : hosted.getClass().getDeclaredMethods()) {
      for (Method wanted : face.getMethods()) {
        if (wanted.getName().equals(target.getName())
            && Arrays.equals(wanted.getParameterTypes(), target.getParameterTypes())) {
          targets.put(wanted, target);
        }
      }
    }
    InvocationHandler handler =
        (proxy, method, arguments) -> {
          Method target = method.getDeclaringClass() == Object.class ? method : targets.get(method);
          if (target != null) {
            try {
              return target.invoke(hosted, arguments);
            } catch (InvocationTargetException e) {
              throw Objects.requireNonNull(e.getCause());
            }
          }
          // The defaults that return nothing do nothing.
          if (method.isDefault() && method.getReturnType() != void.class) {
            return InvocationHandler.invokeDefault(proxy, method, arguments);
          }
          throw because(
              "%s.%s(%s)"
                  .formatted(
                      face.getSimpleName(),
                      method.getName(),
                      Stream.of(method.getParameterTypes())
                          .map(Class::getName)
                          .collect(Collectors.joining(", "))),
              "remove that call from the function");
        };
    return face.cast(Proxy.newProxyInstance(face.getClassLoader(), new Class<?>[] {face}, handler));
  }
}
