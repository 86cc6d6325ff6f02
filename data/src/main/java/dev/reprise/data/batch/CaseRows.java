package dev.reprise.data.batch;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Rows that all hold one case of a union of two, as those from one side of a join do. They have
 * that case's own columns, and so pack as well as its records would alone.
 */
public record CaseRows<T, C>(
    RowLayout layout, RowCodec<T> union, Function<T, C> content, RowCodec<C> rows)
    implements RowCodec<T> {

  /**
   * The codec for an edge that carries only the first case, or only the second.
   *
   * @param union keeps each value in one piece
   */
  public static <T, C> RowCodec<T> of(
      RowCodec<T> union, boolean first, Function<T, C> content, RowCodec<C> rows) {
    List<Column> columns = new ArrayList<>(List.of(rows.layout().columns));
    columns.add(RowLayout.LEADING_COLUMNS, first ? Column.FIRST_CASE : Column.SECOND_CASE);
    return rows.layout().isWhole() || columns.size() > RowLayout.MAX_COLUMNS
        ? union
        : new CaseRows<>(RowLayout.of(columns.toArray(Column[]::new)), union, content, rows);
  }

  @Override
  public void write(T value, Object key, RowWriter to) {
    rows.write(content.apply(value), key, to);
  }

  @Override
  public T read(Rows from) {
    return union.read(from);
  }
}
