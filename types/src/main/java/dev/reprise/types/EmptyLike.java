package dev.reprise.types;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes an empty collection that can stand wherever another does, or null if none is known. */
@SuppressWarnings({"unchecked", "rawtypes"})
final class EmptyLike {
  private static final ClassValue<Boolean> FROZEN =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type.getName().startsWith("java.util.ImmutableCollections$")
              || (AbstractList.class.isAssignableFrom(type)
                  && Stream.of(type.getMethods())
                      .filter(it -> it.getName().matches("set|add|remove"))
                      .allMatch(it -> it.getDeclaringClass().isAssignableFrom(AbstractList.class)));
        }
      };

  private static final ClassValue<Boolean> OPEN_VIEW =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          if (type == ConcurrentHashMap.KeySetView.class) {
            return true;
          }
          return (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
              && (type.getPackageName().equals("java.util")
                  || type.getNestHost() == MapInKeyOrder.class)
              && !Modifier.isPublic(type.getModifiers())
              && !type.getName()
                  .matches(".*(Unmodifiable|Immutable|Empty|Singleton|Copies|EnumSet).*");
        }
      };

  private static final ClassValue<Map<String, Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected Map<String, Field> computeValue(Class<?> type) {
          return ClosedFields.all(type).stream()
              .collect(toMap(Field::getName, it -> it, (own, _) -> own));
        }
      };

  private EmptyLike() {}

  /** Whether it is the JDK's, or stands for one of the JDK's in a decoded value. */
  static boolean isStock(Class<?> type) {
    return CompiledClasses.isJdks(type) || type.getNestHost() == MapInKeyOrder.class;
  }

  /** Whether its class is known to allow no change. */
  static boolean isFrozen(Collection<?> value) {
    return FROZEN.get(value.getClass());
  }

  /** Whether it is one of the JDK's views, through which code can change what lies behind it. */
  static boolean isOpenView(Object value) {
    return OPEN_VIEW.get(value.getClass());
  }

  /** Whether it may be such a view, or an entry, of an instance of the class. */
  static boolean mayShow(Object value, Class<?> type) {
    if (value instanceof Map.Entry && isStock(value.getClass())) {
      return Map.class.isAssignableFrom(type) && ObjectParts.fields(value.getClass()).isEmpty();
    }
    return isOpenView(value)
        && (value instanceof List
            ? type.isArray() || Collection.class.isAssignableFrom(type)
            : Map.class.isAssignableFrom(type) || Collection.class.isAssignableFrom(type));
  }

  /** The set, or the keys of the map, that one of the wrappers of {@code Collections} hides. */
  private static Object behind(Object value) {
    if (value.getClass().getNestHost() == Collections.class) {
      for (Field field : ClosedFields.all(value.getClass())) {
        Object held = field.getName().matches("[cm]") ? ClosedFields.get(field, value) : null;
        if (held != null) {
          return behind(held instanceof Map<?, ?> map ? map.keySet() : held);
        }
      }
    }
    return value;
  }

  @SuppressWarnings("JdkObsolete") // It makes what it was given.
  static @Nullable Collection<@Nullable Object> collection(Collection<?> value) {
    if (hasOwnClone(value)
        && cloneOrSame(value) instanceof Collection clone
        && isNew(clone, value)) {
      clone.clear();
      return withTableOf(value, clone);
    }
    Collection concurrent = concurrent(value);
    if (concurrent != null && concurrent.getClass() == value.getClass()) {
      return withTableOf(value, concurrent);
    }
    Collection plain =
        switch (value) {
          case PriorityQueue<?> it -> new PriorityQueue<>(it.comparator());
          case PriorityBlockingQueue<?> it -> new PriorityBlockingQueue<>(1, it.comparator());
          case SortedSet<?> it -> new TreeSet<>(it.comparator());
          case Set<?> _ -> setLike(behind(value));
          case Deque<?> _ -> new LinkedList<>();
          case Queue<?> _ -> null;
          default -> new ArrayList<>();
        };
    return standsFor(plain, value) ? plain : (Collection) constructed(value);
  }

  /** Those that no constructor without parameters would make alike. */
  private static @Nullable Collection<?> concurrent(Collection<?> value) {
    return switch (value) {
      case ConcurrentHashMap.KeySetView<?, ?> _ -> ConcurrentHashMap.newKeySet();
      case ArrayBlockingQueue<?> it -> new ArrayBlockingQueue<>(capacity(it));
      case LinkedBlockingQueue<?> it -> new LinkedBlockingQueue<>(capacity(it));
      case LinkedBlockingDeque<?> it -> new LinkedBlockingDeque<>(capacity(it));
      default -> null;
    };
  }

  private static int capacity(BlockingQueue<?> queue) {
    return Math.clamp((long) queue.size() + queue.remainingCapacity(), 1, Integer.MAX_VALUE);
  }

  private static Set<?> setLike(Object set) {
    if (set instanceof SortedSet<?> it) {
      return new TreeSet<>(it.comparator());
    }
    return set.getClass().getNestHost() == IdentityHashMap.class
        ? Collections.newSetFromMap(new IdentityHashMap<>())
        : new LinkedHashSet<>();
  }

  static @Nullable Map<@Nullable Object, @Nullable Object> map(Map<?, ?> value) {
    if (value instanceof MapInKeyOrder) {
      return new MapInKeyOrder();
    }
    if (hasOwnClone(value) && cloneOrSame(value) instanceof Map clone && isNew(clone, value)) {
      clone.clear();
      return withTableOf(value, clone);
    } else if (value.getClass() == ConcurrentHashMap.class) {
      return withTableOf(value, new ConcurrentHashMap());
    }
    Map plain =
        value instanceof SortedMap<?, ?> it
            ? new TreeMap<>((Comparator) it.comparator())
            : new LinkedHashMap<>();
    return value instanceof CopyOfView || standsFor(plain, value)
        ? plain
        : (Map) constructed(value);
  }

  /** The order of a hashed collection follows from the length of its table. */
  private static <T> T withTableOf(Object value, T empty) {
    Class<?> type = empty.getClass();
    if (type == HashSet.class || type == ConcurrentHashMap.KeySetView.class) {
      Field map = field(type, "map");
      withTableOf(
          requireNonNull(ClosedFields.get(map, value)),
          requireNonNull(ClosedFields.get(map, empty)));
    } else if ((type == HashMap.class || type == ConcurrentHashMap.class)
        && type.isInstance(value)
        && ClosedFields.get(field(type, "table"), value) instanceof Object[] table) {
      ClosedFields.set(
          field(type, "table"),
          empty,
          Array.newInstance(table.getClass().getComponentType(), table.length));
      // It must not grow as it is filled, though the original may be just past its limit.
      ClosedFields.set(
          field(type, type == HashMap.class ? "threshold" : "sizeCtl"),
          empty,
          Math.max(table.length - table.length / 4, ((Map<?, ?>) value).size()));
    }
    return empty;
  }

  private static Field field(Class<?> type, String name) {
    return requireNonNull(FIELDS.get(type).get(name));
  }

  /** A subclass's clone shares its fields, and a view's shares the collection behind it. */
  private static boolean hasOwnClone(Object value) {
    Class<?> type = value.getClass();
    return value instanceof Cloneable
        && CompiledClasses.isJdks(type)
        && (Modifier.isPublic(type.getModifiers()) || value instanceof EnumSet);
  }

  /** Only the JDK's own clones are known to share nothing with their originals. */
  static Object cloneOrSame(Object value) {
    try {
      var clone = value.getClass().getMethod("clone");
      return CompiledClasses.isJdks(clone.getDeclaringClass()) ? clone.invoke(value) : value;
    } catch (ReflectiveOperationException _) {
      return value;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isNew(Object clone, Object value) {
    return clone != value;
  }

  /** A class of the JDK's that nobody else can construct is known only by its interfaces. */
  private static boolean standsFor(@Nullable Object plain, Object value) {
    Class<?> type = value.getClass();
    return plain != null
        && (type == plain.getClass()
            || isOpenView(value)
            || (type.getConstructors().length == 0 && isStock(type)));
  }

  private static @Nullable Object constructed(Object value) {
    try {
      return CompiledClasses.isJdks(value.getClass())
          ? value.getClass().getConstructor().newInstance()
          : null;
    } catch (ReflectiveOperationException _) {
      return null;
    }
  }
}
