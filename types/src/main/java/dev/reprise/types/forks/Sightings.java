package dev.reprise.types.forks;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The large objects that records have brought to one fork. A record's own part comes once, and
 * costs about as much to copy as it did to make. A catalogue comes again, and is then shared.
 *
 * <p>A replay starts without this memory. That shows only if a branch changes an object that
 * several events hold, which no replay could follow anyway, or another node of such a network.
 */
public final class Sightings {
  /** An object that refers to more values than this is large. */
  public static final int LARGE = 1000;

  /** So much of a part is copied at most, so that the heap need not hold a catalogue twice. */
  private static final int MOST_VALUES = 100_000;

  /** So many new objects of a class in one part, beside a known one, are nodes of a catalogue. */
  private static final int NODES_OF_A_NETWORK = 100;

  /** It goes by its object's identity, and does not keep that alive. */
  private static final class Key extends WeakReference<Object> {
    private final int hash;

    Key(Object object, @Nullable ReferenceQueue<Object> queue) {
      super(object, queue);
      this.hash = System.identityHashCode(object);
    }

    @Override
    public int hashCode() {
      return hash;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other || (other instanceof Key it && !refersTo(null) && it.refersTo(get()));
    }
  }

  private static final class Step {
    final Object object;
    final @Nullable Step from;

    /** Its own, and those of the objects that were first reached through it. */
    int values;

    Step(Object object, @Nullable Step from) {
      this.object = object;
      this.from = from;
    }
  }

  private final Set<Key> seen = ConcurrentHashMap.newKeySet();
  private final ReferenceQueue<Object> gone = new ReferenceQueue<>();

  /** Each record enters a network elsewhere, and to remember all its nodes would fill the heap. */
  private final Set<Class<?>> nodeClasses = ConcurrentHashMap.newKeySet();

  /**
   * Returns the objects of a part that may be its record's own, and remembers the large ones. It
   * goes nearest first, so that a catalogue that lies behind a part does not crowd that out.
   *
   * @param size how many values an object holds directly, which must not take a walk
   * @param parts the objects that it holds directly and that could change, or null to share it
   */
  public Set<Object> firstMet(
      Object part, ToIntFunction<Object> size, Function<Object, @Nullable List<Object>> parts) {
    Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Step> steps = new ArrayList<>(List.of(new Step(part, null)));
    Set<Class<?>> metAgain = new HashSet<>();
    int left = MOST_VALUES;
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      if (met.contains(step.object) || nodeClasses.contains(step.object.getClass())) {
        continue;
      }
      if (seen.contains(new Key(step.object, null))) {
        metAgain.add(step.object.getClass());
        continue;
      }
      int values = size.applyAsInt(step.object);
      List<Object> held = values > left ? null : parts.apply(step.object);
      if (held != null) {
        met.add(step.object);
        left -= values;
        step.values = values;
        held.forEach(it -> steps.add(new Step(it, step)));
      }
    }
    for (Step step : steps.reversed()) {
      if (step.values > LARGE) {
        remember(step.object);
      }
      if (step.from != null) {
        step.from.values += step.values;
      }
    }
    metAgain.stream()
        .filter(type -> !type.isArray() && !CompiledClasses.isJdks(type))
        .filter(type -> met.stream().filter(type::isInstance).count() >= NODES_OF_A_NETWORK)
        .forEach(nodeClasses::add);
    return met;
  }

  /** From now on it is shared, whatever its size. */
  public void remember(Object object) {
    for (Reference<?> dead = gone.poll(); dead != null; dead = gone.poll()) {
      seen.remove((Key) dead);
    }
    seen.add(new Key(object, gone));
  }
}
