package dev.reprise.engine.graph;

import dev.reprise.api.GenericType;
import dev.reprise.api.StateField;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.SortKeys;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.Set;

/** Refuses a sorted map whose keys have no order, or one that their bytes would not show. */
final class SortedKeyCheck {
  private SortedKeyCheck() {}

  static void check(StateField.OfSortedMap<?, ?> map) {
    check(map, map.keyType());
  }

  /** Release 0.7.0 did not look into a {@link GenericType}, and what it runs must carry on. */
  static void checkAsNew(StateField<?> field) {
    if (field instanceof StateField.OfSortedMap<?, ?> map
        && GenericType.standsForAnother(map.keyType())) {
      check(
          map,
          ((ParameterizedType) map.keyType().getGenericSuperclass()).getActualTypeArguments()[0]);
    }
  }

  private static void check(StateField.OfSortedMap<?, ?> map, Type declared) {
    try {
      SortKeys.of(Codecs.of(map.keyType()).schema());
      refuseOwnOrder(declared, new HashSet<>());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "the keys of the sorted map %s are of %s: %s"
              .formatted(
                  map.name(), GenericType.erasure(map.keyType()).getSimpleName(), e.getMessage()),
          e);
    }
  }

  private static void refuseOwnOrder(Type type, Set<Type> seen) {
    if (type instanceof ParameterizedType generic) {
      refuseOwnOrder(generic.getRawType(), seen);
      for (Type argument : generic.getActualTypeArguments()) {
        refuseOwnOrder(argument, seen);
      }
    } else if (type instanceof Class<?> array && array.isArray()) {
      refuseOwnOrder(array.componentType(), seen);
    } else if (type instanceof Class<?> own
        && Kind.ofScalar(own) == null
        && !own.isEnum()
        && seen.add(own)) {
      if (Comparable.class.isAssignableFrom(own)) {
        throw new IllegalArgumentException(
            own.getSimpleName()
                + " has a compareTo, which state can't call. Use a record without one, whose"
                + " components are what it compares, in that order");
      }
      for (Class<?> at = own;
          at != null && !at.getPackageName().startsWith("java.");
          at = at.getSuperclass()) {
        for (Field field : at.getDeclaredFields()) {
          if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) == 0) {
            refuseOwnOrder(field.getGenericType(), seen);
          }
        }
      }
    }
  }
}
