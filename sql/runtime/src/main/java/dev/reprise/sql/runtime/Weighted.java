package dev.reprise.sql.runtime;

/**
 * A row of an updating flow, which either adds itself to a table or retracts an equal row. Rows of
 * a flow that only appends don't implement this.
 */
public interface Weighted<R> {
  /** The weight of a row that replaces one which its change does not show. */
  int REPLACES_UNKNOWN = 2;

  /** The weight of a row that a change has left as it was, for a later operator that lacks it. */
  int UNCHANGED = 3;

  /** The weight of an update's old row, which the script may never have had. */
  int UNSEEN_OLD = -2;

  /** The weight of a deleted row that the script has not had. Only its key can be trusted. */
  int UNSEEN_DELETED = -3;

  /** The weight of a row that fails a filter, if nothing says whether its old row passed. */
  int IN_DOUBT = -4;

  /**
   * The weight of a copy that follows a row which has replaced an unknown one. A filter that stops
   * it makes it {@link #IN_DOUBT}, and otherwise it means nothing.
   */
  int UNSEEN_REPLACED = -5;

  /** The weight of a row that a folder gives only after its key's later changes. */
  int EARLIER_ROW = -6;

  /** As {@link #UNSEEN_DELETED}, for a deletion that a folder gives as late as that. */
  int EARLIER_DELETED = -7;

  /**
   * 1 for an insertion, and -1 for a retraction. The other weights occur only between a keyed
   * change stream and a keyed output, which may have rows that the script has not written.
   */
  int weight();

  R withWeight(int weight);
}
