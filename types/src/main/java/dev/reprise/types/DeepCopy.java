package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import dev.reprise.types.compiled.KotlinObjects;
import dev.reprise.types.forks.Changes;
import dev.reprise.types.forks.HeldByCode;
import dev.reprise.types.forks.Locks;
import java.io.Closeable;
import java.io.Flushable;
import java.io.InputStream;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.Checksum;
import org.jspecify.annotations.Nullable;

/**
 * Copies all that code could change in a value, whether or not its type can be stored. A copy
 * behaves as the value does: a collection keeps its kind and order, and a transient field its
 * object. What can't change is shared, and so keeps its identity. So is a constant.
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
        return !Enum.class.isAssignableFrom(type)
            && !KotlinObjects.isConstant(type)
            && new TypeGraph(type).mayChange(decoded);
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

  /** No stored value is deeper. What is, is shared. */
  private static final int MOST_DEPTH = 500;

  /**
   * An object inside a record that refers to more values than this is taken for reference data, as
   * a product is that knows its catalogue. To copy it for each record would stall the pipeline.
   * What earlier records brought must not count, since a replay starts without them.
   */
  private static final int MOST_VALUES = 1000;

  /** A value that code is about to be given, and a copy in case the code changes it. */
  public static final class Kept {
    private final DeepCopy made = new DeepCopy(_ -> true, _ -> true);
    private final Object original;
    private final Object copy;

    /** The code is that which made the value. */
    public Kept(Object original, HeldByCode code) {
      made.code = code;
      this.original = original;
      this.copy = made.whole(original);
    }

    public Object original() {
      return original;
    }

    /** The value as it was. Those of its objects that have not changed keep their identity. */
    public Object asItCame() {
      Set<Object> changed = made.changes.changed();
      if (changed.isEmpty()) {
        return original;
      }
      var again = new DeepCopy(_ -> true, _ -> false);
      made.shared.forEach(it -> again.copies.put(it, it));
      int shared = again.copies.size();
      made.copies.forEach((part, itsCopy) -> {
        if (!changed.contains(part)) {
          again.copies.put(itsCopy, part);
        }
      });
      return again.copies.size() == shared ? copy : again.whole(copy);
    }
  }

  private final IdentityHashMap<Object, Object> copies = new IdentityHashMap<>();

  /** The objects that could change, and that the copy holds as they are. */
  private final List<Object> shared = new ArrayList<>();

  private Changes changes = new Changes();

  /** Which objects are copied even if nothing in them is. */
  private final Predicate<Object> needed;

  /** Which may be reference data, if they are large. */
  private final Predicate<Object> mayBeShared;

  /** The objects whose copies are being made. */
  private final Set<Object> open = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Whether a copy may refer to one that is half made, on which no code of its own may run. */
  private boolean cyclic;

  /** Fills the tables that would have had to hash or compare such a copy. */
  private final List<Runnable> fillings = new ArrayList<>();

  /** The object whose parts are being copied. */
  private @Nullable Object holder;

  /** The objects from the root to the one in hand. It stays as it is if the walk fails. */
  private final List<Object> path = new ArrayList<>();

  private HeldByCode code = HeldByCode.NOTHING;
  private boolean stored;
  private Object root = "";

  /** Whether the object in hand lies within one that was found small. */
  private boolean small;

  private DeepCopy(Predicate<Object> needed, Predicate<Object> mayBeShared) {
    this.needed = needed;
    this.mayBeShared = mayBeShared;
  }

  /** Whether code could change some value of this type that a codec gave it. */
  public static boolean mayChange(Class<?> type) {
    return DECODED.get(type);
  }

  /** The same for one that code made, whose lists, sets and maps may be any. */
  public static boolean mayChangeAsMade(Class<?> type) {
    return AS_MADE.get(type);
  }

  /** What functions have captured by now, and their static fields. */
  public static HeldByCode heldBy(List<?> code) {
    return new HeldByCode(code, MOST_VALUES, ClosedFields::isInitialized);
  }

  /** For a value of a type that is stored, and so has no reference data in it. */
  public static <T extends @Nullable Object> T of(T value) {
    if (isFixed(value)) {
      return value;
    }
    var made = new DeepCopy(_ -> true, _ -> false);
    made.stored = true;
    return made.whole(value);
  }

  /**
   * The value, with copies of all in it that could change and that a value of the type {@code
   * stored} could hold too, at any depth. A value that a copy would tear apart stays as it is,
   * unless the state has one of those parts now.
   */
  @SuppressWarnings("ReferenceEquality")
  public static <T extends @Nullable Object> T apartFrom(
      Class<?> stored, Supplier<? extends @Nullable Object> state, HeldByCode code, T value) {
    if (isFixed(value)) {
      return value;
    }
    Set<Class<?>> classes = CLASSES.get(stored);
    Predicate<Object> storable =
        it -> classes.stream().anyMatch(type -> type.isInstance(it) || EmptyLike.mayShow(it, type));
    var made = new DeepCopy(storable, storable.negate());
    made.code = code;
    T copy = made.whole(value);
    if (copy == null || copy == value || !made.isTorn(copy)) {
      return copy;
    }
    Object held = state.get();
    Set<Object> shown = made.behindViews();
    Predicate<Object> reached = it -> made.wasCopied(it) || shown.contains(it);
    return held != null
            && (reached.test(held)
                || ObjectParts.leadTo(reached, held, Integer.MAX_VALUE, DeepCopy::isFixed))
        ? copy
        : value;
  }

  /** What the views that were copied point to, also through other views. */
  private Set<Object> behindViews() {
    Set<Object> behind = Collections.newSetFromMap(new IdentityHashMap<>());
    var waiting = new ArrayDeque<>(copies.keySet().stream().filter(this::wasCopied).toList());
    while (!waiting.isEmpty()) {
      Object next = waiting.remove();
      if (ObjectParts.isView(next)) {
        ObjectParts.ties(next, MOST_VALUES).stream()
            .filter(it -> !isFixed(it) && behind.add(it))
            .forEach(waiting::add);
      }
    }
    return behind;
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean wasCopied(Object value) {
    return copies.getOrDefault(value, value) != value;
  }

  /**
   * Whether an inner object, a lambda, a transient field or a view is tied to an original. What the
   * copy shares has one allowance of values, beyond which a table is judged by its first entry.
   */
  private boolean isTorn(Object copy) {
    var waiting = new ArrayDeque<>(List.of(copy));
    behindViews().stream()
        .filter(it -> wasCopied(it) && !ObjectParts.isView(it))
        .forEach(waiting::add);
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    Set<Object> own = Collections.newSetFromMap(new IdentityHashMap<>());
    copies.keySet().stream().filter(this::wasCopied).map(copies::get).forEach(own::add);
    int left = MOST_VALUES;
    while (!waiting.isEmpty() && seen.size() < MOST_VALUES) {
      Object next = waiting.remove();
      if (wasCopied(next)) {
        return true;
      }
      if (!isFixed(next) && seen.add(next)) {
        boolean isOwn = own.contains(next);
        List<Object> ties = ObjectParts.ties(next, isOwn ? MOST_VALUES : Math.max(left, 1));
        left -= isOwn ? 0 : ties.size();
        waiting.addAll(ties);
      }
    }
    return false;
  }

  private static boolean isFixed(@Nullable Object value) {
    return value == null || !mayChangeAsMade(value.getClass());
  }

  /** Another task may change a cache under the walk, which then starts again and shares that. */
  private <T extends @Nullable Object> T whole(T value) {
    var settled = new IdentityHashMap<>(copies);
    try {
      return attempt(value);
    } catch (RuntimeException e) {
      if (stored || path.isEmpty() || !ObjectParts.mayBeRace(e)) {
        throw e;
      }
      copies.clear();
      copies.putAll(settled);
      Object cache = cacheInPath();
      copies.put(cache, cache);
      forgetAttempt();
      return whole(value);
    }
  }

  /**
   * What other tasks share, with the lock on its parts. The record's own objects around it are
   * copied as if there had been no race.
   */
  private Object cacheInPath() {
    List<Object> inner = path.subList(1, path.size());
    return Stream.of(
            path.stream().filter(code::contains),
            inner.stream().filter(it -> Locks.guard(it.getClass())),
            inner.reversed().stream().filter(it -> !isContainer(it)),
            inner.reversed().stream())
        .flatMap(it -> it)
        .findFirst()
        .orElse(root);
  }

  private void forgetAttempt() {
    shared.clear();
    open.clear();
    fillings.clear();
    changes = new Changes();
    holder = null;
    path.clear();
    cyclic = false;
    small = false;
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // Only null has null for a copy.
  private <T extends @Nullable Object> T attempt(T value) {
    root = value;
    try {
      T made = (T) copy(value);
      // Twice, since a key's hash may follow from a table that is filled after its own.
      fillings.forEach(Runnable::run);
      fillings.forEach(Runnable::run);
      return made;
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("can't copy a " + value.getClass().getName(), e);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private @Nullable Object copy(@Nullable Object value) throws ReflectiveOperationException {
    if (value == null || isFixed(value)) {
      return value;
    }
    cyclic |= open.contains(value);
    Object made = copies.get(value);
    if (made == null) {
      path.add(value);
      made = open.size() >= MOST_DEPTH ? value : copyFirst(value);
      path.removeLast();
    }
    if (made == value) {
      shared.add(value);
    } else if (holder != null) {
      changes.link(holder, value);
    }
    return made;
  }

  @SuppressWarnings("ReferenceEquality")
  private Object copyFirst(Object value) throws ReflectiveOperationException {
    boolean inner = !open.isEmpty() && (!isContainer(value) || ObjectParts.extended(value) != null);
    boolean measured = inner && !small && mayBeShared.test(value);
    boolean constant =
        !stored
            && (code.isReferenceData(value, small)
                || ObjectParts.isConstant(value, value.getClass())
                || ObjectParts.isConstant(value, root.getClass()));
    boolean large =
        !constant && measured && ObjectParts.exceed(MOST_VALUES, value, this::isSettled);
    if (constant || large || !leadsToNeeded(value) || mayBeWrapped(value)) {
      copies.put(value, value);
      return value;
    }
    boolean wasSmall = small;
    Object outer = holder;
    small |= measured;
    holder = value;
    open.add(value);
    Object whole = make(value);
    Object made = whole != value && isNeedless(value) ? value : whole;
    open.remove(value);
    holder = outer;
    small = wasSmall;
    copies.put(value, made);
    if (made != value) {
      List<@Nullable Object> before = ObjectParts.of(value);
      changes.watch(
          value,
          before == null
              ? () -> areEqual(value, made)
              : () -> areSame(before, ObjectParts.of(value)));
    }
    return made;
  }

  private boolean isSettled(Object value) {
    return isFixed(value) || copies.containsKey(value);
  }

  /** A stream that can't be copied, such as a {@code PrintWriter}, would write to the original. */
  private boolean mayBeWrapped(Object value) {
    return ((value instanceof Closeable && value instanceof Flushable)
            || value instanceof InputStream
            || value instanceof Checksum)
        && ObjectParts.leadTo(DeepCopy::mayWrap, root, MOST_VALUES, DeepCopy::isFixed);
  }

  @SuppressWarnings({"ReferenceEquality", "SystemOut"})
  private static boolean mayWrap(Object value) {
    return value instanceof Closeable
        && value != System.out
        && value != System.err
        && ObjectParts.fields(value.getClass()).isEmpty();
  }

  private boolean leadsToNeeded(Object value) {
    Predicate<Object> changeable =
        it -> needed.test(it) && !(it instanceof Collection<?> all && EmptyLike.isFrozen(all));
    return changeable.test(value)
        || ObjectParts.leadTo(changeable, value, MOST_VALUES, DeepCopy::isFixed);
  }

  /** Whether the copy that was just made of an object has nothing that needs it. */
  @SuppressWarnings("ReferenceEquality")
  private boolean isNeedless(Object value) {
    boolean frozen = value instanceof Collection<?> it && EmptyLike.isFrozen(it);
    if (!frozen && needed.test(value)) {
      return false;
    }
    Collection<?> held =
        value instanceof Optional<?> it
            ? it.stream().toList()
            : frozen ? (Collection<?>) value : ObjectParts.of(value);
    return held == null || held.stream().allMatch(it -> copies.getOrDefault(it, it) == it);
  }

  private static boolean isContainer(Object value) {
    return value instanceof Collection
        || value instanceof Map
        || value instanceof Optional
        || value.getClass().isArray();
  }

  private static boolean areSame(
      List<@Nullable Object> before, @Nullable List<@Nullable Object> now) {
    return now != null
        && now.size() == before.size()
        && IntStream.range(0, now.size()).allMatch(i -> isSame(before.get(i), now.get(i)));
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isSame(@Nullable Object before, @Nullable Object now) {
    // A field's number is boxed anew. The pipeline's own equals may overlook a difference.
    return now == before
        || (now != null
            && CompiledClasses.isJdks(now.getClass())
            && isFixed(now)
            && now.equals(before));
  }

  private static boolean areEqual(Object value, Object copy) {
    return switch (value) {
      case ByteBuffer it when copy instanceof ByteBuffer its ->
          it.position() == its.position()
              && it.limit() == its.limit()
              && it.duplicate().clear().equals(its.duplicate().clear());
      case Object _ when ObjectParts.isCursor(value) -> areAtOnePlace(value, copy);
      case Object _ when Accumulators.copy(value) != null ->
          value.toString().equals(copy.toString());
      default -> Objects.deepEquals(value, copy);
    };
  }

  private static boolean areAtOnePlace(Object cursor, Object copy) {
    for (Field field : ClosedFields.all(cursor.getClass())) {
      Object held = ClosedFields.get(field, cursor);
      Object its = ClosedFields.get(field, copy);
      if (held != null
          && its != null
          && held.getClass() == its.getClass()
          && ObjectParts.isCursor(held)) {
        if (!areAtOnePlace(held, its)) {
          return false;
        }
      } else if (!isSame(its, held)) {
        return false;
      }
    }
    return true;
  }

  /** It goes on from the same place in the same collection. */
  private static Object cursor(Object value) throws ReflectiveOperationException {
    Object made = ClassStructure.unsafe().allocateInstance(value.getClass());
    for (Field field : ClosedFields.all(value.getClass())) {
      Object held = ClosedFields.get(field, value);
      ClosedFields.set(
          field, made, held != null && ObjectParts.isCursor(held) ? cursor(held) : held);
    }
    return made;
  }

  private Object make(Object value) throws ReflectiveOperationException {
    Class<?> type = value.getClass();
    Class<?> base = ObjectParts.extended(value);
    return switch (value) {
      case Object _ when base != null -> subclass(value, base);
      case Object _ when type.isArray() -> array(value);
      case Object _ when !ObjectParts.fields(type).isEmpty() ->
          type.isRecord() ? record(value) : object(value);
      case Object _ when ObjectParts.isCursor(value) -> cursor(value);
      case Optional<?> it -> Optional.ofNullable(copy(it.orElse(null)));
      case Collection<?> it -> collection(it);
      case Map<?, ?> it -> map(it);
      case Map.Entry<?, ?> it when EmptyLike.isStock(type) ->
          new AbstractMap.SimpleEntry<>(copy(it.getKey()), copy(it.getValue()));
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
          Objects.requireNonNullElseGet(
              Accumulators.copy(value), () -> EmptyLike.cloneOrSame(value));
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
    boolean same = true;
    for (RecordComponent component : value.getClass().getRecordComponents()) {
      Field field =
          ObjectParts.fields(value.getClass()).stream()
              .filter(it -> it.getName().equals(component.getName()))
              .findAny()
              .orElseThrow();
      Object held = field.get(value);
      parts.add(copy(held));
      same &= parts.getLast() == held;
    }
    return same ? value : RecordCopies.of(value, parts, !cyclic);
  }

  private Object object(Object value) throws ReflectiveOperationException {
    Object made = ClassStructure.unsafe().allocateInstance(value.getClass());
    copies.put(value, made);
    return copyFields(value, made) ? made : value;
  }

  /** Returns whether the two could ever differ. */
  @SuppressWarnings("ReferenceEquality")
  private boolean copyFields(Object value, Object made) throws ReflectiveOperationException {
    boolean same = true;
    for (Field field : ObjectParts.fields(value.getClass())) {
      Object held = ClosedFields.get(field, value);
      boolean asItIs =
          field.getType().isPrimitive()
              || field.isSynthetic()
              || ObjectParts.isPassedOver(field, value);
      Object its = asItIs ? held : copy(held);
      ClosedFields.set(field, made, its);
      same &= its == held && Modifier.isFinal(field.getModifiers());
    }
    return !same;
  }

  /** Its contents are copied in an instance of the JDK's own class, so that no override runs. */
  private Object subclass(Object value, Class<?> base) throws ReflectiveOperationException {
    Object made = ClassStructure.unsafe().allocateInstance(value.getClass());
    copies.put(value, made);
    Object bare =
        ClosedFields.transfer(base, value, ClassStructure.unsafe().allocateInstance(base));
    Object contents = make(bare);
    fill(() -> ClosedFields.transfer(base, contents, made));
    copyFields(value, made);
    return made;
  }

  private Object collection(Collection<?> value) throws ReflectiveOperationException {
    Collection<@Nullable Object> made =
        value instanceof Set && isBareView(value, value) ? null : EmptyLike.collection(value);
    if (made == null) {
      return value;
    }
    copies.put(value, made);
    List<@Nullable Object> elements = copiesOf(value);
    if (made instanceof List) {
      made.addAll(elements);
    } else {
      fill(() -> {
        made.clear();
        elements.forEach(made::add);
      });
    }
    return made;
  }

  private List<@Nullable Object> copiesOf(Collection<?> values)
      throws ReflectiveOperationException {
    List<@Nullable Object> all = new ArrayList<>();
    for (Object value : values) {
      all.add(copy(value));
    }
    return all;
  }

  private void fill(Runnable filling) {
    if (cyclic) {
      fillings.add(filling);
    } else {
      filling.run();
    }
  }

  /**
   * A view that allows no change, or that no copy could stand for, is shared unless its contents
   * can change.
   */
  private static boolean isBareView(Object value, Collection<?> held) {
    return value.getClass().getConstructors().length == 0
        && !(value instanceof Cloneable)
        && !EmptyLike.isOpenView(value)
        && held.stream().allMatch(DeepCopy::isFixed);
  }

  private Object map(Map<?, ?> value) throws ReflectiveOperationException {
    Map<@Nullable Object, @Nullable Object> empty = EmptyLike.map(value);
    if (empty == null || (isBareView(value, value.keySet()) && isBareView(value, value.values()))) {
      return value;
    }
    Map<@Nullable Object, @Nullable Object> made =
        empty.getClass() == LinkedHashMap.class && value.getClass() != LinkedHashMap.class
            ? new CopyOfView(value, it -> copies.getOrDefault(it, it))
            : empty;
    copies.put(value, made);
    List<@Nullable Object> entries = new ArrayList<>();
    for (Map.Entry<?, ?> entry : value.entrySet()) {
      entries.add(copy(entry.getKey()));
      entries.add(copy(entry.getValue()));
    }
    fill(() -> {
      made.clear();
      // A Hashtable puts a new entry first in its bucket.
      boolean backwards = made.getClass() == Hashtable.class;
      for (int i = 0; i < entries.size(); i += 2) {
        int at = backwards ? entries.size() - 2 - i : i;
        made.put(entries.get(at), entries.get(at + 1));
      }
    });
    return made;
  }
}
