package dev.reprise.plugins.postgres;

import java.util.List;

/** The columns that a pipeline reads. One that its changes lack would be null in each. */
record ExpectedColumns(List<String> names) {
  static List<String> logged(PostgresTable table) {
    return table.columns().stream()
        .filter(it -> !it.generated())
        .map(PostgresTable.Column::name)
        .toList();
  }

  void check(PostgresTable table) {
    for (String column : names) {
      if (!logged(table).contains(column)) {
        throw new IllegalArgumentException(
            "the changes of %s have no column '%s'; they have %s. Case counts, and generated columns are left out"
                .formatted(table.name(), column, logged(table)));
      }
    }
  }
}
