package dev.reprise.state.collection;

import dev.reprise.data.codec.Codecs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Stores what a function has changed in the objects that its key's lists and maps handed out. */
public final class ChangedEntries {
  private final Predicate<Class<?>> mayChange;
  private TrackedValues<?>[] collections = {};
  private final List<Object> changed = new ArrayList<>();
  private final Consumer<Object> noteChanged = changed::add;

  /** Tracks only the values whose class {@code mayChange}. Others cost nothing. */
  public ChangedEntries(Predicate<Class<?>> mayChange) {
    this.mayChange = mayChange;
  }

  <V> EntryValues<V> valuesOf(String name, PartTree tree, Class<V> type, LongSupplier time) {
    if (!mayChange.test(type)) {
      return new EntryValues<>(tree, Codecs.of(type), time);
    }
    var values = new TrackedValues<>(name, tree, Codecs.of(type), time);
    collections = Arrays.copyOf(collections, collections.length + 1);
    collections[collections.length - 1] = values;
    return values;
  }

  /**
   * Call it as a function returns.
   *
   * @param keysValue is stored by the caller
   * @throws IllegalStateException if the function has made a change that no state keeps
   */
  public void store(@Nullable Object keysValue) {
    for (TrackedValues<?> each : collections) {
      each.storeChanges();
    }
    ChangeableParts kept = null;
    for (TrackedValues<?> each : collections) {
      changed.clear();
      each.originals.findChanged(noteChanged);
      if (!changed.isEmpty()) {
        kept = kept == null ? allThatIsStored(keysValue) : kept;
        // Otherwise the entry is the past of something that is stored elsewhere.
        if (!changed.stream().allMatch(kept::shareAnyWith)) {
          throw new IllegalStateException(
              "an object was changed after the state '%s' had let it go, over 32 MiB earlier in this call, so the change would be lost. Put it back after you change it"
                  .formatted(each.name));
        }
      }
    }
    forget();
  }

  private ChangeableParts allThatIsStored(@Nullable Object keysValue) {
    var parts = new ChangeableParts();
    parts.add(keysValue);
    for (TrackedValues<?> each : collections) {
      each.findOwn(parts::add);
      each.originals.findUnchanged(parts::add);
    }
    return parts;
  }

  /** Lets go of the objects of a call that was abandoned. */
  public void forget() {
    changed.clear();
    for (TrackedValues<?> each : collections) {
      each.forget();
    }
  }
}
