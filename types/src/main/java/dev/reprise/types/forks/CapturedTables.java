package dev.reprise.types.forks;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the large collections that a pipeline's functions hold while it is being defined. No record
 * exists then, so none of them is a record's own, and a replay finds the same ones.
 */
public final class CapturedTables {
  /** A function may hold a whole network, of which only the nearest objects are looked at. */
  private static final int MOST_OBJECTS = 20_000;

  private CapturedTables() {}

  /** By identity, those that have more than so many entries. */
  public static Set<Object> in(Object code, int most) {
    Set<Object> tables = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var waiting = new ArrayDeque<>(List.of(code));
    for (int left = MOST_OBJECTS; left > 0 && !waiting.isEmpty(); left--) {
      Object next = waiting.remove();
      try {
        if (entries(next) > most) {
          tables.add(next);
          continue;
        }
        for (Object it : heldBy(next)) {
          if (it != null && mayHold(it) && seen.add(it)) {
            waiting.add(it);
          }
        }
      } catch (IllegalAccessException | RuntimeException | LinkageError _) {
        // A table behind an object that can't be looked into is copied like a record's own.
      }
    }
    return tables;
  }

  private static boolean mayHold(Object value) {
    return value instanceof Collection
        || value instanceof Map
        || value instanceof Object[]
        || (!value.getClass().isArray() && !CompiledClasses.isJdks(value.getClass()));
  }

  private static int entries(Object value) {
    return switch (value) {
      case Object[] it -> it.length;
      case Collection<?> it -> it.size();
      case Map<?, ?> it -> it.size();
      default -> 0;
    };
  }

  private static boolean isStock(Object value) {
    return CompiledClasses.isJdks(value.getClass());
  }

  private static List<@Nullable Object> heldBy(Object value) throws IllegalAccessException {
    List<@Nullable Object> held = new ArrayList<>();
    switch (value) {
      case Object[] it -> held.addAll(Arrays.asList(it));
      case Collection<?> it when isStock(it) -> held.addAll(it);
      case Map<?, ?> it when isStock(it) -> held.addAll(it.values());
      default -> {
        for (Class<?> type = value.getClass();
            !CompiledClasses.isJdks(type);
            type = type.getSuperclass()) {
          for (Field field : type.getDeclaredFields()) {
            if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
              held.add(field.get(value));
            }
          }
        }
      }
    }
    return held;
  }
}
