package dev.reprise.types;

import java.lang.invoke.MethodType;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.Comparator;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The order of a set or map that may have been sorted or hashed, which its bytes don't say. It is
 * the keys' own, but like a hash table it may be asked for null or for an object of another class.
 */
enum KeyOrder implements Comparator<@Nullable Object> {
  NATURAL;

  private static final Set<Class<?>> SUITED =
      Set.of(
          String.class,
          BigInteger.class,
          UUID.class,
          Instant.class,
          Duration.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetDateTime.class,
          ZonedDateTime.class,
          Year.class,
          YearMonth.class,
          MonthDay.class);

  /** Whether a sorted table takes just those keys for one that a hash table does. */
  static boolean suits(Class<?> key) {
    return key.isEnum()
        || SUITED.contains(key)
        || MethodType.methodType(key).unwrap().returnType().isPrimitive();
  }

  @Override
  @SuppressWarnings("unchecked")
  public int compare(@Nullable Object a, @Nullable Object b) {
    if (a instanceof String one && b instanceof String other) {
      return one.compareTo(other);
    }
    if (a == null || b == null) {
      return Boolean.compare(a != null, b != null);
    }
    return classOf(a) == classOf(b) && a instanceof Comparable
        ? ((Comparable<Object>) a).compareTo(b)
        : classOf(a).getName().compareTo(classOf(b).getName());
  }

  private static Class<?> classOf(Object key) {
    return key instanceof Enum<?> it ? it.getDeclaringClass() : key.getClass();
  }
}
