package dev.reprise.sql.compile.tables;

import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.ScriptSettings;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A value of the option {@code connector}. It turns a table's options into the URL of one of
 * Reprise's connectors, so it needs none of that connector's libraries. Any option that it has not
 * asked for is refused afterwards. {@link TableConnectors} lists them.
 */
interface TableConnector {
  /** What a connector reads and writes. */
  enum Carries {
    /** Values in the table's {@code format}. */
    VALUES,
    /** Such values, with keys, headers and timestamps. */
    MESSAGES,
    /** Typed rows, with no format. A table with a primary key is written as upserts. */
    ROWS
  }

  Carries carries(TableOptions options);

  default String input(Table table, TableOptions options, ScriptSettings settings) {
    throw unable(table, options, "read");
  }

  /**
   * Whether its source is told which columns are read, so that it can refuse those that it lacks.
   */
  default boolean expectsColumns() {
    return false;
  }

  /** Whether it is also told the fields within them that are read. */
  default boolean expectsFields(TableOptions options) {
    return false;
  }

  /** {@code updates} is whether the query may retract or replace its rows. */
  default String output(Table table, TableOptions options, boolean updates) {
    throw unable(table, options, "written");
  }

  /** Null unless a lookup join asks the table for each row. */
  default @Nullable LookupTarget lookup(Table table, TableOptions options) {
    return null;
  }

  /**
   * Whether a row that it writes replaces the one with the same primary key, if it carries rows.
   */
  default boolean replacesRows() {
    return true;
  }

  /** The format in which its values are read. */
  default TableFormat inputFormat(TableOptions options, Translation translation) {
    return TableFormats.ofValues(this, options, translation);
  }

  /** Whether the URLs take account of {@code PARTITIONED BY}, which is otherwise refused. */
  default boolean takesPartitions() {
    return false;
  }

  /**
   * Where a lookup asks, and how many answers each task may keep for how long.
   *
   * @param url goes into the jar, so it must name any password as a secret
   */
  record LookupTarget(String url, int cachedAnswers, Duration lifetime, int retries) {}

  static SqlRefused unable(Table table, TableOptions options, String verb) {
    return options.refusal(
        "connector",
        "is '%s', so %s can't be %s".formatted(options.get("connector"), table.name(), verb));
  }
}
