package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.RowSchema.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableProperties;

/** Refuses a table in which a key's new row might not replace its old one. */
final class UpsertChecks {
  private static final Set<TypeName> NOT_IN_A_KEY =
      Set.of(TypeName.FLOAT, TypeName.DOUBLE, TypeName.LIST, TypeName.MAP, TypeName.ROW);

  private UpsertChecks() {}

  static void checkKeyTypes(RowSchema rows) {
    for (String column : rows.key()) {
      if (NOT_IN_A_KEY.contains(rows.columns().get(rows.indexOf(column)).type().name())) {
        throw new IllegalArgumentException(
            "'%s' can't be in the key, since Iceberg allows no floating-point or nested column there"
                .formatted(column));
      }
    }
  }

  /** Other engines replace the rows of such a table, which takes a key that the plan knows. */
  static void checkAppends(Map<String, String> properties, RowSchema rows) {
    if (rows.key().isEmpty()
        && Boolean.parseBoolean(properties.get(TableProperties.UPSERT_ENABLED))) {
      throw new IllegalArgumentException(
          "the table's property %s is true, but the rows have no key; declare one with PRIMARY KEY or Format.rows().key(…), or unset that property"
              .formatted(TableProperties.UPSERT_ENABLED));
    }
  }

  /** {@code key} has the table's names for its columns. */
  static void checkUpserts(BaseTable table, List<String> key) {
    if (key.isEmpty()) {
      return;
    }
    if (table.operations().current().formatVersion() < 2) {
      throw new IllegalArgumentException(
          "rows that have a key need a table with format-version 2 or later");
    }
    Set<String> own = table.schema().identifierFieldNames();
    if (!own.isEmpty() && !own.equals(Set.copyOf(key))) {
      throw new IllegalArgumentException(
          "the table's key is %s, but the rows' is %s".formatted(own, key));
    }
    checkPartitions(key, table.spec());
    Snapshot now = table.currentSnapshot();
    for (ManifestFile files :
        now == null || table.spec().isUnpartitioned()
            ? List.<ManifestFile>of()
            : now.dataManifests(table.io())) {
      if (files.partitionSpecId() != table.spec().specId()
          && (files.hasAddedFiles() || files.hasExistingFiles())) {
        throw new IllegalArgumentException(
            "the table has files from before its partitioning changed, whose rows can't be"
                + " replaced; rewrite its data files first");
      }
    }
  }

  /** A deletion reaches only its own partition. */
  static void checkPartitions(List<String> key, PartitionSpec spec) {
    for (PartitionField field : spec.fields()) {
      String column = spec.schema().findColumnName(field.sourceId());
      if (!key.isEmpty() && !key.contains(column)) {
        throw new IllegalArgumentException(
            "the table is partitioned by '%s', so that must be in the key %s"
                .formatted(column, key));
      }
    }
  }
}
