package dev.reprise.state.collection;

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
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The objects that can change among some values and all that they hold, by identity. */
final class ChangeableParts {
  private static final Pattern FIXED =
      Pattern.compile(
          "java\\.(lang\\.(?!StringBu)\\w+|(math|time|net)\\..*"
              + "|util\\.(UUID|Locale|Currency|Optional\\w*|ImmutableCollections.*|Collections\\$Empty.*))");

  /** What objects of a class hold, and whether they can themselves be changed. */
  private record Shape(List<Field> fields, boolean changes) {}

  private static final ClassValue<Shape> SHAPES =
      new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          boolean isEnum = Enum.class.isAssignableFrom(type);
          for (Class<?> each = type;
              each != null && !isEnum && !each.getModule().isNamed();
              each = each.getSuperclass()) {
            Arrays.stream(each.getDeclaredFields())
                .filter(it -> !Modifier.isStatic(it.getModifiers()) && !it.getType().isPrimitive())
                .filter(Field::trySetAccessible)
                .forEach(fields::add);
          }
          return new Shape(
              fields, !isEnum && !type.isRecord() && !FIXED.matcher(type.getName()).matches());
        }
      };

  private final Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Queue<Object> waiting = new ArrayDeque<>();

  void add(@Nullable Object value) {
    if (value != null && met.add(value)) {
      waiting.add(value);
    }
  }

  /** Whether a change to the value may have been one to these. It looks no further than it must. */
  boolean shareAnyWith(Object value) {
    var other = new ChangeableParts();
    other.add(value);
    List<Object> parts = new ArrayList<>();
    while (!other.waiting.isEmpty()) {
      Object part = other.openNext();
      if (SHAPES.get(part.getClass()).changes) {
        parts.add(part);
      }
    }
    for (int opened = 1; parts.stream().noneMatch(met::contains); opened *= 2) {
      if (waiting.isEmpty()) {
        return false;
      }
      for (int i = 0; i < opened && !waiting.isEmpty(); i++) {
        openNext();
      }
    }
    return true;
  }

  private Object openNext() {
    Object value = waiting.remove();
    switch (value) {
      case Object[] it -> Arrays.stream(it).forEach(this::add);
      case Collection<?> it -> it.forEach(this::add);
      case Map<?, ?> it -> {
        it.keySet().forEach(this::add);
        it.values().forEach(this::add);
      }
      case Optional<?> it -> it.ifPresent(this::add);
      default -> {
        try {
          for (Field field : SHAPES.get(value.getClass()).fields) {
            add(field.get(value));
          }
        } catch (IllegalAccessException e) {
          throw new IllegalStateException(e);
        }
      }
    }
    return value;
  }
}
