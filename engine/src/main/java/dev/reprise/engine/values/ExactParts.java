package dev.reprise.engine.values;

import dev.reprise.data.codec.DecodedList;
import dev.reprise.types.MapInKeyOrder;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tests that an object, and what some of its fields hold, have just the classes that {@link
 * ReadingCode} took them to have.
 */
record ExactParts(Class<?> type, List<Field> fields, List<Predicate<Object>> tests)
    implements Predicate<Object> {
  private static final int MOST_DEPTH = 5;

  /** Null if the fields lead too deep, as they do round a cycle. */
  static @Nullable Predicate<Object> of(Class<?> type, Collection<Field> read, boolean looksUp) {
    return of(type, read, looksUp, 0);
  }

  private static @Nullable Predicate<Object> of(
      Class<?> type, Collection<Field> read, boolean looksUp, int depth) {
    if (ReadingCode.isCollection(type)) {
      return looksUp ? ExactParts::isQuietWhenSearched : ExactParts::isQuietWhenCounted;
    }
    List<Field> own =
        read.stream().filter(it -> it.getDeclaringClass().isAssignableFrom(type)).toList();
    List<Predicate<Object>> tests = new ArrayList<>();
    for (Field field : own) {
      var test = depth < MOST_DEPTH ? of(field.getType(), read, looksUp, depth + 1) : null;
      if (test == null || !field.trySetAccessible()) {
        return null;
      }
      tests.add(test);
    }
    return new ExactParts(type, own, tests);
  }

  /** A linked map may move the entry that is got, and a tree may have the pipeline's comparator. */
  private static boolean isQuietWhenSearched(Object collection) {
    Class<?> type = collection.getClass();
    return type == ArrayList.class
        || type == MapInKeyOrder.class
        || type == HashMap.class
        || type == HashSet.class
        || type == LinkedHashSet.class
        || type == DecodedList.class;
  }

  private static boolean isQuietWhenCounted(Object collection) {
    Class<?> type = collection.getClass();
    return isQuietWhenSearched(collection)
        || type == LinkedHashMap.class
        || type == TreeMap.class
        || type == TreeSet.class;
  }

  @Override
  public boolean test(Object value) {
    if (value.getClass() != type) {
      return false;
    }
    try {
      for (int i = 0; i < fields.size(); i++) {
        Object held = fields.get(i).get(value);
        if (held != null && !tests.get(i).test(held)) {
          return false;
        }
      }
      return true;
    } catch (IllegalAccessException _) {
      return false;
    }
  }
}
