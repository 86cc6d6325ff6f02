package dev.reprise.store;

import java.io.IOException;
import java.util.Map;
import java.util.Set;

/** A directory, in which an object can lose one name and gain another in a single step. */
public interface RenamingStore extends Store {
  /**
   * Moves each key's object, if it exists, to the value's name. On return the moves are durable,
   * and so are those that another caller made of the same names.
   *
   * @return the keys that did not exist
   */
  Set<String> rename(Map<String, String> names) throws IOException;

  /**
   * Whether nothing suggests that an object which has gone was moved. With each move, {@link
   * #rename} leaves an empty object, whose name extends the old one and which the caller deletes.
   */
  boolean lacksNoteOfMove(String name) throws IOException;

  /**
   * Whether that note says only that the move was about to be made, as on a file system that can't
   * leave it in the same step. The object may then have been deleted instead.
   */
  default boolean moveWasOnlyBegun(String name) throws IOException {
    return false;
  }

  /**
   * A view that writes nothing, and calls nothing absent, unless its path leads to a directory that
   * has this {@link Anchors anchor}. Closing either closes both.
   */
  RenamingStore anchoredAt(String anchor) throws IOException;

  /**
   * A view for a directory that others write to. It lists no symbolic link below the root, and
   * refuses a name that leads through one.
   */
  RenamingStore withoutLinks();
}
