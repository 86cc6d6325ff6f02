package dev.reprise.api.internal;

import dev.reprise.api.Format;

/** What a script's {@code Pipeline} offers for state that the script encodes itself. */
public interface StoredAsJson {
  /**
   * A codec that follows the rules for state, and whose values' collections can all be changed.
   *
   * @throws IllegalArgumentException if state can't be of this type
   */
  <T> Format.Custom<T> stateCodec(Class<T> type);
}
