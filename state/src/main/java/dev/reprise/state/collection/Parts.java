package dev.reprise.state.collection;

/** The current key's parts, as the event being handled sees them. */
public interface Parts {
  /** The part must exist. The caller must not change its bytes. */
  byte[] read(long id);

  void write(long id, byte[] bytes);

  void remove(long id);

  /** An id that none of the key's parts has. */
  long newId();
}
