package dev.reprise.flink;

import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The places of the lists in a type that is stored as Reprise's types are. Each comes back as an
 * {@link ArrayList}, so one that would then behave otherwise is refused.
 */
final class PlainLists {
  private static final PlainLists NONE = new PlainLists(null, Map.of());

  /** Lists that only hold their elements, whether or not they can be changed. */
  private static final Pattern ORDINARY =
      Pattern.compile(
          "java\\.util\\.[^.]*|kotlin\\.collections\\..*|dev\\.reprise\\.(types|data)\\..*"
              + "|.*\\.common\\.collect\\.\\w*ImmutableList.*"
              + "|com\\.google\\.protobuf\\..*|org\\.apache\\.avro\\..*");

  private static final ClassValue<Boolean> IS_ORDINARY =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return ORDINARY.matcher(type.getName()).matches()
              || (addsNothing(type) && get(type.getSuperclass()));
        }
      };

  /** If this is a list, those in its elements. */
  private final @Nullable PlainLists elements;

  private final Map<Field, PlainLists> fields;

  private PlainLists(@Nullable PlainLists elements, Map<Field, PlainLists> fields) {
    this.elements = elements;
    this.fields = fields;
  }

  static PlainLists of(TypeShape shape) {
    return of(shape, Set.of());
  }

  private static PlainLists of(TypeShape shape, Set<TypeShape> outer) {
    if (List.class.isAssignableFrom(shape.raw()) && shape.arguments().size() == 1) {
      return new PlainLists(of(shape.arguments().getFirst(), outer), Map.of());
    } else if (outer.contains(shape)
        || ClassLayout.of(shape.raw()).kind != ClassLayout.Kind.FIELDS) {
      return NONE;
    }
    Set<TypeShape> inside = new HashSet<>(outer);
    inside.add(shape);
    Map<Field, PlainLists> fields = new LinkedHashMap<>();
    for (Field field : ClassLayout.of(shape.raw()).fields.values()) {
      PlainLists its = of(shape.typeOf(field), inside);
      if (!its.isEmpty()) {
        fields.put(field, its);
      }
    }
    return new PlainLists(null, fields);
  }

  /** As with a subclass that is made only to fill it. */
  private static boolean addsNothing(Class<?> type) {
    return !ClassLayout.isJdks(type)
        && Stream.<Member>concat(
                Stream.of(type.getDeclaredMethods()), Stream.of(type.getDeclaredFields()))
            .allMatch(it -> it.isSynthetic() || Modifier.isStatic(it.getModifiers()));
  }

  boolean isEmpty() {
    return elements == null && fields.isEmpty();
  }

  /** Precedes the storing of a value in state. */
  void check(Object value) {
    if (!isEmpty() && hasView(value, null)) {
      StaleViews.refuseIn(value);
    }
  }

  private boolean hasView(@Nullable Object value, @Nullable Field field) {
    if (value == null) {
      return false;
    }
    boolean found = false;
    if (elements != null) {
      if (!IS_ORDINARY.get(value.getClass())) {
        throw NotHosted.in(
            field,
            "a " + value.getClass().getName(),
            "it would come back as an ArrayList, so store one, or give the state a type with"
                + " asText()");
      }
      found =
          value.getClass() != ArrayList.class
              && ClassLayout.isJdks(value.getClass())
              && ClassLayout.of(value.getClass()).isView;
      if (!elements.isEmpty()) {
        for (Object element : (List<?>) value) {
          found |= elements.hasView(element, field);
        }
      }
    }
    for (Map.Entry<Field, PlainLists> each : fields.entrySet()) {
      found |= each.getValue().hasView(ClassLayout.valueOf(each.getKey(), value), each.getKey());
    }
    return found;
  }
}
