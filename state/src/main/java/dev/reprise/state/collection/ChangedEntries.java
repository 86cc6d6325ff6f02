package dev.reprise.state.collection;

import dev.reprise.data.codec.Codecs;
import java.util.Arrays;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores what a function has changed in the objects of its key's lists and maps. An object that
 * state already holds elsewhere goes into a collection as a copy, so that code can keep its past.
 */
@SuppressWarnings("ReferenceEquality")
public final class ChangedEntries {
  private final Predicate<Class<?>> mayChange;
  private final Supplier<? extends @Nullable Object> keysValue;
  private TrackedValues<?>[] collections = {};

  /** Tracks only the values whose class {@code mayChange}. Others cost nothing. */
  public ChangedEntries(
      Predicate<Class<?>> mayChange, Supplier<? extends @Nullable Object> keysValue) {
    this.mayChange = mayChange;
    this.keysValue = keysValue;
  }

  <V> EntryValues<V> valuesOf(PartTree tree, Class<V> type, LongSupplier time) {
    if (!mayChange.test(type)) {
      return new EntryValues<>(tree, Codecs.of(type), time);
    }
    var values = new TrackedValues<>(tree, Codecs.of(type), time, this);
    collections = Arrays.copyOf(collections, collections.length + 1);
    collections[collections.length - 1] = values;
    return values;
  }

  boolean isKeysValue(Object value) {
    return keysValue.get() == value;
  }

  TrackedValues<?>.@Nullable Tracked originOf(Object value, TrackedValues<?> except) {
    for (TrackedValues<?> each : collections) {
      TrackedValues<?>.Tracked origin = each == except ? null : each.originOf(value);
      if (origin != null) {
        return origin;
      }
    }
    return null;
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
