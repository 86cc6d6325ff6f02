package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.plugins.postgres.ChangePosition.Stretch;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Reads the rest of a table's rows, in one snapshot. */
record TableSnapshot(TableUrl url, Connection control, TableWatch watch, ChangeQueue queue) {
  /** The server may sort the whole table before it gives a row. */
  private static final String SORTING_SECONDS = "600";

  void run(String quotedTable) throws SQLException, InterruptedException {
    try (Connection connection =
        ChangeSource.connect(url, Map.of("socketTimeout", SORTING_SECONDS))) {
      connection.setAutoCommit(false);
      Sql.run(
          connection,
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK %s IN ACCESS SHARE MODE"
              .formatted(quotedTable));
      String snapshot = Sql.texts(connection, "SELECT pg_current_snapshot()").getFirst();
      Landmark landmark = Landmark.write(control);
      // Only the lock keeps the table as it is.
      ChangePosition from = watch.follow(control, queue.end());
      PostgresTable table = PostgresTable.read(control, quotedTable);
      PrimaryKey key = PrimaryKey.of(control, table);

      // The log has no generated columns.
      List<Column> columns = table.columns().stream().filter(it -> !it.generated()).toList();
      var json =
          new ChangeJson(
              control,
              table,
              columns.stream().map(Column::name).toList(),
              columns.stream().map(Column::typeId).toList());
      List<String> last =
          from.stretches().isEmpty() ? List.of() : from.stretches().getLast().lastKey();
      // A copy gives one row at a time, and a query's result as many as are asked for, however
      // large.
      CopyOut rows =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT %s FROM ONLY %s WHERE %s ORDER BY %s) TO STDOUT"
                      .formatted(
                          columns.stream().map(Column::quoted).collect(joining(", ")),
                          quotedTable,
                          last.isEmpty() ? "true" : key.after(connection, last),
                          String.join(", ", key.quoted())));
      for (byte[] line; (line = rows.readFromCopy()) != null; ) {
        List<@Nullable String> row = fields(line);
        add(
            json.line('r', null, row, 0),
            () -> from.afterRows(new Stretch(snapshot, key.in(json.names, row)), landmark));
      }
      add(new byte[0], () -> from.afterRows(new Stretch(snapshot, List.of()), landmark));
    }
  }

  private static List<@Nullable String> fields(byte[] line) {
    List<@Nullable String> row = new ArrayList<>();
    for (String field : new String(line, 0, line.length - 1, UTF_8).split("\t", -1)) {
      row.add(field.equals("\\N") ? null : field.indexOf('\\') < 0 ? field : unescape(field));
    }
    return row;
  }

  private static String unescape(String field) {
    var text = new StringBuilder(field.length());
    for (int at = 0; at < field.length(); at++) {
      char next = field.charAt(at);
      text.append(
          next == '\\' ? "\b\f\n\r\t\013\\".charAt("bfnrtv\\".indexOf(field.charAt(++at))) : next);
    }
    return text.toString();
  }

  private void add(byte[] line, Supplier<ChangePosition> after) throws InterruptedException {
    while (!queue.offer(line, after)) {}
  }
}
