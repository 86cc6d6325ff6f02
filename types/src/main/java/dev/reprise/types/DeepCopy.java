package dev.reprise.types;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies all that code could change in a value, whether or not its type can be stored. A copy
 * behaves as the value does: a collection keeps its kind and order, and a transient field its
 * object. What can't change is shared, and so keeps its identity.
 */
public final class DeepCopy {
  private static final ClassValue<Boolean> MAY_CHANGE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          try {
            return !Enum.class.isAssignableFrom(type) && new TypeGraph(type).mayChange();
          } catch (RuntimeException | LinkageError _) {
            return true; // It can't be stored, so only its values can tell.
          }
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

  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();

  private DeepCopy() {}

  /** Whether code could change some value that is declared with this type. */
  public static boolean mayChange(Class<?> type) {
    return MAY_CHANGE.get(type);
  }

  @SuppressWarnings("unchecked")
  public static <T extends @Nullable Object> T of(T value) {
    try {
      return value == null || !mayChange(value.getClass()) ? value : (T) new DeepCopy().make(value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("can't copy a " + value.getClass().getName(), e);
    }
  }

  private @Nullable Object copy(@Nullable Object value) throws ReflectiveOperationException {
    if (value == null || !mayChange(value.getClass())) {
      return value;
    }
    Object made = copies.get(value);
    return made != null ? made : make(value);
  }

  @SuppressWarnings("UnnecessaryStringBuilder")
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
          ByteBuffer.allocate(it.remaining()).order(it.order()).put(it.duplicate()).flip();
      case StringBuilder it -> new StringBuilder(it);
      case AtomicLong it -> new AtomicLong(it.get());
      case AtomicInteger it -> new AtomicInteger(it.get());
      default -> EmptyLike.cloneOrSame(value);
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
    copies.put(value, same ? value : made);
    return same ? value : made;
  }

  private Object collection(Collection<?> value) throws ReflectiveOperationException {
    Collection<@Nullable Object> made = EmptyLike.collection(value);
    if (made == null) {
      return value;
    }
    copies.put(value, made);
    for (Object element : value) {
      made.add(copy(element));
    }
    return made;
  }

  private Object map(Map<?, ?> value) throws ReflectiveOperationException {
    Map<@Nullable Object, @Nullable Object> made = EmptyLike.map(value);
    if (made == null) {
      return value;
    }
    copies.put(value, made);
    for (Map.Entry<?, ?> entry : value.entrySet()) {
      made.put(copy(entry.getKey()), copy(entry.getValue()));
    }
    return made;
  }
}
