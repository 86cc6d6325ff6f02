package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Reads back the rows that an output has written to a table. */
record TableContents(Table table, ColumnIds ids) {
  /** With {@code hasId}, the last of the columns holds the record's id. */
  void readInto(ReadableSink.Holdings into, boolean hasId) throws IOException {
    List<Types.NestedField> stored = new ArrayList<>();
    List<Types.NestedField> written = new ArrayList<>();
    for (RowSchema.Field field : ids.rows.columns()) {
      Types.NestedField column = table.schema().findField(ids.idOf(List.of(field.name())));
      if (column != null) {
        stored.add(column);
        written.add(Types.NestedField.from(column).withName(field.name()).build());
      }
    }
    var columns = new Schema(stored);
    RowSchema schema = TableValues.schemaOf(new Schema(written));
    int id = hasId ? schema.indexOf(ids.rows.columns().getLast().name()) : -1;
    try (var files = table.newScan().planFiles()) {
      for (FileScanTask file : files) {
        try (var rows = SplitsReader.liveRows(table, columns, file)) {
          for (var row : rows) {
            List<@Nullable Object> values = TableValues.of(row, columns.asStruct());
            into.row(id < 0 ? null : (String) values.get(id), schema, values);
          }
        }
      }
    }
  }

  /**
   * Names the newest snapshot in which another writer changed rows, or may have before it expired.
   */
  String outsiders() {
    for (Snapshot at = table.currentSnapshot(); at != null; ) {
      boolean own = at.summary() != null && at.summary().containsKey(EpochNote.EPOCH);
      Long parent = at.parentId();
      if (!own && !DataOperations.REPLACE.equals(at.operation())) {
        return Long.toString(at.snapshotId());
      }
      if (parent == null && at.sequenceNumber() > 1) {
        return "before " + at.snapshotId();
      }
      at = parent == null ? null : table.snapshot(parent);
      if (parent != null && at == null) {
        return parent.toString();
      }
    }
    return "";
  }
}
