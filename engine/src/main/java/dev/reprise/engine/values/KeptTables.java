package dev.reprise.engine.values;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Finds the large objects that the code keeps, in a call whose many results point to them. What the
 * code keeps is shared, so witnesses may pass over it, and a result need not be made again for it.
 *
 * <p>Two makings hold the same object only if the code keeps it. A function may still fill such an
 * object anew for each result, so it must first stay unchanged through some deliveries.
 */
final class KeptTables {
  /** About what 250 results waste if each is made again by itself. */
  private static final long FIRST_PRICE = 1 << 16;

  private static final int CHECKS = 16;

  private final PartReaders readers;
  private final List<Notes> onTrial = new ArrayList<>();
  private Set<Object> parts = Set.of();
  private int checksLeft;

  /** The deliveries that runs have passed in vain, which pay for reading a table. */
  private long wasted;

  private long price = FIRST_PRICE;

  KeptTables(PartReaders readers) {
    this.readers = readers;
  }

  /** The tables, and all that they lead to, by identity. */
  Set<Object> parts() {
    return parts;
  }

  /** Takes two makings of a record that no witness covers, which came after so many deliveries. */
  void madeTwice(Witness first, Object second, int deliveries, long witnessBudget) {
    wasted += deliveries;
    if (wasted < price || !onTrial.isEmpty()) {
      return;
    }
    wasted = 0;
    for (Object kept : new TwoMakings(readers, null).common(first.value(), second)) {
      if (!Witness.of(readers, kept, witnessBudget, parts).isComplete()) {
        try {
          onTrial.add(Notes.ofKept(readers, kept, price / 4));
        } catch (RuntimeException _) {
          // It is too large for now, or another thread is changing it.
        }
      }
    }
    onTrial.removeIf(notes -> notes.objects().stream().anyMatch(KeptTables::isTheEngines));
    checksLeft = CHECKS;
    price *= onTrial.isEmpty() ? 2 : 1;
  }

  /** A view of state is the same in each run too, but a new run undoes what was done to it. */
  private static boolean isTheEngines(Object part) {
    String name = part.getClass().getPackageName();
    return name.startsWith("dev.reprise.state")
        || name.startsWith("dev.reprise.engine")
        || name.startsWith("dev.reprise.effects");
  }

  /** Must come before and after steps have a record. */
  void check() {
    if (onTrial.isEmpty()) {
      return;
    }
    if (onTrial.removeIf(notes -> !new Witness(readers, null, notes, null).provesUnchanged())) {
      price *= 2;
    }
    if (--checksLeft == 0) {
      parts = parts.isEmpty() ? Collections.newSetFromMap(new IdentityHashMap<>()) : parts;
      onTrial.forEach(notes -> parts.addAll(notes.objects()));
      onTrial.clear();
    }
  }

  /** Nothing is remembered between calls, since a replay would start without it. */
  void clear() {
    onTrial.clear();
    parts = Set.of();
    wasted = 0;
    price = FIRST_PRICE;
  }
}
