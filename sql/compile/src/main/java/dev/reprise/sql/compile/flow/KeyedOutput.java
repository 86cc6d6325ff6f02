package dev.reprise.sql.compile.flow;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An output with a key, to which only stateless steps lead from a keyed change stream. It may have
 * rows that the script has not written, so it gets the retractions of {@code UnseenRows}.
 *
 * @param key the columns of the step at hand that are both its key and a change stream's, so that a
 *     deletion needs no other value. It is null if there are none
 * @param storesWholeRows whether retractions are stored on their way to become upserts, in a type
 *     that an earlier plan version has fixed
 */
public record KeyedOutput(@Nullable Set<Integer> key, boolean storesWholeRows) {
  /** Whether a deletion in this flow needs only its key. */
  public boolean deletesByKey(RowFlow flow) {
    return key != null && (flow.upserts() || !storesWholeRows);
  }
}
