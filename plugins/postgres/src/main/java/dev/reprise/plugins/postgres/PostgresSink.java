package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.BatchSink;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLWarning;

/**
 * Brings a table up to an epoch in one transaction, which also notes that epoch. So a reader sees
 * whole epochs, each once, and a writer that has been replaced changes nothing.
 */
final class PostgresSink implements BatchSink, ReadableSink, Sink.Marks {
  /**
   * A deletion must find its rows by the key's index, though the planner knows nothing of the
   * staged keys. A server that confirms commits before they are durable could lose an epoch.
   */
  private static final String BEGIN =
      """
      SET TRANSACTION ISOLATION LEVEL READ COMMITTED; SET LOCAL timezone = 'UTC';
      SET LOCAL lock_timeout = '20s'; SET LOCAL jit = off; SET LOCAL work_mem = '64MB';
      SET LOCAL enable_hashjoin = off; SET LOCAL enable_mergejoin = off;
      SET LOCAL client_min_messages = error; SET LOCAL statement_timeout = 0; SET LOCAL array_nulls = on;
      SELECT set_config('synchronous_commit', 'on', true)
      WHERE current_setting('synchronous_commit') = 'off'\
      """;

  private static final int ROWS_A_FETCH = 500;

  private interface Work<T> {
    T on(OwnTables own) throws SQLException, IOException;
  }

  private final Address address;
  private final TableUrl url;

  /**
   * Keeps the output going past a row that the server refuses. It is off because the table then
   * lacks that row. Turn it on if someone watches {@code reprise_refused} (journal/typed-sinks.md).
   */
  private final boolean setsAside;

  private final SeenKeys seen = new SeenKeys();
  private @Nullable Connection connection;
  private @Nullable OwnTables ownTables;

  PostgresSink(Address address) {
    this.address = address;
    url = new TableUrl(address, "id-column", "refused");
    setsAside = url.oneOf("refused", "stop", "set-aside").equals("set-aside");
  }

  private <T> T use(Work<T> work) throws IOException {
    try {
      try {
        return work.on(open());
      } finally {
        if (connection != null) {
          Sql.cancelIfLost(connection);
        }
      }
    } catch (SQLException e) {
      throw url.failure(e);
    }
  }

  private OwnTables open() throws SQLException {
    if (ownTables == null) {
      Connection opened = url.connect(Map.of("targetServerType", "primary"));
      connection = opened;
      var own =
          new OwnTables(opened, PostgresTable.read(opened, url.table).stored(), address.name());
      begin(opened);
      own.createMissing();
      commit(opened);
      ownTables = own;
    }
    return ownTables;
  }

  private static void begin(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    Sql.run(connection, BEGIN);
  }

  /** A commit whose wait for a synchronous standby is cancelled succeeds, with only a warning. */
  private static void commit(Connection connection) throws SQLException {
    Sql.run(connection, "SET LOCAL client_min_messages = warning");
    connection.clearWarnings();
    connection.commit();
    connection.setAutoCommit(true);
    for (SQLWarning it = connection.getWarnings(); it != null; it = it.getNextWarning()) {
      if (it instanceof PSQLWarning warning
          && "SyncRepWaitForLSN".equals(warning.getServerErrorMessage().getRoutine())) {
        throw new SQLException("the synchronous standby may lack a commit: " + it.getMessage());
      }
    }
  }

  @Override
  public void check(@Nullable RowSchema schema) throws IOException {
    use(own -> {
      begin(own.connection());
      loader(own, schema).check();
      commit(own.connection());
      return true;
    });
  }

  /** A row that is to be set aside must get as far as the server. */
  @Override
  public List<ColumnLimit> limits(@Nullable RowSchema schema) throws IOException {
    return setsAside
        ? List.of()
        : use(own ->
            TableLimits.of(
                own.connection(),
                own.table(),
                ColumnFit.of(own.table(), schema, url.option("id-column"))));
  }

  /** A user who may only insert rows with no key has no right to read them. */
  @Override
  public @Nullable Contents contents(@Nullable RowSchema schema) throws IOException {
    if (schema == null || schema.key().isEmpty()) {
      return null;
    }
    return use(own -> {
      PostgresTable table = own.table();
      var written = ColumnFit.of(table, schema, url.option("id-column")).columns();
      if (table.hasColumnsBeyond(written)) {
        return Contents.OTHER_COLUMNS;
      }
      return table.isEmpty(own.connection()) ? Contents.NOTHING : Contents.OTHER_RECORDS;
    });
  }

  @Override
  public boolean hasOtherWriters(String publisher) throws IOException {
    return use(own -> {
      begin(own.connection());
      var table = PostgresTable.read(own.connection(), own.table().quoted());
      boolean alone = new RowChecksum(own, publisher).matches(table);
      commit(own.connection());
      return !alone;
    });
  }

  @Override
  public @Nullable List<@Nullable String> storedKeys(RowSchema schema, List<TableRow> rows)
      throws IOException {
    return use(
            own -> {
              begin(own.connection());
              var keys = Optional.ofNullable(storedKeys(own, schema, rows));
              commit(own.connection());
              return keys;
            })
        .orElse(null);
  }

  private @Nullable List<@Nullable String> storedKeys(
      OwnTables own, RowSchema schema, List<TableRow> rows) throws SQLException, IOException {
    var table = PostgresTable.read(own.connection(), own.table().quoted());
    var forms =
        new KeyForms(own.connection(), table, ColumnFit.of(table, schema, url.option("id-column")));
    var notes = new SpellingNotes(own);
    boolean changed = seen.triggersChangeKeys(notes, forms);
    seen.noteQuestion(true);
    if (!changed && forms.keepsAllAsGiven()) {
      return null;
    } else if ((!changed && forms.areKnown()) || rows.isEmpty()) {
      return rows.stream().<@Nullable String>map(forms::knownName).toList();
    } else if (changed
        && rows.stream().anyMatch(it -> it.change() == TableRow.Change.INSERT)
        && notes.lackSomeKeys()) {
      throw new IllegalArgumentException(
          TriggeredKeys.blame(own) + ", and nothing shows which keys wrote its earlier rows");
    }
    RowLoader loader = loader(own, schema);
    var keys = new StoredKeys(own.connection(), loader);
    for (TableRow row : rows) {
      keys.add(row);
    }
    keys.finish();
    if (changed) {
      var _ = new TriggeredKeys(own, loader, keys).place(seen.merged);
    }
    return keys.names();
  }

  @Override
  public @Nullable Long rowsSetAside(String publisher, long epoch) throws IOException {
    return setsAside ? use(own -> own.countSetAside(publisher, epoch)) : null;
  }

  @Override
  public Stakes readAll(@Nullable RowSchema schema, Holdings into) throws IOException {
    return use(own -> {
      Connection session = own.connection();
      session.setAutoCommit(false);
      Sql.run(session, BEGIN.replace("READ COMMITTED", "REPEATABLE READ"));
      RowLoader loader = loader(own, schema);
      ColumnFit fit = loader.fit;
      try (Statement statement = session.createStatement()) {
        statement.setFetchSize(ROWS_A_FETCH);
        ResultSet rows =
            statement.executeQuery(
                "SELECT (SELECT row_to_json(found.*) FROM (SELECT %s) found), %s FROM %s"
                    .formatted(
                        PostgresFinder.asPublished(fit),
                        fit.hasId() ? fit.columns().getLast().quoted() : "NULL",
                        own.table().quoted()));
        while (rows.next()) {
          into.json(rows.getString(2), rows.getString(1).replace('\n', ' '));
        }
      }
      long others = RowChecksum.unexplained(own, loader.summed());
      var stakes =
          new Stakes(
              others == 0 ? "" : Long.toString(others),
              stamps(own),
              !loader.ownsItsRows(),
              own.hasSetAside());
      commit(session);
      return stakes;
    });
  }

  /** The table may have been altered since the last call. */
  private RowLoader loader(OwnTables own, @Nullable RowSchema schema) throws SQLException {
    var table = PostgresTable.read(own.connection(), own.table().quoted());
    table.refuseIfUnlogged(own.connection());
    return new RowLoader(
        own.connection(), table, ColumnFit.of(table, schema, url.option("id-column")));
  }

  /**
   * A commit that was cut short can be seen before a synchronous standby has it. The answer waits
   * for a commit of its own, which that standby confirms only after all earlier ones.
   */
  @Override
  public @Nullable PublishedEpoch lastPublished(String publisher) throws IOException {
    return use(
            own -> {
              begin(own.connection());
              var last = Optional.ofNullable(own.lastEpoch(publisher));
              commit(own.connection());
              return last;
            })
        .orElse(null);
  }

  @Override
  public void publishAll(@Nullable PublishedEpoch after, List<Output> outputs) throws IOException {
    use(own -> {
      begin(own.connection());
      own.advance(after, outputs.getLast());
      try {
        load(own, outputs);
      } catch (KeysMerged e) {
        own.connection().rollback();
        own.connection().setAutoCommit(true);
        throw e;
      }
      commit(own.connection());
      seen.notePublished();
      return true;
    });
  }

  private void load(OwnTables own, List<Output> outputs) throws SQLException, IOException {
    List<List<Part>> alike = new ArrayList<>();
    for (Output output : outputs) {
      boolean begun = false;
      for (Part part : output.parts()) {
        if (!alike.isEmpty()
            && !Objects.equals(part.schema(), alike.getFirst().getFirst().schema())) {
          load(own, output.publisher(), alike);
          alike.clear();
        }
        if (!begun || alike.isEmpty()) {
          alike.add(new ArrayList<>());
        }
        begun = true;
        alike.getLast().add(part);
      }
    }
    if (!alike.isEmpty()) {
      load(own, outputs.getLast().publisher(), alike);
    }
  }

  /** The parts have one schema, and are grouped by their epochs. */
  private void load(OwnTables own, String publisher, List<List<Part>> epochs)
      throws SQLException, IOException {
    RowLoader loader = loader(own, epochs.getFirst().getFirst().schema());

    boolean rewinds = epochs.getFirst().getFirst().rewinds();
    if (rewinds) {
      seen.noteQuestion(false); // A rewind has its order already.
    }
    new RowBatches(
            own,
            loader,
            seen,
            (row, reason) -> refuse(own, publisher, row, loader.fit.schema(), reason, rewinds))
        .load(epochs);
    if (!loader.fit.key().isEmpty()) {
      new RowChecksum(own, publisher).add(loader.checksumChange());
    }
    loader.finish();
  }

  private void refuse(
      OwnTables own,
      String publisher,
      TableRow row,
      RowSchema schema,
      String reason,
      boolean rewinds)
      throws SQLException {
    if (rewinds) {
      throw new SQLException(
          "the table %s refuses the earlier row %s: %s. Change the table so that it takes the row"
              .formatted(url.table, row.id(), reason));
    } else if (!setsAside) {
      throw new SQLException(
          "the table %6$s refuses the row %s: %s. Change the table so that it takes the row, or have such rows go to the table %s: add refused=set-aside to the URL with `reprise upgrade %s --out %s=URL --redirect %5$s`"
              .formatted(
                  row.id(),
                  reason,
                  OwnTables.REFUSED,
                  address.pipeline(),
                  address.name(),
                  url.table));
    }
    own.setAside(publisher, row, schema, reason);
  }

  @Override
  public Marks marks() {
    return this;
  }

  @Override
  public List<String> read(String family) throws IOException {
    return use(own -> own.marks(family));
  }

  @Override
  public List<String> ofEveryFamily() throws IOException {
    return use(PostgresSink::stamps);
  }

  private static List<String> stamps(OwnTables own) throws SQLException {
    return own.marksOf(it -> !RowChecksum.isNotedIn(it));
  }

  @Override
  public void write(String family, String writer, String mark) throws IOException {
    use(own -> {
      own.mark(family, writer, mark);
      return true;
    });
  }

  /** The server rolls back a transaction that is still open. */
  @Override
  public void close() throws IOException {
    try {
      if (connection != null) {
        connection.close();
      }
    } catch (SQLException e) {
      throw url.failure(e);
    }
  }
}
