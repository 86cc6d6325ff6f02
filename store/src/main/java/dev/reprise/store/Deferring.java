package dev.reprise.store;

import java.io.IOException;

/** A store in which an object can be written now and appear later, once, at anyone's word. */
public interface Deferring extends Store {
  /** Writes an object without showing it, and returns the ticket that does. */
  String defer(String name, Content content) throws IOException;

  /**
   * Shows the object and uses its ticket up, in one step.
   *
   * @return false if the ticket had been used or discarded
   */
  boolean redeem(String name, String ticket) throws IOException;

  /** Discards every ticket for this name. */
  void discard(String name) throws IOException;

  /** Discards one ticket, unless it is gone. */
  void discard(String name, String ticket) throws IOException;

  /** Whether the ticket has been neither used nor discarded. */
  boolean holds(String name, String ticket) throws IOException;
}
