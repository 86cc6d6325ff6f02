package dev.reprise.sql.runtime;

/**
 * An order of rows, such as {@code (bid, key) -> key.descending(bid.price()).ascending(bid.id())}.
 * Unlike a comparator, it can order state that is larger than memory.
 */
@FunctionalInterface
public interface Sorting<R> {
  /** Adds the values that the row is sorted by, the most significant first. */
  void write(R row, SortKey key);

  default SortKey keyOf(R row) {
    SortKey key = new SortKey();
    write(row, key);
    return key;
  }
}
