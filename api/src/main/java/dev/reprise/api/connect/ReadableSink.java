package dev.reprise.api.connect;

import dev.reprise.api.Message;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sink that can say what its place holds. A backup then has a copy of an output with a key, and a
 * restore or a step back can put the place back as it was. Reprise publishes the difference as an
 * epoch of the pipeline.
 */
public interface ReadableSink extends Sink {
  /**
   * Takes what a place holds. An id is that of the record which wrote it, if the place keeps it.
   */
  interface Holdings {
    /** A later message replaces an earlier one of its key, and one with no value deletes it. */
    void message(Message message) throws IOException;

    /**
     * The family that asks, as {@link Sink#writer(String)} has it, or null if that is no matter.
     */
    default @Nullable String family() {
      return null;
    }

    /**
     * A message that is known not to be that family's. Going back leaves its key alone, unless a
     * later message has it too.
     */
    default void strangersMessage(Message message) throws IOException {
      message(message);
    }

    /** A row, as a line of JSON with the output's columns. */
    void json(@Nullable String id, String row) throws IOException;

    /** A row whose columns have the output's names, with values as in {@link TableRow#values}. */
    void row(@Nullable String id, RowSchema schema, List<? extends @Nullable Object> values)
        throws IOException;
  }

  /**
   * Who else has a stake in a place.
   *
   * @param outsiders changes whenever anything but Reprise writes there, and is empty if nothing
   *     ever has
   * @param marks the {@link Marks} of every family
   * @param hasDependents whether deleting a row and writing it again could lose anything
   * @param hasSetAside whether it has ever left out a row that it was given
   */
  record Stakes(String outsiders, List<String> marks, boolean hasDependents, boolean hasSetAside) {}

  /**
   * Whether {@link Stakes#outsiders} also counts the rows that came through {@link #writer}. If
   * not, nothing shows that a deleted fork has sent none, and going back must compare every key.
   */
  default boolean countsWritersAsOutsiders() {
    return false;
  }

  /** Gives all that has been published to the place, and perhaps some that is on its way. */
  Stakes readAll(@Nullable RowSchema schema, Holdings into) throws IOException;
}
