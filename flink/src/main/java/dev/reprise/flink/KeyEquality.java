package dev.reprise.flink;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a class of keys whose {@code equals} leaves out a stored field. Keys go by all of their
 * fields, so two that share their state on Flink's heap would not here. It finds that out by
 * comparing two objects that differ in one field.
 */
final class KeyEquality {
  /** Two values of each type. */
  private static final Map<Class<?>, List<?>> SAMPLES =
      Map.ofEntries(
          Map.entry(String.class, List.of("1", "2")),
          Map.entry(Boolean.class, List.of(false, true)),
          Map.entry(Character.class, List.of('1', '2')),
          Map.entry(Byte.class, List.of((byte) 1, (byte) 2)),
          Map.entry(Short.class, List.of((short) 1, (short) 2)),
          Map.entry(Integer.class, List.of(1, 2)),
          Map.entry(Long.class, List.of(1L, 2L)),
          Map.entry(Float.class, List.of(1f, 2f)),
          Map.entry(Double.class, List.of(1d, 2d)),
          Map.entry(BigDecimal.class, List.of(BigDecimal.ONE, BigDecimal.TWO)),
          Map.entry(UUID.class, List.of(new UUID(0, 1), new UUID(0, 2))),
          Map.entry(Instant.class, List.of(Instant.EPOCH, Instant.ofEpochSecond(1L << 30))),
          Map.entry(LocalDate.class, List.of(LocalDate.EPOCH, LocalDate.of(2001, 2, 3))),
          Map.entry(List.class, List.of(List.of(), List.of("1"))),
          Map.entry(Set.class, List.of(Set.of(), Set.of("1"))),
          Map.entry(Map.class, List.of(Map.of(), Map.of("1", "1"))));

  private final FlinkJob job;
  private final String what;
  private final Set<TypeShape> met = new HashSet<>();

  private KeyEquality(FlinkJob job, String what) {
    this.job = job;
    this.what = what;
  }

  /**
   * @param what names the key for a user
   */
  static void check(FlinkJob job, TypeShape key, String what) {
    new KeyEquality(job, what).check(key);
  }

  private void check(TypeShape key) {
    if (!met.add(key)) {
      return;
    }
    key.arguments().forEach(this::check);
    ClassLayout layout = ClassLayout.of(key.raw());
    if (layout.kind != ClassLayout.Kind.FIELDS
        || Modifier.isAbstract(layout.type.getModifiers())
        || ClassLayout.isAvro(layout.type)
        || job.keyedByAllFields.contains(layout.type)) {
      return;
    }
    for (Field field : layout.fields.values()) {
      if (ignores(layout, field)) {
        throw NotHosted.in(
            field,
            what + " whose equals leaves out what is",
            "equal keys could have separate state, so key by the other fields. If that field is the same in equal keys, add keyingByAllFields(%s.class) to the FlinkJob"
                .formatted(layout.type.getSimpleName()));
      }
      check(key.typeOf(field));
    }
  }

  private static boolean ignores(ClassLayout layout, Field field) {
    try {
      if (samplesOf(field.getType()).size() < 2) {
        return false;
      }
      Object one = sample(layout, null);
      Object other = sample(layout, field);
      // Equal keys have one hash, so a final field that the hash depends on is the same in them.
      return one.equals(other)
          && !(Modifier.isFinal(field.getModifiers()) && one.hashCode() != other.hashCode());
    } catch (ReflectiveOperationException | RuntimeException _) {
      return false; // It does not take the samples.
    }
  }

  private static Object sample(ClassLayout layout, @Nullable Field other)
      throws ReflectiveOperationException {
    Map<String, @Nullable Object> values = new HashMap<>();
    layout.fields.forEach((name, field) -> {
      List<?> samples = samplesOf(field.getType());
      values.put(
          name,
          samples.isEmpty() ? null : field.equals(other) ? samples.getLast() : samples.getFirst());
    });
    return layout.make(values);
  }

  private static List<?> samplesOf(Class<?> type) {
    return type.isEnum()
        ? List.of(type.getEnumConstants())
        : SAMPLES.getOrDefault(TypeShape.of(type).raw(), List.of());
  }
}
