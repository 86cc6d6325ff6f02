package dev.reprise.plugins.lake.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Writes each key's last row, and deletes its earlier ones. A snapshot's deletions spare its own
 * rows, so it may have only one of each key. Rows that outgrow memory go on in another snapshot.
 */
final class UpsertWriter {
  static final long MOST_BYTES = 128 << 20;

  /** About what the heap spends on a value, or on an entry of the map, besides its content. */
  private static final int OBJECT_BYTES = 40;

  private record Change(String id, List<@Nullable Object> values, boolean deletes) {}

  private final Table table;
  private final Schema key;
  private final int[] keyColumns;
  private final long mostBytes;
  private final Map<List<@Nullable Object>, Change> last = new LinkedHashMap<>();
  private final List<List<ContentFile<?>>> snapshots = new ArrayList<>();
  private long bytes;

  UpsertWriter(Table table, List<String> keyNames, long mostBytes) {
    this.table = table;
    this.mostBytes = mostBytes;
    List<NestedField> all = TableFiles.stored(table.schema()).columns();
    key = new Schema(all.stream().filter(it -> keyNames.contains(it.name())).toList());
    keyColumns = key.columns().stream().mapToInt(all::indexOf).toArray();
  }

  /** {@code values} are the row's, as the table's columns. */
  void write(TableRow row, List<@Nullable Object> values) throws IOException {
    List<@Nullable Object> asStored = keyOf(values);
    asStored.replaceAll(UpsertWriter::comparable);
    Change before =
        last.put(asStored, new Change(row.id(), values, row.change() == TableRow.Change.DELETE));
    bytes += sizeOf(values) + (before == null ? 6 * OBJECT_BYTES : -sizeOf(before.values));
    if (bytes > mostBytes) {
      endSnapshot();
    }
  }

  /** Keys are one if the table stores the same bytes for them. */
  private static @Nullable Object comparable(@Nullable Object value) {
    return switch (value) {
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case String text -> new String(text.getBytes(UTF_8), UTF_8);
      case null, default -> value;
    };
  }

  private static long sizeOf(@Nullable Object value) {
    long size = OBJECT_BYTES;
    switch (value) {
      case String text -> size += text.length();
      case byte[] bytes -> size += bytes.length;
      case Map<?, ?> map -> size += sizeOf(map.keySet()) + sizeOf(map.values());
      case Iterable<?> items -> {
        for (Object item : items) {
          size += sizeOf(item);
        }
      }
      case null, default -> {}
    }
    return size;
  }

  private List<@Nullable Object> keyOf(List<@Nullable Object> values) {
    @Nullable Object[] own = new Object[keyColumns.length];
    Arrays.setAll(own, i -> values.get(keyColumns[i]));
    return Arrays.asList(own);
  }

  private void endSnapshot() throws IOException {
    try (var rows = TableFiles.ofRows(table);
        var keys = TableFiles.ofDeletedKeys(table, key)) {
      List<ContentFile<?>> files = new ArrayList<>(rows.writtenBy(() -> writeRows(rows)));
      files.addAll(keys.writtenBy(() -> writeKeys(keys)));
      snapshots.add(files);
    }
    last.clear();
    bytes = 0;
  }

  private void writeRows(TableFiles to) throws IOException {
    for (Change change : last.values()) {
      if (!change.deletes) {
        to.write(change.id, change.values);
      }
    }
  }

  private void writeKeys(TableFiles to) throws IOException {
    for (Change change : last.values()) {
      to.write(change.id, keyOf(change.values));
    }
  }

  /** The files of each snapshot, in order. */
  List<List<ContentFile<?>>> finish() throws IOException {
    if (!last.isEmpty()) {
      endSnapshot();
    }
    return snapshots;
  }
}
