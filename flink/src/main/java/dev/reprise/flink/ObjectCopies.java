package dev.reprise.flink;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.types.Row;
import org.apache.flink.util.CollectionUtil;
import org.jspecify.annotations.Nullable;

/** Copies a record as Flink does between two functions, by way of its text unless that is easy. */
record ObjectCopies(ClassLoader classes, Sharing sharing) {
  /**
   * Flink 2 makes a hashed collection of a POJO's {@code Map} or {@code Set}, and 1.20 does not.
   */
  static final boolean REHASHES =
      TypeInformation.class.getResource(
              "/org/apache/flink/api/java/typeutils/NullableMapTypeInfo.class")
          != null;

  /** Stands for the copy of a part that can be made only by way of its whole text. */
  private static final Object HARD = new Object();

  @SuppressWarnings("unchecked")
  <T> T of(T value) {
    return (T) Objects.requireNonNull(UserCode.get(() -> copy(value, sharing, null, 0)));
  }

  /**
   * @param met the objects so far of the part that Kryo would copy, if the value lies in one
   */
  private @Nullable Object copy(
      @Nullable Object value, Sharing declared, @Nullable Set<Object> met, int depth)
      throws IllegalAccessException {
    if (value == null || TypeShape.isConstant(value.getClass())) {
      return value;
    }
    Sharing how = declared.forClass(value.getClass());
    ClassLayout layout = ClassLayout.of(value.getClass());
    Set<Object> inside = met == null && how == Sharing.KRYO ? SharedObjects.identitySet() : met;
    boolean again = inside != null && layout.hasIdentity && !inside.add(value);
    Object copy =
        again || depth >= ObjectTextWriter.DEEPEST
            ? HARD
            : copyParts(value, layout, how, inside, depth + 1);
    boolean holdsNoOther = layout.scalar != null && !(value instanceof ByteBuffer);
    return copy == HARD && (met == null || (holdsNoOther && !again))
        ? ObjectTextReader.readRecord(ObjectTextWriter.textOf(value, how), classes)
        : copy;
  }

  @SuppressWarnings("unchecked")
  private Object copyParts(
      Object value, ClassLayout layout, Sharing how, @Nullable Set<Object> met, int depth)
      throws IllegalAccessException {
    if (value instanceof Row row && how.rowNames != null) {
      @Nullable Object[] values = RowNames.valuesOf(row, how.rowNames);
      for (int i = 0; i < values.length; i++) {
        values[i] = copy(values[i], how.position(i), null, depth);
      }
      return RowNames.rowOf(row, values, how.rowNames);
    } else if (layout.kind == ClassLayout.Kind.ARRAY) {
      Object copy = Array.newInstance(layout.type.componentType(), Array.getLength(value));
      if (layout.type.componentType().isPrimitive()) {
        System.arraycopy(value, 0, copy, 0, Array.getLength(value));
        return copy;
      }
      for (int i = 0; i < Array.getLength(value); i++) {
        Object element = copy(Array.get(value, i), how.element(i), met, depth);
        if (element == HARD) {
          return HARD;
        }
        Array.set(copy, i, element);
      }
      return copy;
    } else if (!layout.hasBlank() || layout.serializer != null) {
      return HARD;
    }
    Object copy = layout.blank();
    if (layout.kind == ClassLayout.Kind.FIELDS) {
      for (Field field : layout.fields.values()) {
        Sharing its = how.part(field.getName());
        Object part = copy(field.get(value), its, met, depth);
        if (part == HARD) {
          return HARD;
        }
        boolean rehashes = REHASHES && its != Sharing.KRYO;
        field.set(copy, rehashes ? rehashed(field.getType(), part) : part);
      }
    } else if (value instanceof Map<?, ?> map) {
      for (Map.Entry<?, ?> entry : map.entrySet()) {
        Object key = copy(entry.getKey(), how.part(Sharing.KEY), met, depth);
        Object held = copy(entry.getValue(), how.part(Sharing.ELEMENT), met, depth);
        if (key == HARD || held == HARD) {
          return HARD;
        }
        ((Map<@Nullable Object, @Nullable Object>) copy).put(key, held);
      }
    } else {
      for (Object each : (Collection<?>) value) {
        Object element = copy(each, how.part(Sharing.ELEMENT), met, depth);
        if (element == HARD) {
          return HARD;
        }
        ((Collection<@Nullable Object>) copy).add(element);
      }
    }
    return copy;
  }

  /**
   * The capacity is Flink's, since it decides the order in which a schema writes the entries. If
   * that order would differ from one JVM to the next, the collection stays as it is.
   */
  private static @Nullable Object rehashed(Class<?> declared, @Nullable Object part) {
    if (declared == Map.class
        && part instanceof Map<?, ?> map
        && CollectionOrder.haveFixedHashes(map.keySet())) {
      Map<Object, Object> hashed = CollectionUtil.newHashMapWithExpectedSize(map.size());
      map.forEach(hashed::put);
      return hashed;
    } else if (declared == Set.class
        && part instanceof Set<?> set
        && CollectionOrder.haveFixedHashes(set)) {
      Set<Object> hashed = new HashSet<>(set.size());
      hashed.addAll(set);
      return hashed;
    }
    return part;
  }
}
