package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import sun.misc.Unsafe;

/**
 * Reads and sets the fields that reflection may not: a record's, and those of the JDK's classes.
 * Only so can they be copied without running the pipeline's code. It takes the JDK's own lookup,
 * and not {@code --add-opens}, since a kept test must copy just what production did.
 */
final class ClosedFields {
  private record Access(MethodHandle getter, MethodHandle setter) {}

  private static final ClassValue<Map<Field, Access>> ACCESS =
      new ClassValue<>() {
        @Override
        protected Map<Field, Access> computeValue(Class<?> type) {
          try {
            MethodHandles.Lookup lookup = trusted();
            Map<Field, Access> all = new HashMap<>();
            for (Field it : declared(type).toList()) {
              all.put(
                  it,
                  new Access(
                      lookup.findGetter(type, it.getName(), it.getType()).asType(Handles.ON_OBJECT),
                      lookup
                          .findSetter(type, it.getName(), it.getType())
                          .asType(MethodType.methodType(void.class, Object.class, Object.class))));
            }
            return all;
          } catch (ReflectiveOperationException | UnsupportedOperationException e) {
            throw new IllegalArgumentException("can't copy a " + type.getName(), e);
          }
        }
      };

  /** Is loaded only once a pipeline has static fields to look into. */
  private static final class Initialization {
    static final MethodHandle IS_DUE = find();

    private static MethodHandle find() {
      try {
        Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
        return MethodHandles.foldArguments(
            trusted()
                .findVirtual(
                    unsafe,
                    "shouldBeInitialized",
                    MethodType.methodType(boolean.class, Class.class)),
            trusted().findStatic(unsafe, "getUnsafe", MethodType.methodType(unsafe)));
      } catch (ReflectiveOperationException | UnsupportedOperationException _) {
        return MethodHandles.dropArguments(
            MethodHandles.constant(boolean.class, true), 0, Class.class);
      }
    }
  }

  private ClosedFields() {}

  /** Whether its static fields can be read without running any code. */
  static boolean isInitialized(Class<?> type) {
    try {
      return !(boolean) Initialization.IS_DUE.invokeExact(type);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("can't tell whether a class is initialized", e);
    }
  }

  @SuppressWarnings("removal")
  private static MethodHandles.Lookup trusted() throws ReflectiveOperationException {
    Unsafe unsafe = ClassStructure.unsafe();
    Field field = MethodHandles.Lookup.class.getDeclaredField("IMPL_LOOKUP");
    return (MethodHandles.Lookup)
        unsafe.getObject(unsafe.staticFieldBase(field), unsafe.staticFieldOffset(field));
  }

  /** Those that are not static. */
  static Stream<Field> declared(Class<?> type) {
    return Stream.of(type.getDeclaredFields()).filter(it -> !Modifier.isStatic(it.getModifiers()));
  }

  /** With those of its superclasses. */
  static List<Field> all(Class<?> type) {
    return Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
        .flatMap(ClosedFields::declared)
        .toList();
  }

  /** A field of the pipeline's own must have been made accessible. */
  static @Nullable Object get(Field field, Object owner) {
    try {
      return CompiledClasses.isJdks(field.getDeclaringClass())
          ? access(field).getter.invokeExact(owner)
          : field.get(owner);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("a field that was opened is closed", e);
    }
  }

  /** For an object that nothing else has seen yet. */
  static void set(Field field, Object owner, @Nullable Object value) {
    try {
      if (CompiledClasses.isJdks(field.getDeclaringClass()) || owner instanceof Record) {
        access(field).setter.invokeExact(owner, value);
      } else {
        field.set(owner, value);
      }
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new LinkageError("a field that was opened is closed", e);
    }
  }

  /** Gives one object what another has in the fields of a class of the JDK's, and returns it. */
  static Object transfer(Class<?> type, Object from, Object to) {
    all(type).forEach(field -> set(field, to, get(field, from)));
    return to;
  }

  private static Access access(Field field) {
    return Objects.requireNonNull(ACCESS.get(field.getDeclaringClass()).get(field));
  }
}
