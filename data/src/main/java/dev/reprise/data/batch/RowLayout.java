package dev.reprise.data.batch;

import java.util.Arrays;

/** The columns of one type's rows. */
public final class RowLayout {
  static final RowLayout WHOLE = new RowLayout(Rows.WHOLE);

  final Column[] columns;

  RowLayout(Column[] columns) {
    this.columns = Arrays.equals(columns, Rows.WHOLE) ? Rows.WHOLE : columns;
  }
}
