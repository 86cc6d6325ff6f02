package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.SnapshotUtil;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a table had at one snapshot. Its files are cut into splits, which are dealt out to
 * the partitions. A snapshot never changes, so each task can work those out again for itself.
 */
final class SnapshotSource implements Source {
  static final List<String> OPTIONS = List.of("snapshot", "columns");

  private static final int MOST_PARTITIONS = 256;

  /** Cursors count splits, so this can't change. */
  private static final long SPLIT_BYTES = 128 << 20;

  private final CatalogTable place;
  private final List<SplitsReader> readers = new ArrayList<>();
  private @Nullable Scan scan;

  private record Scan(Table table, Schema columns, List<FileScanTask> splits) {}

  SnapshotSource(CatalogTable place) {
    this.place = place;
  }

  @Override
  public boolean bounded() {
    return true;
  }

  /**
   * Each partition's note has the ids of the snapshot and the schema, and its end is the number of
   * splits in all.
   */
  @Override
  public List<Partition> plan() throws IOException {
    Table table = place.load();
    String wanted = place.option("snapshot", "");
    Snapshot snapshot =
        wanted.isEmpty()
            ? table.currentSnapshot()
            : table.refs().containsKey(wanted) ? table.snapshot(wanted) : withId(table, wanted);
    if (snapshot == null && !wanted.isEmpty()) {
      throw new IllegalArgumentException(
          "%s has no snapshot, tag or branch %s".formatted(place.name, wanted));
    }
    // As in Iceberg, a branch has the table's schema, and a tag or an id has that of its own time.
    SnapshotRef ref = table.refs().get(wanted);
    Schema schema =
        (snapshot == null || wanted.isEmpty() || (ref != null && ref.isBranch()))
            ? table.schema()
            : SnapshotUtil.schemaFor(table, snapshot.snapshotId());
    var _ = columns(schema);
    if (snapshot == null) {
      return List.of();
    }
    int splits = splits(table, snapshot.snapshotId()).size();
    var start = new Cursor(0, snapshot.snapshotId() + " " + schema.schemaId());
    return IntStream.range(0, Math.min(splits, MOST_PARTITIONS))
        .mapToObj(i -> new Partition(Integer.toString(i), start, splits))
        .toList();
  }

  private static @Nullable Snapshot withId(Table table, String id) {
    for (Snapshot each : table.snapshots()) {
      if (Long.toString(each.snapshotId()).equals(id)) {
        return each;
      }
    }
    return null;
  }

  private Schema columns(Schema all) {
    String names = place.option("columns", "");
    List<String> wanted =
        names.isEmpty()
            ? List.of()
            : Stream.of(names.split("(?<!\\\\),"))
                .map(it -> fieldOf(all, it.replace("\\,", ",")))
                .toList();
    for (String name : wanted) {
      if (all.findField(name) == null) {
        throw new IllegalArgumentException(
            "%s has no column '%s'; it has %s"
                .formatted(
                    place.name,
                    name,
                    all.columns().stream().map(Types.NestedField::name).toList()));
      }
    }
    Schema chosen = wanted.isEmpty() ? all : all.select(wanted);
    var _ = TableValues.schemaOf(chosen);
    return chosen;
  }

  /** A map may be read as a row, whose fields are its keys. */
  private static String fieldOf(Schema all, String name) {
    for (int dot = name.indexOf('.', 1); dot > 0; dot = name.indexOf('.', dot + 1)) {
      String outer = name.substring(0, dot);
      Types.NestedField field = all.findField(outer);
      if (field != null && field.type().isMapType() && !name.startsWith(outer + ".value.")) {
        return outer;
      }
    }
    return name;
  }

  private List<FileScanTask> splits(Table table, long snapshot) throws IOException {
    if (table.snapshot(snapshot) == null) {
      throw new IOException(
          "%s no longer has the snapshot %d, which is being read. A tag keeps a snapshot from expiring"
              .formatted(place.name, snapshot));
    }
    List<FileScanTask> splits = new ArrayList<>();
    try (var files = table.newScan().useSnapshot(snapshot).planFiles()) {
      for (FileScanTask each : files) {
        if (each.file().format() != FileFormat.PARQUET) {
          throw new IllegalArgumentException(
              "%s has files in %s, and only Parquet can be read"
                  .formatted(place.name, each.file().format()));
        }
        each.split(SPLIT_BYTES).forEach(splits::add);
      }
    }
    splits.sort(
        Comparator.comparing((FileScanTask it) -> it.file().location())
            .thenComparing(it -> it.file().dataSequenceNumber())
            .thenComparingLong(FileScanTask::start));
    return splits;
  }

  static boolean hasEnded(Partition partition, Cursor at) {
    long splits =
        Math.ceilDiv(partition.end() - Integer.parseInt(partition.name()), MOST_PARTITIONS);
    return !at.equals(partition.start()) && at.note().equals(splits + " 0");
  }

  @Override
  public Reader open(Partition partition, Cursor from) throws IOException {
    if (scan == null) {
      Table table = place.load();
      String[] ids = partition.start().note().split(" ", 2);
      List<FileScanTask> splits = splits(table, Long.parseLong(ids[0]));
      Schema planned = table.schemas().get(Integer.valueOf(ids[1]));
      if (planned == null) {
        throw new IOException(
            place.name + " no longer has the schema that it had at the submission");
      }
      scan = new Scan(table, columns(planned), splits);
    }
    List<FileScanTask> all = scan.splits;
    if (all.size() != partition.end()) {
      throw new IOException(
          "the snapshot of %s had %d splits, and now has %d"
              .formatted(place.name, partition.end(), all.size()));
    }
    List<FileScanTask> own =
        IntStream.iterate(
                Integer.parseInt(partition.name()), i -> i < all.size(), i -> i + MOST_PARTITIONS)
            .mapToObj(all::get)
            .toList();
    readers.add(new SplitsReader(scan.table, scan.columns, own, from));
    return readers.getLast();
  }

  @Override
  public void close() throws IOException {
    try (place) {
      for (SplitsReader reader : readers) {
        reader.close();
      }
    }
  }
}
