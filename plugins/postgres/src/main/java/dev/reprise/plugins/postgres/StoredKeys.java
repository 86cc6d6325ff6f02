package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks the server which row each of some rows' keys names. The answer is a temporary table, which
 * leaves out a row that its columns can't hold. Beside each key as it would be stored, it has:
 *
 * <ul>
 *   <li>{@code reprise_turn}, the row's number among those that were asked about, from 0
 *   <li>{@code reprise_record} and {@code reprise_deleted}, the row's id and whether it deletes
 *   <li>{@code reprise_key}, the {@linkplain #digest digest} of the pipeline's key
 *   <li>{@code reprise_given_0} and so on, the texts that were sent for that key
 *   <li>for {@link TriggeredKeys}, {@code reprise_known}, whether the key is as the triggers leave
 *       it, and {@code reprise_name}, as {@link KeyForms#nameIn} gives it
 * </ul>
 */
final class StoredKeys {
  static final String TABLE = "pg_temp.reprise_keys";
  private static final int ROWS_AT_ONCE = 5_000;

  private final Connection connection;
  private final KeyForms forms;
  private final ColumnFit fit;
  private final boolean wholeRows;
  private final List<TableRow> batch = new ArrayList<>();
  private int asked;

  StoredKeys(Connection connection, RowLoader loader) throws SQLException {
    this.connection = connection;
    forms = loader.forms;
    fit = forms.fit;
    Sql.run(
        connection,
        """
        CREATE TEMP TABLE %s ON COMMIT DROP AS SELECT %s, reprise_turn, reprise_deleted, ''::text AS reprise_record,
          NULL::uuid AS reprise_key, %s, NULL::uuid AS reprise_name, false AS reprise_known FROM %s WITH NO DATA\
        """
            .formatted(
                TABLE,
                Sql.each(fit.columns(), "%s", ", "),
                eachGiven("''::text AS "),
                RowLoader.STAGING));
    wholeRows = loader.followsTriggers;
  }

  private String eachGiven(String prefix) {
    return IntStream.range(0, fit.key().size())
        .mapToObj(i -> prefix + "reprise_given_" + i)
        .collect(joining(", "));
  }

  /** It is short enough for an index, and any encoding holds it. */
  static String digest(@Nullable String key) {
    return UUID.nameUUIDFromBytes(String.valueOf(key).getBytes(UTF_8)).toString();
  }

  /** How many rows it has been given. */
  int count() {
    return asked + batch.size();
  }

  void add(TableRow row) throws IOException {
    batch.add(wholeRows ? row : keyAlone(row));
    if (batch.size() == ROWS_AT_ONCE) {
      try {
        flush();
      } catch (SQLException e) {
        throw new IOException(Sql.reason(e));
      }
    }
  }

  private TableRow keyAlone(TableRow row) {
    List<@Nullable Object> values =
        Arrays.<@Nullable Object>asList(new @Nullable Object[row.values().size()]);
    for (String column : fit.schema().key()) {
      int place = fit.schema().indexOf(column);
      values.set(place, row.values().get(place));
    }
    return new TableRow(row.change(), row.id(), row.key(), values);
  }

  private void flush() throws SQLException, IOException {
    String target =
        "%s (%s, reprise_turn, reprise_deleted, reprise_record, reprise_key, reprise_known, %s)"
            .formatted(TABLE, Sql.each(fit.columns(), "%s", ", "), eachGiven(""));
    RowErrors.passOver(
        connection,
        0,
        batch.size(),
        (from, to) -> {
          int[] turn = {asked + from};
          CopyWriter.copy(
              connection,
              target,
              RowSieve.each(batch.subList(from, to)),
              (row, copy) -> {
                copy.add(row, fit);
                copy.add(turn[0]++);
                copy.add(RowSieve.deletes(row) ? "t" : "f");
                copy.add(row.id());
                copy.add(digest(row.key()));
                copy.add(row.change() == TableRow.Change.INSERT ? "t" : "f");
                forms.given(row).forEach(copy::add);
              });
        });
    asked = count();
    batch.clear();
  }

  /** Completes the answer. */
  void finish() throws SQLException, IOException {
    flush();
  }

  /** For each row, the name of the row that it names, or null if it was left out. */
  List<@Nullable String> names() throws SQLException {
    List<@Nullable String> names = Arrays.<@Nullable String>asList(new @Nullable String[asked]);
    Sql.query(
        connection,
        "SELECT reprise_turn, %s FROM %s k".formatted(forms.nameIn("k"), TABLE),
        row -> {
          names.set(row.getInt(1), row.getString(2));
          return true;
        });
    return names;
  }
}
