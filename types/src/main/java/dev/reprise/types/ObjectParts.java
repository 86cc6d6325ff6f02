package dev.reprise.types;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What any object holds, whether or not its type can be stored. */
final class ObjectParts {
  /** The JDK's classes whose own fields hold nothing that a copy needs. */
  private static final Set<Class<?>> BASES =
      Set.of(
          Object.class,
          Record.class,
          AbstractCollection.class,
          AbstractList.class,
          AbstractSet.class,
          AbstractMap.class);

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          try {
            for (Class<?> at = type; !BASES.contains(at); at = at.getSuperclass()) {
              if (TypeGraph.isJdks(at) || at.isHidden()) {
                return List.of();
              }
              Stream.of(at.getDeclaredFields())
                  .filter(it -> !Modifier.isStatic(it.getModifiers()))
                  .forEach(fields::add);
            }
          } catch (LinkageError _) {
            return List.of(); // A library's class may have fields whose classes are not in the jar.
          }
          // A library's collection may keep its very elements in a transient field.
          boolean hides =
              (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
                  && fields.stream().anyMatch(it -> Modifier.isTransient(it.getModifiers()));
          return !hides && fields.stream().allMatch(Field::trySetAccessible) ? fields : List.of();
        }
      };

  private static final ClassValue<List<Field>> CONSTANTS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          try {
            return Stream.of(type, type.getNestHost())
                .distinct()
                .filter(it -> !TypeGraph.isJdks(it))
                .flatMap(it -> Stream.of(it.getDeclaredFields()))
                .filter(it ->
                    Modifier.isStatic(it.getModifiers()) && Modifier.isFinal(it.getModifiers()))
                .filter(it -> !it.getType().isPrimitive() && it.trySetAccessible())
                .toList();
          } catch (LinkageError _) {
            return List.of();
          }
        }
      };

  private ObjectParts() {}

  /** Empty for a class whose fields can't all be reached. */
  static List<Field> fields(Class<?> type) {
    return FIELDS.get(type);
  }

  /** Whether a class, or the outermost one around that, has it in a static final field. */
  @SuppressWarnings("ReferenceEquality")
  static boolean isConstant(Object value, Class<?> of) throws IllegalAccessException {
    for (Field field : CONSTANTS.get(of)) {
      if (field.getType().isInstance(value) && field.get(null) == value) {
        return true;
      }
    }
    return false;
  }

  /** What an object holds directly, or null if it holds no objects. */
  static @Nullable List<@Nullable Object> of(Object value) {
    List<Field> fields = fields(value.getClass());
    List<@Nullable Object> held = new ArrayList<>();
    try {
      switch (value) {
        case Object[] it -> held.addAll(Arrays.asList(it));
        case Object _ when !fields.isEmpty() -> {
          for (Field field : fields) {
            held.add(Modifier.isTransient(field.getModifiers()) ? null : field.get(value));
          }
        }
        case Optional<?> _ -> {}
        case AtomicReference<?> it -> held.add(it.get());
        case Collection<?> it -> held.addAll(it);
        case Map<?, ?> it -> {
          held.addAll(it.keySet());
          held.addAll(it.values());
        }
        default -> {
          return null;
        }
      }
    } catch (IllegalAccessException e) {
      throw new LinkageError("a field that was opened is closed", e);
    }
    return held;
  }

  /** Whether it refers to more than so many values, not counting what lies within the closed. */
  static boolean exceed(int most, Object value, Predicate<Object> closed) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var waiting = new ArrayDeque<>(List.of(value));
    int count = 0;
    while (!waiting.isEmpty()) {
      Object next = waiting.remove();
      int size = sizeOf(next);
      List<@Nullable Object> held = size > most ? null : of(next);
      count += held == null ? size : held.size();
      if (count > most) {
        return true;
      }
      for (int i = 0; held != null && i < held.size(); i++) {
        Object it = held.get(i);
        if (it != null && !closed.test(it) && seen.add(it)) {
          waiting.add(it);
        }
      }
    }
    return false;
  }

  private static int sizeOf(Object value) {
    return switch (value) {
      case Object[] it -> it.length;
      case Collection<?> it -> it.size();
      case Map<?, ?> it -> it.size();
      default -> 0;
    };
  }

  /**
   * Whether it refers to a wanted object, at any depth. A collection or a map of more than so many
   * is judged by its first entry, so that a large table is not walked for each record.
   */
  static boolean leadTo(
      Predicate<Object> wanted, Object value, int most, Predicate<Object> closed) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var waiting = new ArrayDeque<>(List.of(value));
    while (!waiting.isEmpty()) {
      for (Object it : sample(waiting.remove(), most)) {
        if (it != null && !closed.test(it) && seen.add(it)) {
          if (wanted.test(it)) {
            return true;
          }
          waiting.add(it);
        }
      }
    }
    return false;
  }

  private static List<?> sample(Object value, int most) {
    boolean large = sizeOf(value) > most;
    return switch (value) {
      case Optional<?> it -> it.stream().toList();
      case Collection<?> it when large -> Collections.singletonList(it.iterator().next());
      case Map<?, ?> it when large -> {
        Map.Entry<?, ?> first = it.entrySet().iterator().next();
        yield Arrays.asList(first.getKey(), first.getValue());
      }
      default -> {
        List<@Nullable Object> held = of(value);
        yield held == null ? List.of() : held;
      }
    };
  }
}
