package dev.reprise.api;

import org.jspecify.annotations.Nullable;

/** One key's running {@link Aggregate}. It is valid only during the call that it was got in. */
public interface TotalState<T, A> {
  /** Merges an item into the total, and returns the new total. */
  A add(T item);

  /** The total, or null if nothing has been added. */
  @Nullable A get();

  void clear();
}
