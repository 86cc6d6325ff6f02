package dev.reprise.state.collection;

import dev.reprise.state.PartBuffer;

/** The current key's parts, as the event being handled sees them. */
public interface Parts {
  /**
   * The part must exist. The buffer is valid until the event ends, or the part is written through
   * another.
   */
  PartBuffer read(long id);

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
