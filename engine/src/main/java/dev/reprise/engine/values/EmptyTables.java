package dev.reprise.engine.values;

import dev.reprise.data.bytes.Unchecked;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads how often a hash table has gained or lost an entry. An empty one's iterator shows that
 * there was no such change only by throwing, which takes several microseconds.
 */
final class EmptyTables {
  private static final @Nullable MethodHandle CHANGES =
      getter(HashMap.class, "modCount", int.class);
  private static final @Nullable MethodHandle TABLE = getter(HashSet.class, "map", Object.class);

  private EmptyTables() {}

  private static @Nullable MethodHandle getter(Class<?> owner, String field, Class<?> type) {
    try {
      return Unchecked.ALLOWED
          ? Unchecked.getter(owner.getDeclaredField(field))
              .asType(MethodType.methodType(type, Object.class))
          : null;
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }

  /** Takes a HashMap or a HashSet. Returns null if this JVM does not show the count. */
  static @Nullable Integer changes(Object table) {
    if (CHANGES == null || TABLE == null) {
      return null;
    }
    try {
      Object map = table instanceof Map ? table : (Object) TABLE.invokeExact(table);
      return (int) CHANGES.invokeExact(map);
    } catch (Throwable e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
