package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import java.io.Closeable;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.CloseableIterator;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.util.PartitionUtil;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Reads some splits one after another, less their deleted rows. Its cursor's offset counts all the
 * rows that it has given, and its note has the present split and the rows given of that.
 */
final class SplitsReader implements Source.Reader, Closeable {
  private final Table table;
  private final Schema columns;
  private final RowSchema schema;
  private final List<FileScanTask> splits;
  private long rows;
  private int split;
  private long rowsOfSplit;
  private @Nullable CloseableIterator<Record> open;

  SplitsReader(Table table, Schema columns, List<FileScanTask> splits, Cursor from) {
    this.table = table;
    this.columns = columns;
    this.schema = TableValues.schemaOf(columns);
    this.splits = splits;
    rows = from.offset();
    if (rows > 0) {
      String[] place = from.note().split(" ", 2);
      split = Integer.parseInt(place[0]);
      rowsOfSplit = Long.parseLong(place[1]);
    }
  }

  @Override
  public Status read(int limit, Source.Receiver into) throws IOException {
    if (split == splits.size()) {
      return Status.ENDED;
    }
    if (open == null) {
      open = liveRows(table, columns, splits.get(split)).iterator();
      for (long skipped = 0; skipped < rowsOfSplit; skipped++) {
        open.next();
      }
    }
    for (int taken = 0; taken < limit && !into.hasEnough() && open.hasNext(); taken++) {
      into.row(schema, TableValues.of(open.next(), columns.asStruct()));
      rows++;
      rowsOfSplit++;
    }
    if (!open.hasNext()) {
      close();
      split++;
      rowsOfSplit = 0;
    }
    return split == splits.size() ? Status.ENDED : Status.MORE;
  }

  /** Each record starts with those columns, and may go on with others that deletions go by. */
  static CloseableIterable<Record> liveRows(Table table, Schema columns, FileScanTask split) {
    var deletions = new GenericDeleteFilter(table.io(), split, schemaOfKeys(table, split), columns);
    Schema needed = deletions.requiredSchema();
    var constants = PartitionUtil.constantsMap(split, IdentityPartitionConverters::convertConstant);
    Parquet.ReadBuilder file =
        Parquet.read(table.io().newInputFile(split.file()))
            .project(needed)
            .split(split.start(), split.length())
            .createReaderFunc(stored -> {
              stored.getFields().forEach(it -> refuseOldLists(it, needed, split));
              return GenericParquetReaders.buildReader(needed, stored, constants);
            });
    String mapping = table.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    if (mapping != null) {
      file.withNameMapping(NameMappingParser.fromJson(mapping));
    }
    return deletions.filter(file.build());
  }

  /** Iceberg's library runs the inner lists together, if a list of lists has only two levels. */
  private static void refuseOldLists(Type stored, Schema needed, FileScanTask split) {
    if (stored.isPrimitive()
        || (stored.getId() != null && needed.findField(stored.getId().intValue()) == null)) {
      return;
    } else if (stored.isRepetition(Type.Repetition.REPEATED)
        && stored.getLogicalTypeAnnotation() instanceof ListLogicalTypeAnnotation) {
      throw new IllegalArgumentException(
          "%s has lists within lists in Parquet's legacy form of two levels; have another engine write its rows again"
              .formatted(split.file().location()));
    }
    stored.asGroupType().getFields().forEach(it -> refuseOldLists(it, needed, split));
  }

  /** The newest schema with all the columns that deletions go by, since those may be dropped. */
  private static Schema schemaOfKeys(Table table, FileScanTask split) {
    List<Integer> keys =
        split.deletes().stream()
            .filter(it -> it.content() == FileContent.EQUALITY_DELETES)
            .flatMap(it -> it.equalityFieldIds().stream())
            .distinct()
            .toList();
    return table.schemas().values().stream()
        .filter(it -> keys.stream().allMatch(id -> it.findField(id) != null))
        .max(Comparator.comparingInt(Schema::schemaId))
        .orElse(table.schema());
  }

  @Override
  public Cursor cursor() {
    return new Cursor(rows, split + " " + rowsOfSplit);
  }

  @Override
  public boolean isOrdered() {
    return false;
  }

  @Override
  public void close() throws IOException {
    if (open != null) {
      open.close();
      open = null;
    }
  }
}
