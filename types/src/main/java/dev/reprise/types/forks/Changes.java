package dev.reprise.types.forks;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Watches a value's objects. One has changed if it differs itself, or holds one that has. */
public final class Changes {
  private record Watch(Object object, BooleanSupplier isAsItWas) {
    boolean hasChanged() {
      try {
        return !isAsItWas.getAsBoolean();
      } catch (RuntimeException _) {
        return true; // A view can't be read once what lies behind it has changed.
      }
    }
  }

  private record Link(Object holder, Object part) {}

  private final List<Watch> watches = new ArrayList<>();
  private final List<Link> links = new ArrayList<>();

  public void watch(Object object, BooleanSupplier isAsItWas) {
    watches.add(new Watch(object, isAsItWas));
  }

  public void link(Object holder, Object part) {
    links.add(new Link(holder, part));
  }

  /** The objects that have changed, by identity. */
  public Set<Object> changed() {
    var waiting = new ArrayDeque<>();
    watches.stream().filter(Watch::hasChanged).forEach(it -> waiting.add(it.object));
    if (waiting.isEmpty()) {
      return Set.of();
    }
    var holders = new IdentityHashMap<Object, List<Object>>();
    links.forEach(it -> holders.computeIfAbsent(it.part, _ -> new ArrayList<>(1)).add(it.holder));
    Set<Object> changed = Collections.newSetFromMap(new IdentityHashMap<>());
    while (!waiting.isEmpty()) {
      Object next = waiting.remove();
      if (changed.add(next)) {
        waiting.addAll(holders.getOrDefault(next, List.of()));
      }
    }
    return changed;
  }
}
