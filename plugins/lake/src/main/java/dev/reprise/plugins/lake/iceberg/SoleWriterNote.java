package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.Sink;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;

/**
 * A property that names the last snapshot whose rows one publisher alone has written. Each commit
 * carries it forward, so it outlives the snapshots that show it.
 */
record SoleWriterNote(String publisher) {
  private String property() {
    return "reprise.sole-writer." + Sink.Output.writerOf(publisher);
  }

  /** Whether the table is known to have had nothing but compactions since. */
  boolean holds(Table table) {
    String noted = table.properties().get(property());
    Long id = table.currentSnapshot() == null ? null : table.currentSnapshot().snapshotId();
    while (id != null && !id.toString().equals(noted)) {
      Snapshot later = table.snapshot(id);
      if (later == null || !DataOperations.REPLACE.equals(later.operation())) {
        return false;
      }
      id = later.parentId();
    }
    return true;
  }

  /** Notes the last snapshot of a transaction at whose start it held. */
  void carryTo(Transaction own) {
    own.updateProperties()
        .set(property(), Long.toString(own.table().currentSnapshot().snapshotId()))
        .commit();
  }
}
