package dev.reprise.sql.runtime;

/** What a result of an operator does to the table of its results. */
public enum RowKind {
  INSERT(1),
  /** Retracts a row whose replacement follows in the same event. */
  UPDATE_BEFORE(-1),
  UPDATE_AFTER(1),
  DELETE(-1);

  private final int weight;

  RowKind(int weight) {
    this.weight = weight;
  }

  /** An insertion if the weight is positive, and otherwise a deletion. */
  public static RowKind of(int weight) {
    return weight > 0 ? INSERT : DELETE;
  }

  /** 1 if the row is added, and -1 if it is retracted. */
  public int weight() {
    return weight;
  }
}
