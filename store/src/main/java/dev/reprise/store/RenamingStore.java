package dev.reprise.store;

import java.io.IOException;
import java.util.Map;

/** A store in which an object can lose one name and gain another in a single step. */
public interface RenamingStore extends Store {
  /**
   * Moves each key's object, if it exists, to the value's name. On return the moves are durable,
   * and so are those that another caller made of the same names.
   */
  void rename(Map<String, String> names) throws IOException;
}
