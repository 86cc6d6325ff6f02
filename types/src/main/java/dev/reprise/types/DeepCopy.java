package dev.reprise.types;

import java.util.concurrent.atomic.AtomicReference;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies all that code could change in a value, whether or not its type can be stored. A copy
 * behaves as the value does: a collection keeps its kind and order, and a transient field its
 * object. What can't change is shared, and so keeps its identity.
 */
public final class DeepCopy {
  private static final class MayChange extends ClassValue<Boolean> {
    private final boolean decoded;

    MayChange(boolean decoded) {
      this.decoded = decoded;
    }

    @Override
    protected Boolean computeValue(Class<?> type) {
      try {
        return !Enum.class.isAssignableFrom(type) && new TypeGraph(type).mayChange(decoded);
      } catch (RuntimeException | LinkageError _) {
        return true; // It can't be stored, so only its values can tell.
      }
    }
  }

  private static final MayChange DECODED = new MayChange(true);
  private static final MayChange AS_MADE = new MayChange(false);

  /** Whatever can be changed in a value of a stored type is an instance of one of these. */
  private static final ClassValue<Set<Class<?>>> CLASSES =
      new ClassValue<>() {
        @Override
        protected Set<Class<?>> computeValue(Class<?> type) {
          return new TypeGraph(type).classes();
        }
      };

  /** Empty for a class whose fields can't all be reached. */
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          List<Field> fields = new ArrayList<>();
          try {
            for (Class<?> at = type;
                at != Object.class && at != Record.class;
                at = at.getSuperclass()) {
              Stream.of(at.getDeclaredFields())
                  .filter(it -> !Modifier.isStatic(it.getModifiers()))
                  .forEach(fields::add);
              if (TypeGraph.isJdks(at) || at.isHidden()) {
                return List.of();
              }
            }
          } catch (LinkageError _) {
            return List.of(); // A library's class may have fields whose classes are not in the jar.
          }
          return fields.stream().allMatch(Field::trySetAccessible) ? fields : List.of();
        }
      };

  /**
   * No stored value is deeper. What is, such as a catalogue that a record points into, is shared.
   */
  private static final int MOST_DEPTH = 500;

  /** A value that code is about to be given, and a copy in case the code changes it. */
  public static final class Kept {
    private final DeepCopy made = new DeepCopy();
    private final Object original;
    private final Object copy;

    public Kept(Object original) {
      this.original = original;
      this.copy = made.whole(original);
    }

    public Object original() {
      return original;
    }

    /** The value itself if nothing in it has changed, so that its objects keep their identity. */
    public Object asItCame() {
      return made.unchanged.stream().allMatch(BooleanSupplier::getAsBoolean) ? original : copy;
    }
  }

  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();

  /** Each says whether one of the objects that were copied is still as it was. */
  private final List<BooleanSupplier> unchanged = new ArrayList<>();

  private int depth;

  private DeepCopy() {}

  /** Whether code could change some value of this type that a codec gave it. */
  public static boolean mayChange(Class<?> type) {
    return DECODED.get(type);
  }

  /** The same for one that code made, whose lists, sets and maps may be any. */
  public static boolean mayChangeAsMade(Class<?> type) {
    return AS_MADE.get(type);
  }

  public static <T extends @Nullable Object> T of(T value) {
    return isFixed(value) ? value : new DeepCopy().whole(value);
  }

  /**
   * The value, or a copy if it holds something changeable that a value of the type {@code stored}
   * could hold too, at any depth.
   */
  @SuppressWarnings("ReferenceEquality")
  public static <T extends @Nullable Object> T apartFrom(Class<?> stored, T value) {
    if (isFixed(value)) {
      return value;
    }
    var made = new DeepCopy();
    T copy = made.whole(value);
    boolean mayShare =
        made.copies.keySet().stream()
            .filter(it -> made.copies.get(it) != it)
            .anyMatch(it -> CLASSES.get(stored).stream().anyMatch(type -> type.isInstance(it)));
    return mayShare ? copy : value;
  }

  private static boolean isFixed(@Nullable Object value) {
    return value == null || !mayChangeAsMade(value.getClass());
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // Only null has null for a copy.
  private <T extends @Nullable Object> T whole(T value) {
    try {
      return (T) copy(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("can't copy a " + value.getClass().getName(), e);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object copy(@Nullable Object value) throws ReflectiveOperationException {
    if (value == null || isFixed(value) || depth == MOST_DEPTH) {
      return value;
    }
    Object known = copies.get(value);
    if (known != null) {
      return known;
    }
    depth++;
    Object made = make(value);
    depth--;
    copies.put(value, made);
    if (made != value) {
      List<@Nullable Object> before = contents(value);
      unchanged.add(
          before == null ? () -> areEqual(value, made) : () -> areSame(before, contents(value)));
    }
    return made;
  }

  /** What an object holds directly, or null if it holds no objects. */
  private static @Nullable List<@Nullable Object> contents(Object value) {
    List<Field> fields = FIELDS.get(value.getClass());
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

  @SuppressWarnings("ReferenceEquality")
  private static boolean areSame(
      List<@Nullable Object> before, @Nullable List<@Nullable Object> now) {
    return now != null
        && now.size() == before.size()
        && IntStream.range(0, now.size())
            .allMatch(i ->
                now.get(i) == before.get(i)
                    || (isFixed(now.get(i)) && Objects.equals(now.get(i), before.get(i))));
  }

  private static boolean areEqual(Object value, Object copy) {
    return switch (value) {
      case ByteBuffer it when copy instanceof ByteBuffer its ->
          it.position() == its.position()
              && it.limit() == its.limit()
              && it.duplicate().clear().equals(its.duplicate().clear());
      case Object _ when Accumulators.copy(value) != null -> value.toString().equals(copy.toString());
      default -> Objects.deepEquals(value, copy);
    };
  }

  private Object make(Object value) throws ReflectiveOperationException {
    Class<?> type = value.getClass();
    return switch (value) {
      case Object _ when type.isArray() -> array(value);
      case Object _ when !FIELDS.get(type).isEmpty() ->
          type.isRecord() ? record(value) : object(value);
      case Optional<?> it -> Optional.ofNullable(copy(it.orElse(null)));
      case Collection<?> it -> collection(it);
      case Map<?, ?> it -> map(it);
      case ByteBuffer it ->
          ByteBuffer.allocate(it.capacity())
              .order(it.order())
              .put(it.duplicate().clear())
              .limit(it.limit())
              .position(it.position());
      case AtomicReference<?> it when type == AtomicReference.class -> {
        var made = new AtomicReference<@Nullable Object>();
        copies.put(value, made);
        made.set(copy(it.get()));
        yield made;
      }
      default ->
          Accumulators.copy(value) instanceof Object made ? made : EmptyLike.cloneOrSame(value);
    };
  }

  private Object array(Object value) throws ReflectiveOperationException {
    int length = Array.getLength(value);
    Object made = Array.newInstance(value.getClass().componentType(), length);
    System.arraycopy(value, 0, made, 0, length);
    copies.put(value, made);
    if (made instanceof Object[] elements) {
      for (int i = 0; i < length; i++) {
        Array.set(made, i, copy(elements[i]));
      }
    }
    return made;
  }

  @SuppressWarnings("ReferenceEquality")
  private Object record(Object value) throws ReflectiveOperationException {
    List<@Nullable Object> parts = new ArrayList<>();
    List<Class<?>> types = new ArrayList<>();
    boolean same = true;
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      Field field =
          FIELDS.get(value.getClass()).stream()
              .filter(it -> it.getName().equals(component.getName()))
              .findAny()
              .orElseThrow();
      Object held = field.get(value);
      parts.add(copy(held));
      types.add(component.getType());
      same &= parts.getLast() == held;
    }
    if (same) {
      return value;
    }
    Constructor<?> constructor =
        value.getClass().getDeclaredConstructor(types.toArray(Class[]::new));
    constructor.setAccessible(true);
    return constructor.newInstance(parts.toArray());
  }

  @SuppressWarnings("ReferenceEquality")
  private Object object(Object value) throws ReflectiveOperationException {
    Object made = ClassStructure.unsafe().allocateInstance(value.getClass());
    copies.put(value, made);
    boolean same = true;
    for (Field field : FIELDS.get(value.getClass())) {
      Object held = field.get(value);
      boolean shared =
          field.getType().isPrimitive()
              || field.isSynthetic()
              || Modifier.isTransient(field.getModifiers());
      Object own = shared ? held : copy(held);
      field.set(made, own);
      same &= own == held && Modifier.isFinal(field.getModifiers());
    }
    return same ? value : made;
  }

  @SuppressWarnings("ReferenceEquality")
  private Object collection(Collection<?> value) throws ReflectiveOperationException {
    Collection<@Nullable Object> made = EmptyLike.collection(value);
    if (made == null || (value instanceof Set && isBareView(value, value))) {
      return value;
    }
    copies.put(value, made);
    boolean same = EmptyLike.isFrozen(value);
    for (Object element : value) {
      Object own = copy(element);
      made.add(own);
      same &= own == element;
    }
    return same ? value : made;
  }

  /** A view may hide a comparator, so it is shared unless it holds something that can change. */
  private static boolean isBareView(Object value, Collection<?> held) {
    return value.getClass().getConstructors().length == 0
        && !(value instanceof Cloneable)
        && held.stream().allMatch(DeepCopy::isFixed);
  }

  private Object map(Map<?, ?> value) throws ReflectiveOperationException {
    Map<@Nullable Object, @Nullable Object> made = EmptyLike.map(value);
    if (made == null || (isBareView(value, value.keySet()) && isBareView(value, value.values()))) {
      return value;
    }
    copies.put(value, made);
    for (Map.Entry<?, ?> entry : value.entrySet()) {
      made.put(copy(entry.getKey()), copy(entry.getValue()));
    }
    return made;
  }
}
