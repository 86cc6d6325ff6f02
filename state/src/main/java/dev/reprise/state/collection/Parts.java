package dev.reprise.state.collection;

import dev.reprise.state.PartBuffer;
import java.util.function.Supplier;

/** The current key's parts, as the event being handled sees them. */
public interface Parts {
  /**
   * The part must exist. The buffer is valid until the event ends, or the part is written through
   * another.
   */
  PartBuffer read(long id);

  /**
   * If a part is not in memory, has it fetched together with others. The caller is about to read
   * it, and probably them.
   */
  default void readAhead(long id, Supplier<long[]> together) {}

  /** An empty buffer, with an id that none of the key's parts has. */
  PartBuffer create();

  /** Must follow each edit of a buffer. */
  void write(PartBuffer part);

  void remove(long id);

  /** Whether a new tree has packed nodes. It is false in a replay of release 0.4.0 or earlier. */
  default boolean packsNewTrees() {
    return true;
  }
}
