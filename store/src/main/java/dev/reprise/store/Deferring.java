package dev.reprise.store;

import java.io.IOException;

/** A store in which an object can be written now and appear later, once, at anyone's word. */
public interface Deferring extends Store {
  /** The server still has a ticket, but has lost the content that it stood for. */
  final class Spoilt extends IOException {
    private static final long serialVersionUID = 1;

    public Spoilt(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** Writes an object without showing it, and returns the ticket that does. */
  String defer(String name, Content content) throws IOException;

  /**
   * Shows the object and uses its ticket up. Unless it succeeds, the caller hears of every request
   * that failed or had no answer. A server that crashes meanwhile may use the ticket up in vain.
   *
   * @return false if the ticket had been used or discarded
   * @throws Spoilt if it never showed the object, and never will
   */
  boolean redeem(String name, String ticket) throws IOException;

  /** Discards every ticket for this name. */
  void discard(String name) throws IOException;

  /** Discards one ticket, unless it is gone. */
  void discard(String name, String ticket) throws IOException;

  /** Whether the ticket has been neither used nor discarded. */
  boolean holds(String name, String ticket) throws IOException;

  /**
   * Whether the object is absent, and a trace of its deletion is left, as versioning leaves one.
   */
  boolean showsDeletionOf(String name) throws IOException;
}
