package dev.reprise.state.collection;

import dev.reprise.data.codec.Codecs;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Stores what a function has changed in the objects that its key's lists and maps handed out. */
public final class ChangedEntries {
  private final Predicate<Class<?>> mayChange;
  private TrackedValues<?>[] collections = {};

  /** Tracks only the values whose class {@code mayChange}. Others cost nothing. */
  public ChangedEntries(Predicate<Class<?>> mayChange) {
    this.mayChange = mayChange;
  }

  <V> EntryValues<V> valuesOf(PartTree tree, Class<V> type, LongSupplier time) {
    if (!mayChange.test(type)) {
      return new EntryValues<>(tree, Codecs.of(type), time);
    }
    var values = new TrackedValues<>(tree, Codecs.of(type), time);
    collections = Arrays.copyOf(collections, collections.length + 1);
    collections[collections.length - 1] = values;
    return values;
  }

  /** Call it as a function returns. */
  public void store() {
    for (TrackedValues<?> each : collections) {
      each.storeChanges();
    }
    forget();
  }

  /** Lets go of the objects of a call that was abandoned. */
  public void forget() {
    for (TrackedValues<?> each : collections) {
      each.forget();
    }
  }
}
