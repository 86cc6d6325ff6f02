package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteReader;
import org.jspecify.annotations.Nullable;

/** Decodes JSON Lines. One task owns each instance. */
public interface LineReader<T> {
  /**
   * Decodes the line at the cursor, which ends at a line feed or at the limit, and moves past it,
   * even if it is bad.
   *
   * @return null if the line is blank
   * @throws BadLine if it is not valid JSON or does not fit the type
   */
  @Nullable T read(ByteReader in);
}
