package dev.reprise.api.connect;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of an output, as a change to a table. A sink may keep it.
 *
 * @param id as in {@link Sink.Receiver}
 * @param key the key's columns as a JSON object, so equal texts are equal keys. It is null for an
 *     insertion
 * @param values one for each column, of the class that its {@link RowSchema.TypeName} names. A
 *     deletion has only those of the key, and null for the others
 */
public record TableRow(
    Change change, String id, @Nullable String key, List<@Nullable Object> values) {
  public enum Change {
    /** Adds a row to an output that has no key. */
    INSERT,
    /** Adds its key's row, or replaces it. */
    UPSERT,
    /** Removes its key's row, if there is one. */
    DELETE
  }

  @FunctionalInterface
  public interface Receiver {
    void accept(TableRow row) throws IOException;
  }
}
