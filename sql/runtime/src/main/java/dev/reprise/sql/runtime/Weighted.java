package dev.reprise.sql.runtime;

/**
 * A row of an updating flow, which either adds itself to a table or retracts an equal row. Rows of
 * a flow that only appends don't implement this.
 */
public interface Weighted<R> {
  /** 1 for an insertion, and -1 for a retraction. */
  int weight();

  R withWeight(int weight);
}
