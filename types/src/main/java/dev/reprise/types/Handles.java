package dev.reprise.types;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.List;

/** Puts method handles together. The JIT compiles each whole as if it had been written by hand. */
final class Handles {
  static final MethodType ON_OBJECT = MethodType.methodType(Object.class, Object.class);
  static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  private Handles() {}

  static MethodHandle of(Method method) throws IllegalAccessException {
    method.setAccessible(true);
    return LOOKUP.unreflect(method);
  }

  static MethodHandle of(Constructor<?> constructor) throws IllegalAccessException {
    constructor.setAccessible(true);
    return LOOKUP.unreflectConstructor(constructor);
  }

  static MethodHandle getter(Field field) throws IllegalAccessException {
    field.setAccessible(true);
    return LOOKUP.unreflectGetter(field);
  }

  static MethodHandle of(Transform transform) throws ReflectiveOperationException {
    return LOOKUP.findVirtual(Transform.class, "ofNullable", ON_OBJECT).bindTo(transform);
  }

  /** Passes the result of {@code first} to {@code second}, cast or boxed as that needs. */
  static MethodHandle then(MethodHandle first, MethodHandle second) {
    return MethodHandles.filterReturnValue(
        first.asType(first.type().changeReturnType(second.type().parameterType(0))), second);
  }

  /** Calls {@code target} with what each of {@code values} makes of one Object. */
  static MethodHandle spread(MethodHandle target, List<MethodHandle> values) {
    var filters = new MethodHandle[values.size()];
    Arrays.setAll(
        filters,
        i -> values.get(i).asType(ON_OBJECT.changeReturnType(target.type().parameterType(i))));
    MethodHandle filtered = MethodHandles.filterArguments(target, 0, filters);
    return MethodHandles.permuteArguments(
        filtered.asType(filtered.type().changeReturnType(Object.class)),
        ON_OBJECT,
        new int[filters.length]);
  }

  /** Makes an object, and calls each setter on it with what its value makes of one Object. */
  static MethodHandle fill(
      MethodHandle create, List<MethodHandle> setters, List<MethodHandle> values) {
    MethodHandle all =
        MethodHandles.dropArguments(MethodHandles.identity(Object.class), 1, Object.class);
    for (int i = setters.size() - 1; i >= 0; i--) {
      Class<?> taken = setters.get(i).type().parameterType(1);
      MethodHandle setter =
          setters.get(i).asType(MethodType.methodType(void.class, Object.class, taken));
      MethodHandle value = values.get(i).asType(ON_OBJECT.changeReturnType(taken));
      all = MethodHandles.foldArguments(all, MethodHandles.filterArguments(setter, 1, value));
    }
    return MethodHandles.collectArguments(
        all, 0, create.asType(MethodType.methodType(Object.class)));
  }
}
