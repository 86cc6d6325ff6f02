package dev.reprise.plugins.postgres;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.plugins.postgres.TableVersion.Traits;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * Stops an input whose table has been altered, of which the log says nothing. Of all that decides
 * what the rows are, only these changes are known to be harmless: a new column with no values, a
 * new label of an enum, and a move of the same rows to a new file.
 *
 * @param table its name, as the URL has it
 * @param ignoresAlterations whether the URL says so, which counts for one {@link Excuse}
 */
record TableWatch(
    String table, String publication, boolean ignoresTruncation, boolean ignoresAlterations) {

  /** Refuses a table whose changes can't be followed. */
  TableVersion first(Connection connection) throws SQLException {
    CatalogLook now = look(connection, TableVersion.NONE);
    checkKind(List.of(), now);
    return ignoresAlterations ? excused(connection, TableVersion.NONE, now) : now.version();
  }

  /** Where a version of the pipeline starts, if it has not yet committed an epoch. */
  ChangePosition atFirstEpoch(ChangePosition read) {
    return ignoresAlterations ? read.with(read.table().with(Excuse.UNUSED)) : read;
  }

  /**
   * Goes on to what the catalog has now. The columns stay, as the log may be far behind that,
   * unless their change is excused.
   */
  ChangePosition follow(Connection connection, ChangePosition read) throws SQLException {
    TableVersion was = read.table();
    CatalogLook now = look(connection, was);
    // Release 0.6.0 noted no use of the option.
    boolean excuses =
        was.excuse() == null ? ignoresAlterations : Excuse.UNUSED.equals(was.excuse());
    new TableWatch(table, publication, ignoresTruncation, excuses).compare(connection, read, now);
    return read.with(
        excuses
            ? excused(connection, was, now)
            : now.version().withColumns(was.columns()).with(was.excuse()));
  }

  private static TableVersion excused(Connection connection, TableVersion was, CatalogLook now)
      throws SQLException {
    Traits before = requireNonNullElse(was.traits(), now.traits());
    return now.version()
        .with(
            new Excuse(ReplicationSlot.logEnd(connection), before.numbers(), before.identities()));
  }

  private void compare(Connection connection, ChangePosition read, CatalogLook now)
      throws SQLException {
    TableVersion was = read.table();
    Traits traits = was.traits();
    checkKind(traits == null ? List.of() : traits.allowed(), now);
    stopIfColumnsDiffer(was, now.version().columns());
    stopIf(
        now.version().filled() > was.filled(),
        "a column was added with a default, which the earlier rows now have");
    if (traits != null) {
      checkPublication(traits, now.traits());
      checkDefinitions(
          traits, now, read.stretches().stream().anyMatch(it -> !it.lastKey().isEmpty()));
    }
    if (now.version().file() != was.file()) {
      checkNewFile(connection, was, now);
    }
  }

  private CatalogLook look(Connection connection, TableVersion was) throws SQLException {
    return CatalogLook.take(connection, table, publication, was.traits())
        .filter(it -> was.oid() == 0 || was.oid() == it.version().oid())
        .orElseThrow(() ->
            new IllegalArgumentException(
                "the table has been dropped, renamed or replaced. Put it back, or read it anew, in"
                    + " a new pipeline or as a new input"));
  }

  private void checkKind(List<String> allowed, CatalogLook now) {
    List<String> fresh = new ArrayList<>(now.traits().allowed());
    fresh.removeAll(allowed);
    if (!now.logged()) {
      throw new IllegalArgumentException(
          "the table is UNLOGGED, so the log lacks its changes. Run ALTER TABLE %s SET LOGGED, and read it anew"
              .formatted(table));
    } else if (fresh.contains(Traits.CHILDREN) && !ignoresAlterations) {
      throw new IllegalArgumentException(
          "other tables inherit from this one. Its key does not hold among them, and the log does"
              + " not say which rows come and go with one. Read each as a table of its own, and to"
              + " have just this one's own rows, add altered=ignore to the input's URL");
    } else if (fresh.contains(Traits.DEFERRABLE) && !ignoresAlterations) {
      throw new IllegalArgumentException(
          "the table's primary key is DEFERRABLE, so two rows may share a key in the log. Make it"
              + " NOT DEFERRABLE, or if no transaction ever lets two rows share one, add"
              + " altered=ignore to the input's URL");
    }
  }

  /** Checks the columns of changes that no excuse covers. */
  void checkColumns(TableVersion was, List<String> next) {
    new TableWatch(table, publication, ignoresTruncation, false).stopIfColumnsDiffer(was, next);
  }

  /** Columns keep their order, and new ones come last. */
  private void stopIfColumnsDiffer(TableVersion was, List<String> next) {
    for (int i = 0; i < was.columns().size(); i++) {
      String column = was.columns().get(i);
      if (i >= next.size() || !next.get(i).equals(column)) {
        stop(
            "its column %s was dropped, renamed or given another type"
                .formatted(column.substring(0, column.lastIndexOf(' '))));
      }
    }
  }

  private void checkPublication(Traits was, Traits now) {
    if (!was.publication().equals(now.publication())) {
      stop("it is now read through another publication, which may not always have had it");
    } else if (was.routes().stream().noneMatch(now.routes()::contains)) {
      throw new IllegalArgumentException(
          "the table has been out of the publication " + publication + ReplicationSlot.ADVICE);
    } else if (!was.settings().equals(now.settings())) {
      stop("its publication was given other options or another owner");
    }
  }

  private void checkDefinitions(Traits was, CatalogLook now, boolean amidRows) {
    stopIf(
        !now.earlierIdentities().equals(was.identities()) || now.lastDropped() > was.lastColumn(),
        "a column was dropped, renamed or given another type, or is no longer generated");
    stopIf(
        !now.earlierTypes().equals(was.types()),
        "a value of an enum was renamed, or a composite type was given other fields");
    if (!now.traits().key().equals(was.key())) {
      if (amidRows) {
        throw new IllegalArgumentException(PrimaryKey.CHANGED + ReplicationSlot.ADVICE);
      }
      stop("its primary key was changed");
    }
  }

  private void checkNewFile(Connection connection, TableVersion was, CatalogLook now)
      throws SQLException {
    Traits traits = was.traits();
    // In a new file, nothing shows whether a new column's values came from a default.
    if (traits == null
        || !traits.identities().equals(now.traits().identities())
        || !keptItsRows(connection, traits, now)) {
      stopIf(!now.version().definitions().equals(was.definitions()), "its rows were rewritten");
      stopIf(
          now.mayBeUnlogged() && !ignoresTruncation,
          "it was either truncated, which truncate=ignore allows, or rewritten, as by SET"
              + " UNLOGGED");
    }
  }

  /**
   * Whether the new file is known not to be from {@code ALTER TABLE}. That makes another table for
   * large values, and writes each row as its own transaction's. {@code VACUUM FULL} and {@code
   * CLUSTER} do neither.
   */
  private boolean keptItsRows(Connection connection, Traits was, CatalogLook now)
      throws SQLException {
    return (was.toast() != 0 && was.toast() == now.traits().toast())
        || !Sql.texts(
                connection,
                "SELECT 1 FROM (SELECT xmin FROM ONLY %s LIMIT 1000000) sample WHERE age(xmin) > age(?::xid) LIMIT 1"
                    .formatted(PostgresTable.read(connection, table).quoted()),
                was.horizon())
            .isEmpty();
  }

  private void stopIf(boolean altered, String how) {
    if (altered) {
      stop(how);
    }
  }

  private void stop(String how) {
    if (!ignoresAlterations) {
      throw new IllegalArgumentException(
          "the table was altered: %s, and the log has no changes for that. If the values that the pipeline reads are as they were, give the input's URL with altered=ignore in an upgrade, which excuses only what has been altered by then"
              .formatted(how));
    }
  }
}
