package dev.reprise.flink;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a view in a value of state that may show another part of that value, and so would stop
 * following it once stored. Nothing tells what a view shows, but that must have all its elements.
 */
final class StaleViews {
  private record Part(Object value, @Nullable Field field) {
    ClassLayout layout() {
      return ClassLayout.of(value.getClass());
    }

    /** Its elements, or its keys and values, or the values of its fields. */
    Collection<?> contents() {
      return switch (value) {
        case Collection<?> it -> it;
        case Map<?, ?> it -> Stream.concat(it.keySet().stream(), it.values().stream()).toList();
        case Optional<?> it -> it.stream().toList();
        default -> layout().partsOf(value);
      };
    }
  }

  private StaleViews() {}

  static void refuseIn(Object value) {
    List<Part> holders = holdersIn(value);
    for (Part view : holders) {
      if ((view.layout().isView || view.layout().showsArray)
          && holders.stream().anyMatch(it -> mayShow(view, it))) {
        throw refusal(view.value.getClass(), view.field);
      }
    }
  }

  static IllegalArgumentException refusal(Class<?> view, @Nullable Field field) {
    return NotHosted.in(
        field,
        "a view of a collection, a %s,".formatted(view.getName()),
        "store a copy, or make the view where you use it");
  }

  private static List<Part> holdersIn(Object value) {
    List<Part> holders = new ArrayList<>();
    Set<Object> met = SharedObjects.identitySet();
    Deque<Part> left = new ArrayDeque<>(List.of(new Part(value, null)));
    for (Part part; (part = left.poll()) != null; ) {
      ClassLayout layout = part.layout();
      if (TypeShape.isConstant(layout.type) || !met.add(part.value)) {
        continue;
      } else if (layout.mayBeViewed) {
        holders.add(part);
      }
      List<Field> fields = List.copyOf(layout.fields.values());
      int index = 0;
      for (Object inner : part.contents()) {
        Field field = index < fields.size() ? fields.get(index++) : part.field;
        if (inner != null) {
          left.add(new Part(inner, field));
        }
      }
    }
    return holders;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean mayShow(Part view, Part other) {
    Collection<?> shown = view.contents();
    Collection<?> held = other.contents();
    if (view.value == other.value || other.layout().isView) {
      return false;
    } else if (view.layout().showsArray) {
      return other.value instanceof Object[]
          && !shown.isEmpty()
          && shown.size() == held.size()
          && hasAll(held, shown);
    }
    boolean isList = view.value instanceof List;
    return (isList ? other.value instanceof List : !(other.value instanceof Object[]))
        && (shown.isEmpty() ? held.isEmpty() : hasAll(held, shown));
  }

  /** Equal constants count as one, since a replay may have them as one object or as two. */
  private static boolean hasAll(Collection<?> held, Collection<?> shown) {
    Set<Object> constants = new HashSet<>();
    Set<Object> objects = SharedObjects.identitySet();
    Function<Object, Set<Object>> setFor =
        it -> TypeShape.isConstant(it.getClass()) ? constants : objects;
    held.stream().filter(Objects::nonNull).forEach(it -> setFor.apply(it).add(it));
    return shown.stream()
        .filter(Objects::nonNull)
        .allMatch(it -> it instanceof Map.Entry || setFor.apply(it).contains(it));
  }
}
