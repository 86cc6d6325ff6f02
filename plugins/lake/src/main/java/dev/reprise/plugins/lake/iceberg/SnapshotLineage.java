package dev.reprise.plugins.lake.iceberg;

import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ancestors of a table's snapshots. Those that have expired are sought in its earlier
 * metadata, for as long as that is kept. Each file of metadata lists only its last few
 * predecessors, so the oldest of those leads on to others.
 */
final class SnapshotLineage {
  private final Map<Long, Snapshot> known = new HashMap<>();
  private final Map<Long, Long> parents = new HashMap<>();
  private final FileIO io;
  private final long sinceMillis;
  private Iterator<TableMetadata.MetadataLogEntry> earlier;

  /** Beyond the files that {@code table} lists, it goes back only to {@code sinceMillis}. */
  SnapshotLineage(TableMetadata table, FileIO io, long sinceMillis) {
    this.io = io;
    this.sinceMillis = sinceMillis;
    earlier = table.previousFiles().reversed().iterator();
    learn(table);
  }

  /** Null if it has none, or no trace of that is left. */
  @Nullable Snapshot parentOf(Snapshot child) {
    // Some engines clear the id of a parent as that expires.
    while (!parents.containsKey(child.snapshotId()) && learnMore()) {}
    Long id = parents.get(child.snapshotId());
    while (id != null && !known.containsKey(id) && learnMore()) {}
    return id == null ? null : known.get(id);
  }

  private boolean learnMore() {
    if (!earlier.hasNext()) {
      return false;
    }
    InputFile file = io.newInputFile(earlier.next().file());
    if (file.exists()) {
      TableMetadata then = TableMetadataParser.read(file);
      learn(then);
      if (!earlier.hasNext() && then.lastUpdatedMillis() >= sinceMillis) {
        earlier = then.previousFiles().reversed().iterator();
      }
    }
    return true;
  }

  private void learn(TableMetadata table) {
    for (Snapshot each : table.snapshots()) {
      known.putIfAbsent(each.snapshotId(), each);
      if (each.parentId() != null) {
        parents.put(each.snapshotId(), each.parentId());
      }
    }
  }
}
