package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.plugins.postgres.ChangePosition.Stretch;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the rest of a table's rows, in one snapshot. */
record TableSnapshot(
    TableUrl url, Connection control, PostgresTable table, PrimaryKey key, ChangeQueue queue) {
  private static final int ROWS_AT_ONCE = 1000;

  /** The server may sort the whole table before it gives a row. */
  private static final String SORTING_SECONDS = "600";

  void run() throws SQLException, InterruptedException {
    ChangePosition from = queue.end();
    try (Connection connection =
        ChangeSource.connect(url, Map.of("socketTimeout", SORTING_SECONDS))) {
      connection.setAutoCommit(false);
      Sql.run(
          connection,
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK %s IN ACCESS SHARE MODE"
              .formatted(table.quoted()));
      String snapshot = Sql.texts(connection, "SELECT pg_current_snapshot()").getFirst();
      Landmark landmark = Landmark.write(control);

      // The log has no generated columns.
      List<Column> columns = table.columns().stream().filter(it -> !it.generated()).toList();
      var json =
          new ChangeJson(
              control,
              table,
              columns.stream().map(Column::name).toList(),
              columns.stream().map(Column::typeId).toList());
      try (PreparedStatement query = rowsAfter(connection, from, columns);
          ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          List<@Nullable String> row = new ArrayList<>(columns.size());
          for (int i = 1; i <= columns.size(); i++) {
            row.add(rows.getString(i));
          }
          add(
              json.line('r', null, row, 0),
              () -> from.afterRows(new Stretch(snapshot, key.in(json.names, row)), landmark));
        }
      }
      add(new byte[0], () -> from.afterRows(new Stretch(snapshot, List.of()), landmark));
    }
  }

  private PreparedStatement rowsAfter(
      Connection connection, ChangePosition from, List<Column> columns) throws SQLException {
    List<String> last =
        from.stretches().isEmpty() ? List.of() : from.stretches().getLast().lastKey();
    PreparedStatement query =
        connection.prepareStatement(
            "SELECT %s FROM ONLY %s WHERE %s ORDER BY %s"
                .formatted(
                    columns.stream().map(Column::quoted).collect(joining(", ")),
                    table.quoted(),
                    last.isEmpty() ? "true" : "(" + key.quoted() + ") > " + key.parameters(),
                    key.quoted()));
    for (int i = 0; i < last.size(); i++) {
      query.setString(i + 1, last.get(i));
    }
    query.setFetchSize(ROWS_AT_ONCE);
    return query;
  }

  private void add(byte[] line, Supplier<ChangePosition> after) throws InterruptedException {
    while (!queue.offer(line, after)) {}
  }
}
