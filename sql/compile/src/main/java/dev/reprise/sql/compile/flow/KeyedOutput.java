package dev.reprise.sql.compile.flow;

/**
 * An output with a key, to which only stateless steps lead from a keyed change stream. It may have
 * rows that the script has not written, so it gets the retractions of {@code UnseenRows}.
 *
 * @param hasTheirKey whether its key is the change stream's, so that a deletion needs no other
 *     value
 * @param takesUpserts whether a row replaces the last one of its key
 * @param sharesItsRows whether another INSERT leads to it from the same change stream. A filter
 *     must then delete by an update's old row, which is read before the new one that the other may
 *     write
 */
public record KeyedOutput(boolean hasTheirKey, boolean takesUpserts, boolean sharesItsRows) {
  /**
   * Whether a deletion in this flow needs only its key. One that is yet to become an upsert is
   * stored, in a type that earlier plan versions have fixed.
   */
  public boolean deletesByKey(RowFlow flow) {
    return hasTheirKey && (flow.upserts() || !takesUpserts || sharesItsRows);
  }
}
