package dev.reprise.api;

import org.jspecify.annotations.Nullable;

/**
 * One key's list, in the order of adding. It may be larger than memory: a change rewrites a few
 * kilobytes, and iteration reads as it goes. It may be changed while it is being iterated. It is
 * valid only during the call that it was got in. An element goes in as a copy. One that comes out
 * is stored with its changes when the call returns, unless it has been added to this list again.
 */
public interface ListState<E> extends Iterable<E> {
  void add(E element);

  /** The oldest element, or null if there is none. */
  @Nullable E first();

  /** Removes the oldest element and returns it, or null if there is none. */
  @Nullable E removeFirst();

  long size();

  void clear();
}
