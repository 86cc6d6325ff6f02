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
 * metadata, for as long as that is kept.
 */
final class SnapshotLineage {
  private final Map<Long, Snapshot> known = new HashMap<>();
  private final Iterator<TableMetadata.MetadataLogEntry> earlier;
  private final Map<Long, Long> parents = new HashMap<>();
  private final FileIO io;

  SnapshotLineage(TableMetadata table, FileIO io) {
    this.io = io;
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
      learn(TableMetadataParser.read(file));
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
