package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.CharArrayWriter;
import java.io.StringWriter;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.CharBuffer;
import java.nio.DoubleBuffer;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;
import java.nio.LongBuffer;
import java.nio.ShortBuffer;
import java.util.AbstractCollection;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.EnumMap;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.Stack;
import java.util.StringJoiner;
import java.util.StringTokenizer;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.Vector;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.stream.Stream;
import java.util.zip.Adler32;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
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

  /** Those whose fields are all that they hold, and that have no other way to be copied. */
  private static final Set<Class<?>> PLAIN =
      Set.of(
          Random.class,
          SplittableRandom.class,
          StringJoiner.class,
          StringTokenizer.class,
          StringWriter.class,
          CharArrayWriter.class,
          ByteArrayInputStream.class,
          ByteArrayOutputStream.class,
          CRC32.class,
          CRC32C.class,
          Adler32.class,
          AbstractMap.SimpleEntry.class,
          AbstractMap.SimpleImmutableEntry.class,
          Map.entry(0, 0).getClass(),
          AtomicReferenceArray.class,
          Collections.asLifoQueue(new ArrayDeque<>()).getClass(),
          CharBuffer.wrap("").getClass(),
          CharBuffer.allocate(0).getClass(),
          ShortBuffer.allocate(0).getClass(),
          IntBuffer.allocate(0).getClass(),
          LongBuffer.allocate(0).getClass(),
          FloatBuffer.allocate(0).getClass(),
          DoubleBuffer.allocate(0).getClass(),
          Matcher.class,
          Objects.requireNonNullElse(
              Class.forName(Matcher.class.getModule(), "java.util.regex.IntHashSet"), Void.class));

  /** The collections whose contents can move to another instance. */
  private static final Set<Class<?>> EXTENSIBLE =
      Set.of(
          ArrayList.class,
          LinkedList.class,
          ArrayDeque.class,
          PriorityQueue.class,
          Vector.class,
          Stack.class,
          HashSet.class,
          LinkedHashSet.class,
          TreeSet.class,
          HashMap.class,
          LinkedHashMap.class,
          TreeMap.class,
          EnumMap.class,
          ConcurrentHashMap.class);

  /**
   * A class's fields, or none if they can't all be reached.
   *
   * @param collection the JDK's collection that it extends, whose fields are left out
   */
  private record Layout(List<Field> fields, @Nullable Class<?> collection) {
    static final Layout CLOSED = new Layout(List.of(), null);
  }

  private static final ClassValue<Layout> LAYOUTS =
      new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
          if (type.getNestHost() == MapInKeyOrder.class) {
            return Layout.CLOSED;
          }
          List<Field> fields = new ArrayList<>();
          Class<?> base = type;
          try {
            for (; !CompiledClasses.isJdks(base); base = base.getSuperclass()) {
              ClosedFields.declared(base).forEach(fields::add);
            }
          } catch (LinkageError _) {
            return Layout
                .CLOSED; // A library's class may have fields whose classes are not in the jar.
          }
          if (type.isHidden() || !fields.stream().allMatch(Field::trySetAccessible)) {
            return Layout.CLOSED;
          }
          if (base != type && EXTENSIBLE.contains(base)) {
            return new Layout(fields, base);
          }
          if (PLAIN.contains(base)) {
            fields.addAll(ClosedFields.all(base));
            return new Layout(fields, null);
          }
          // A library's collection may keep its very elements in a transient field.
          boolean hides =
              (Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type))
                  && fields.stream().anyMatch(it -> Modifier.isTransient(it.getModifiers()));
          return !hides && BASES.contains(base) ? new Layout(fields, null) : Layout.CLOSED;
        }
      };

  private static final ClassValue<List<Field>> CONSTANTS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          try {
            return Stream.of(type, type.getNestHost())
                .distinct()
                .filter(it -> !CompiledClasses.isJdks(it))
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

  /** The iterators of the JDK's collections, whose fields say only where they are. */
  private static final ClassValue<Boolean> CURSOR =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          Class<?> host = type.getNestHost();
          return CompiledClasses.isJdks(type)
              && (Iterator.class.isAssignableFrom(type) || Enumeration.class.isAssignableFrom(type))
              && host != ArrayBlockingQueue.class // It keeps a list of its iterators.
              && (Collection.class.isAssignableFrom(host)
                  || Map.class.isAssignableFrom(host)
                  || host.getName().matches("java\\.util\\.(Arrays|(Immutable)?Collections)"));
        }
      };

  private ObjectParts() {}

  static boolean isCursor(Object value) {
    return CURSOR.get(value.getClass());
  }

  /** Empty for a class whose fields can't all be reached. */
  static List<Field> fields(Class<?> type) {
    return LAYOUTS.get(type).fields;
  }

  /** The JDK's collection that its class extends, if it can be copied as that and its fields. */
  static @Nullable Class<?> extended(Object value) {
    return LAYOUTS.get(value.getClass()).collection;
  }

  /** A transient field is no stored part of an object, but a collection's may be its index. */
  static boolean isPassedOver(Field field, Object value) {
    return Modifier.isTransient(field.getModifiers()) && extended(value) == null;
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

  /** Whether it is one of the JDK's collections that may only show another. */
  static boolean isView(Object value) {
    Class<?> type = value.getClass();
    return (value instanceof Collection || value instanceof Map)
        && type.getPackageName().equals("java.util")
        && !Modifier.isPublic(type.getModifiers())
        && !type.getName().matches(".*(Immutable|Singleton|Copies|Arrays).*");
  }

  /** All that an object points to, also by the fields that a copy passes over. */
  static List<Object> ties(Object value, int most) {
    if (value instanceof CopyOfView it) {
      return ties(new ArrayList<>(it.values()), most); // It keeps its original only to find keys.
    }
    if (value instanceof Object[] it) {
      return Stream.of(it).limit(most).filter(Objects::nonNull).toList();
    }
    Class<?> type = value.getClass();
    try {
      List<Field> fields = isView(value) ? ClosedFields.all(type) : fields(type);
      if (type.isHidden()) {
        fields = ClosedFields.declared(type).filter(Field::trySetAccessible).toList();
      }
      Stream<?> held =
          fields.isEmpty()
              ? sampleOrNone(value, most).stream()
              : fields.stream().map(it -> ClosedFields.get(it, value));
      return held.filter(Objects::nonNull).map(Object.class::cast).toList();
    } catch (RuntimeException | LinkageError _) {
      return List.of();
    }
  }

  /** What an object holds directly, or null if it holds no objects. */
  static @Nullable List<@Nullable Object> of(Object value) {
    List<Field> fields = fields(value.getClass());
    List<@Nullable Object> held = new ArrayList<>();
    for (Field field : fields) {
      held.add(isPassedOver(field, value) ? null : ClosedFields.get(field, value));
    }
    switch (value) {
      case Object[] it -> held.addAll(Arrays.asList(it));
      case Object _ when !fields.isEmpty() && extended(value) == null -> {}
      case Optional<?> _ -> {}
      case AtomicReference<?> it -> held.add(it.get());
      case Map.Entry<?, ?> it when EmptyLike.isStock(it.getClass()) ->
          Collections.addAll(held, it.getKey(), it.getValue());
      case Collection<?> it -> held.addAll(it);
      case Map<?, ?> it -> {
        held.addAll(it.keySet());
        held.addAll(it.values());
      }
      default -> {
        return null;
      }
    }
    return held;
  }

  /**
   * Whether it may refer to more than so many values, not counting what lies within the closed. A
   * cache may have a queue that can't be walked, or a table that another thread is changing.
   */
  static boolean exceed(int most, Object value, Predicate<Object> closed) {
    try {
      return countsOver(most, value, closed);
    } catch (RuntimeException _) {
      return true;
    }
  }

  /** Whether a walk of a collection can throw this if another thread changes the collection. */
  static boolean mayBeRace(RuntimeException thrown) {
    return thrown instanceof ConcurrentModificationException
        || thrown instanceof IndexOutOfBoundsException
        || thrown instanceof NoSuchElementException
        || thrown instanceof NullPointerException;
  }

  private static boolean countsOver(int most, Object value, Predicate<Object> closed) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var waiting = new ArrayDeque<>(List.of(value));
    int count = 0;
    while (!waiting.isEmpty()) {
      Object next = waiting.remove();
      int size = sizeOf(next);
      List<@Nullable Object> held = size > most ? null : ofOrBlanks(next, size);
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

  /** A race must not make a record's own object count as large, and so be shared. */
  private static @Nullable List<@Nullable Object> ofOrBlanks(Object value, int size) {
    try {
      return of(value);
    } catch (RuntimeException e) {
      if (!mayBeRace(e)) {
        throw e;
      }
      return Collections.nCopies(value instanceof Map ? 2 * size : size, null);
    }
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
      for (Object it : sampleOrNone(waiting.remove(), most)) {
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

  private static List<?> sampleOrNone(Object value, int most) {
    try {
      return sample(value, most);
    } catch (RuntimeException _) {
      return List.of();
    }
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
