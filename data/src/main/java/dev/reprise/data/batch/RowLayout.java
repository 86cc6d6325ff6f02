package dev.reprise.data.batch;

import java.util.Arrays;

/** The columns of one type's rows. */
public final class RowLayout {
  /** That of rows whose value is one piece. */
  static final RowLayout WHOLE =
      new RowLayout(new Column[] {Column.FIXED, Column.PIECE, Column.PIECE});

  static final int MAX_COLUMNS = 64;

  /** The time's and the key's. */
  static final int LEADING_COLUMNS = 2;

  final Column[] columns;

  /** Where each column starts in a row, and then where the row ends. */
  final int[] offsets;

  private RowLayout(Column[] columns) {
    this.columns = columns;
    this.offsets = new int[columns.length + 1];
    for (int i = 0; i < columns.length; i++) {
      offsets[i + 1] = offsets[i] + columns[i].bytes();
    }
  }

  static RowLayout of(Column[] columns) {
    return WHOLE.has(columns) ? WHOLE : new RowLayout(columns);
  }

  boolean has(Column[] others) {
    return Arrays.equals(columns, others);
  }

  @SuppressWarnings("ReferenceEquality") // No other has its columns.
  boolean isWhole() {
    return this == WHOLE;
  }

  int rowBytes() {
    return offsets[columns.length];
  }
}
