package dev.reprise.flink;

import java.io.IOException;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a view in a value of state that may show another part of that value, and so would stop
 * following it once stored. Most views don't tell what they show, but that must have all their
 * elements.
 */
final class StaleViews {
  private static final Pattern WRAPPER =
      Pattern.compile("java\\.util\\.Collections\\$(Unmodifiable|Synchronized)\\w+");

  private static final Set<Class<?>> PLAIN =
      Set.of(
          ArrayList.class,
          LinkedList.class,
          HashSet.class,
          LinkedHashSet.class,
          HashMap.class,
          LinkedHashMap.class);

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
      if ((view.layout().isView || view.layout().showsArray) && showsAny(view, holders)) {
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
  private static boolean showsAny(Part view, List<Part> holders) {
    if (holders.stream().noneMatch(it -> mayShow(view, it))) {
      return false;
    }
    Object wrapped =
        WRAPPER.matcher(view.value.getClass().getName()).matches() ? wrappedBy(view.value) : null;
    return wrapped == null || holders.stream().anyMatch(it -> it.value == wrapped);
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

  /**
   * The collection inside a wrapper from {@link java.util.Collections}, if that shows no other.
   * Java's serialization is the only way to it, and is stopped there.
   */
  private static @Nullable Object wrappedBy(Object view) {
    List<Object> inner = new ArrayList<>();
    try (var out =
        new ObjectOutputStream(OutputStream.nullOutputStream()) {
          {
            enableReplaceObject(true);
          }

          @Override
          protected @Nullable Object replaceObject(Object part) {
            if (WRAPPER.matcher(part.getClass().getName()).matches()) {
              return part;
            }
            inner.add(part);
            return null;
          }
        }) {
      out.writeObject(view);
    } catch (IOException _) {
      return null;
    }
    return inner.size() == 1 && PLAIN.contains(inner.getFirst().getClass())
        ? inner.getFirst()
        : null;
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
