package dev.reprise.effects;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** All that one class's static fields reach at one moment. Taking it runs no pipeline's code. */
final class StaticValues {
  private static final int MOST_VALUES = 100_000;

  /** The JDK's classes whose objects never change. */
  private static final Pattern CONSTANT =
      Pattern.compile(
          "java\\.lang\\.(Object|Class|String)|java\\.math\\.\\w+|java\\.net\\.URI"
              + "|java\\.time\\.(\\w+|format\\.DateTimeFormatter)"
              + "|java\\.util\\.(Locale|UUID|Currency|HexFormat|Base64\\$\\w+coder|regex\\.Pattern)");

  /** The JDK's collections that hold nothing but what they show. A view may hide any code. */
  private static final Pattern PLAIN_COLLECTION =
      Pattern.compile(
          "java\\.util\\.(ImmutableCollections\\$\\w+|Collections\\$(Empty|Singleton)\\w+"
              + "|(Arrays\\$)?ArrayList|(Linked)?Hash(Map|Set)|Tree(Map|Set)|EnumMap|\\w+EnumSet)");

  private static final Set<Class<?>> BOXES =
      Set.of(
          Boolean.class,
          Byte.class,
          Character.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class);

  private static final Set<Class<?>> STATELESS_BASES =
      Set.of(Object.class, Record.class, Enum.class, Number.class);

  /** In the order of a breadth-first walk. */
  private final List<@Nullable Object> values = new ArrayList<>();

  private StaticValues() {}

  /** Null if the fields reach too much, or an object that can't be looked into. */
  static @Nullable StaticValues of(Class<?> initialized) {
    var taken = new StaticValues();
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    try {
      taken.addFields(initialized, null);
      for (int next = 0; next < taken.values.size(); next++) {
        Object value = taken.values.get(next);
        if (value != null && !isConstant(value) && seen.add(value) && !taken.addParts(value)) {
          return null;
        } else if (taken.values.size() > MOST_VALUES) {
          return null;
        }
      }
      return taken;
    } catch (IllegalAccessException | RuntimeException | LinkageError _) {
      return null;
    }
  }

  /** The JDK's loggers are the whole process's, so fresh classes would get the same ones. */
  private static boolean isConstant(Object value) {
    Class<?> type = value.getClass();
    return isJdks(type)
        && (value instanceof String
            || BOXES.contains(type)
            || value instanceof Enum
            || value instanceof Charset
            || value instanceof Path
            || value instanceof System.Logger
            || value instanceof java.util.logging.Logger
            || CONSTANT.matcher(type.getName()).matches());
  }

  private static boolean isJdks(Class<?> type) {
    return type.getModule().isNamed();
  }

  /** Adds what an object holds, and says whether that is all there is to it. */
  private boolean addParts(Object whole) throws IllegalAccessException {
    Class<?> type = whole.getClass();
    if (type.isArray()) {
      for (int i = 0; i < Math.min(Array.getLength(whole), MOST_VALUES); i++) {
        values.add(Array.get(whole, i));
      }
      return true;
    } else if (PLAIN_COLLECTION.matcher(type.getName()).matches()) {
      return addElements(whole);
    }
    for (; !isJdks(type); type = type.getSuperclass()) {
      addFields(type, whole);
    }
    return STATELESS_BASES.contains(type);
  }

  private boolean addElements(Object whole) {
    if (whole instanceof Map<?, ?> map) {
      values.add(map instanceof SortedMap<?, ?> sorted ? sorted.comparator() : null);
      values.add(map.size());
      values.addAll(map.keySet());
      values.addAll(map.values());
    } else if (whole instanceof Collection<?> all) {
      values.add(all instanceof SortedSet<?> sorted ? sorted.comparator() : null);
      values.add(all.size());
      values.addAll(all);
    }
    return whole instanceof Map || whole instanceof Collection;
  }

  /** Adds the fields of an object, or with null the static ones. */
  private void addFields(Class<?> type, @Nullable Object of) throws IllegalAccessException {
    for (Field field : type.getDeclaredFields()) {
      if (Modifier.isStatic(field.getModifiers()) == (of == null)) {
        field.setAccessible(true);
        values.add(field.get(of));
      }
    }
  }

  /** Whether the very same objects, and equal numbers, are in the same places. */
  @SuppressWarnings("ReferenceEquality")
  boolean areSameAs(@Nullable StaticValues later) {
    if (later == null || later.values.size() != values.size()) {
      return false;
    }
    for (int i = 0; i < values.size(); i++) {
      Object was = values.get(i);
      Object is = later.values.get(i);
      if (was != is && (was == null || !BOXES.contains(was.getClass()) || !was.equals(is))) {
        return false;
      }
    }
    return true;
  }
}
