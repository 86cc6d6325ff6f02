package dev.reprise.types.forks;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.Buffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that are the code's, and so no record's own: those that its functions hold while the
 * pipeline is being defined, and those in its static final fields. Nothing is learnt from records,
 * since a replay starts without the earlier ones.
 */
public final class HeldByCode {
  public static final HeldByCode NOTHING = new HeldByCode(List.of(), 0, _ -> false);

  /** A function may hold a whole network, of which only the nearest objects are looked at. */
  private static final int MOST_OBJECTS = 20_000;

  /** Of those, only so many are measured in depth. */
  private static final int MOST_MEASURED = 2000;

  /** There may be many constants, so each is followed less far. */
  private static final int MOST_BEHIND_A_FIELD = 300;

  /** So many numbers in an array cost as much to copy as one other value. */
  private static final int NUMBERS_PER_VALUE = 16;

  /** A longer array is taken for a table even if it is blank. */
  private static final int LONGEST_BUFFER = 1 << 18;

  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          try {
            return Stream.<Class<?>>iterate(
                    type, it -> !CompiledClasses.isJdks(it), Class::getSuperclass)
                .flatMap(it -> Stream.of(it.getDeclaredFields()))
                .filter(it -> !Modifier.isStatic(it.getModifiers()) && it.trySetAccessible())
                .toList();
          } catch (LinkageError _) {
            return List.of();
          }
        }
      };

  private final Set<Object> captured = identities();
  private final Set<Object> tables = identities();
  private final Set<Object> constants = identities();
  private final Map<Class<?>, List<Field>> unread = new HashMap<>();
  private final boolean hasStatics;
  private final int most;
  private final Predicate<Class<?>> isInitialized;

  /** A table is a collection, map or array of over {@code most} values, at any depth. */
  public HeldByCode(List<?> code, int most, Predicate<Class<?>> isInitialized) {
    this.most = most;
    this.isInitialized = isInitialized;
    var near = new ArrayDeque<Object>(code);
    var inTables = new ArrayDeque<Object>();
    List<Class<?>> classes = new ArrayList<>();
    while (captured.size() < MOST_OBJECTS && !(near.isEmpty() && inTables.isEmpty())) {
      Object next = near.isEmpty() ? inTables.remove() : near.remove();
      if (!captured.add(next)) {
        continue;
      }
      classes.add(next.getClass());
      boolean wide = entries(next) > most;
      if ((wide || (captured.size() < MOST_MEASURED && isLarge(next))) && !isBlank(next)) {
        tables.add(next);
      }
      if (!wide || inTables.size() < MOST_OBJECTS) {
        heldBy(next, MOST_OBJECTS).stream()
            .filter(HeldByCode::mayHold)
            .forEach((wide ? inTables : near)::add);
      }
    }
    StaticFields.near(classes)
        .forEach(
            it -> unread.computeIfAbsent(it.getDeclaringClass(), _ -> new ArrayList<>()).add(it));
    hasStatics = !unread.isEmpty();
  }

  /** Whether it is a table, or a cache or service that is made for several threads. */
  public boolean isReferenceData(Object value, boolean inSmallObject) {
    // An object's size leaves out the numbers in its arrays.
    boolean mayBeLarge = !inSmallObject || value.getClass().isArray() || value instanceof Buffer;
    return tables.contains(value)
        || (Locks.guard(value.getClass()) && contains(value))
        || (mayBeLarge && hasStatics && isLarge(value) && isStatic(value));
  }

  public boolean contains(Object value) {
    return captured.contains(value) || (hasStatics && isStatic(value));
  }

  private synchronized boolean isStatic(Object value) {
    // To read a field of any other class would initialize that before the code does.
    for (var each = unread.entrySet().iterator(); each.hasNext(); ) {
      var fields = each.next();
      if (isInitialized.test(fields.getKey())) {
        fields.getValue().forEach(it -> addConstants(read(it, null)));
        each.remove();
      }
    }
    return constants.contains(value);
  }

  /** Follows only what can't change, so it finds the same whenever it looks. */
  private void addConstants(@Nullable Object root) {
    var waiting = new ArrayDeque<>(Stream.ofNullable(root).filter(HeldByCode::mayHold).toList());
    for (int left = MOST_BEHIND_A_FIELD; left > 0 && !waiting.isEmpty(); left--) {
      Object next = waiting.remove();
      constants.add(next);
      Stream<?> held =
          next.getClass().getName().startsWith("java.util.ImmutableCollections$")
                  && entries(next) < left
              ? heldBy(next, left).stream()
              : FIELDS.get(next.getClass()).stream()
                  .filter(it -> Modifier.isFinal(it.getModifiers()))
                  .map(it -> read(it, next));
      held.filter(it -> it != null && mayHold(it)).forEach(waiting::add);
    }
  }

  private boolean isLarge(Object value) {
    if (value instanceof Buffer it) {
      return it.capacity() > LONGEST_BUFFER;
    }
    if (!(value instanceof Collection || value instanceof Map || value.getClass().isArray())) {
      return false;
    }
    Set<Object> seen = identities();
    var waiting = new ArrayDeque<>(List.of(value));
    for (int count = 0; !waiting.isEmpty(); ) {
      Object next = waiting.remove();
      int entries = entries(next);
      List<Object> held = entries > most ? List.of() : heldBy(next, most);
      count += Math.min(Math.max(entries, held.size()), most + 1);
      if (count > most) {
        return true;
      }
      for (Object it : held) {
        if (mayHold(it) && seen.add(it)) {
          waiting.add(it);
        }
      }
    }
    return false;
  }

  /** An array with nothing in it yet may be a buffer that is filled for each record. */
  private static boolean isBlank(Object value) {
    Class<?> element = value.getClass().componentType();
    if (value instanceof Object[] rows) {
      // Only an array of objects could hold itself.
      return Stream.of(rows)
          .allMatch(it -> it == null || (element != null && element.isArray() && isBlank(it)));
    }
    return element != null
        && Array.getLength(value) <= LONGEST_BUFFER
        && Objects.deepEquals(value, Array.newInstance(element, Array.getLength(value)));
  }

  private static boolean mayHold(Object value) {
    return value instanceof Collection
        || value instanceof Map
        || value instanceof Buffer
        || value instanceof Optional
        || value instanceof AtomicReference
        || value.getClass().isArray()
        || !CompiledClasses.isJdks(value.getClass());
  }

  private static int entries(Object value) {
    try {
      return switch (value) {
        case Object[] it -> it.length;
        case Collection<?> it -> it.size();
        case Map<?, ?> it -> it.size();
        default -> value.getClass().isArray() ? Array.getLength(value) / NUMBERS_PER_VALUE : 0;
      };
    } catch (RuntimeException | LinkageError _) {
      return 0;
    }
  }

  /** Of a collection, only the first so many. */
  private static List<Object> heldBy(Object value, int most) {
    boolean stock = CompiledClasses.isJdks(value.getClass());
    List<Object> held = new ArrayList<>();
    try {
      Iterable<?> all =
          switch (value) {
            case Object[] it -> Arrays.asList(it);
            case Collection<?> it when stock -> it;
            case Map<?, ?> it when stock -> it.values();
            case Optional<?> it -> it.stream().toList();
            case AtomicReference<?> it -> Collections.singleton(it.get());
            default -> FIELDS.get(value.getClass()).stream().map(it -> read(it, value)).toList();
          };
      for (var each = all.iterator(); held.size() < most && each.hasNext(); ) {
        Object it = each.next();
        if (it != null) {
          held.add(it);
        }
      }
      return held;
    } catch (RuntimeException | LinkageError _) {
      return held; // A table behind what can't be looked into is copied like a record's own.
    }
  }

  private static @Nullable Object read(Field field, @Nullable Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new LinkageError("a field that was opened is closed", e);
    }
  }

  private static Set<Object> identities() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
