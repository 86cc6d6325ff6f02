package dev.reprise.state.memory;

import dev.reprise.state.run.Timer;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The entries that a {@link SlotIndex} has refused, since too many hashes there are alike. The hash
 * of keys is fixed, so whoever chooses keys can make it so. Entries are given by address.
 */
final class Overflow {
  /** The times here are all 0. */
  private final NavigableMap<Timer, Integer> byKey = new TreeMap<>();

  private final NavigableMap<Timer, Integer> byWake =
      new TreeMap<>(Comparator.comparingLong(Timer::hash).thenComparing(Comparator.naturalOrder()));

  int size() {
    return byKey.size();
  }

  /** The reference of the key's entry, or {@link CellTable#NONE}. */
  int find(long hash, byte[] key) {
    return byKey.getOrDefault(new Timer(0, hash, key), CellTable.NONE);
  }

  /** Likewise for the first of this hash to wake, or the lowest key among those. */
  int firstToWake(long hash) {
    Map.Entry<Timer, Integer> first = byWake.ceilingEntry(Timer.before(Long.MIN_VALUE, hash));
    return first != null && first.getKey().hash() == hash ? first.getValue() : CellTable.NONE;
  }

  /** The entry's wake time must not change until it is removed. */
  void add(long entry, int reference) {
    Timer timer = timerOf(entry);
    byKey.put(new Timer(0, timer.hash(), timer.key()), reference);
    byWake.put(timer, reference);
  }

  /** Returns whether the entry was here. */
  boolean remove(long entry) {
    if (byKey.isEmpty()) {
      return false;
    }
    Timer timer = timerOf(entry);
    byWake.remove(timer);
    return byKey.remove(new Timer(0, timer.hash(), timer.key())) != null;
  }

  private static Timer timerOf(long entry) {
    return new Timer(MemoryEntry.wake(entry), MemoryEntry.hash(entry), MemoryEntry.key(entry));
  }
}
