package dev.reprise.types;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.UndeclaredThrowableException;
import org.jspecify.annotations.Nullable;

/** Turns a value into its stand-in, or back. Those that are records are inlined by the JIT. */
@FunctionalInterface
interface Transform {
  Transform NONE = value -> value;

  Object of(Object value);

  /** A null is passed on, for the codec to refuse if it must. */
  default @Nullable Object ofNullable(@Nullable Object value) {
    return value == null ? null : of(value);
  }

  static Transform by(MethodHandle handle) {
    return new ByHandle(handle.asType(Handles.ON_OBJECT));
  }

  default Transform then(Transform next) {
    return new Both(this, next);
  }

  /** The same transform, as a {@link ConstantTransform}. */
  default Transform compiled() throws ReflectiveOperationException {
    try (InputStream template = Transform.class.getResourceAsStream("ConstantTransform.class")) {
      return MethodHandles.lookup()
          .defineHiddenClassWithClassData(requireNonNull(template).readAllBytes(), this, true)
          .lookupClass()
          .asSubclass(Transform.class)
          .getDeclaredConstructor()
          .newInstance();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  record ByHandle(MethodHandle handle) implements Transform {
    @Override
    public Object of(Object value) {
      try {
        return handle.invokeExact(value);
      } catch (RuntimeException | Error e) {
        throw e;
      } catch (Throwable e) {
        throw new UndeclaredThrowableException(e);
      }
    }
  }

  record Both(Transform first, Transform second) implements Transform {
    @Override
    public Object of(Object value) {
      return second.of(first.of(value));
    }
  }

  /** Where a type holds itself. It keeps a value that holds itself from overflowing the stack. */
  final class Recursive implements Transform {
    private static final int MAX_DEPTH = 250;
    private static final ThreadLocal<int[]> DEPTH = ThreadLocal.withInitial(() -> new int[1]);

    private final String name;
    Transform target = NONE;

    Recursive(String name) {
      this.name = name;
    }

    @Override
    public Object of(Object value) {
      int[] depth = DEPTH.get();
      try {
        if (++depth[0] > MAX_DEPTH) {
          throw new IllegalArgumentException(
              "A " + name + " holds itself, or nests more than " + MAX_DEPTH + " deep.");
        }
        return target.of(value);
      } finally {
        depth[0]--;
      }
    }
  }
}
