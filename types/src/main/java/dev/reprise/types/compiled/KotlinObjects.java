package dev.reprise.types.compiled;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Knows Kotlin's objects, which code compares with their only instance. */
public final class KotlinObjects {
  private KotlinObjects() {}

  /** The field that has the instance, or null if the class is no object and no companion. */
  public static @Nullable Field instanceOf(Class<?> type) {
    if (CompiledClasses.isJdks(type) || type.isArray() || !CompiledClasses.isKotlins(type)) {
      return null;
    }
    List<Constructor<?>> own =
        Stream.of(type.getDeclaredConstructors()).filter(it -> !it.isSynthetic()).toList();
    if (own.size() != 1
        || own.getFirst().getParameterCount() > 0
        || !Modifier.isPrivate(own.getFirst().getModifiers())
        || Stream.of(type.getDeclaredFields()).anyMatch(it -> !isStatic(it))) {
      return null;
    }
    return Stream.concat(
            constants(type, "INSTANCE"),
            Stream.ofNullable(type.getDeclaringClass())
                .flatMap(outer -> constants(outer, type.getSimpleName())))
        .filter(it -> it.getType() == type)
        .findFirst()
        .orElse(null);
  }

  /** Whether it is an object that inherits no variable, so that its instance is its only value. */
  public static boolean isConstant(Class<?> type) {
    return instanceOf(type) != null
        && Stream.<Class<?>>iterate(type, it -> it != null, Class::getSuperclass)
            .flatMap(it -> Stream.of(it.getDeclaredFields()))
            .allMatch(it ->
                (it.getModifiers() & (Modifier.STATIC | Modifier.FINAL | Modifier.TRANSIENT)) != 0);
  }

  private static Stream<Field> constants(Class<?> owner, String name) {
    return Stream.of(owner.getDeclaredFields())
        .filter(it -> it.getName().equals(name) && isStatic(it));
  }

  private static boolean isStatic(Field field) {
    return Modifier.isStatic(field.getModifiers());
  }
}
