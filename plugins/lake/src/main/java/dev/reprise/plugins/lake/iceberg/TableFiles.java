package dev.reprise.plugins.lake.iceberg;

import static java.util.stream.Collectors.toSet;
import static org.apache.iceberg.TableProperties.PARQUET_COMPRESSION;
import static org.apache.iceberg.TableProperties.PARQUET_COMPRESSION_DEFAULT_SINCE_1_4_0;
import static org.apache.iceberg.TableProperties.WRITE_TARGET_FILE_SIZE_BYTES;
import static org.apache.iceberg.TableProperties.WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT;

import dev.reprise.api.connect.RollingFiles;
import dev.reprise.plugins.lake.parquet.ParquetRowWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.iceberg.types.Type.TypeID;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * Writes new files for a table's partitions: of rows, or of the keys whose earlier rows are
 * deleted.
 */
final class TableFiles implements Closeable {
  private static final int LONGEST_PATH = 255;

  private final Table table;
  private final PartitionSpec spec;
  private final Schema columns;
  private final boolean deletes;
  private final Partitioner partitioner;
  private final RollingFiles<List<@Nullable Object>, NewFile> open;
  private final List<ContentFile<?>> finished = Collections.synchronizedList(new ArrayList<>());

  private TableFiles(Table table, Schema columns, boolean deletes) {
    this.table = table;
    this.spec = table.spec();
    this.columns = columns;
    this.deletes = deletes;
    partitioner = new Partitioner(spec, columns);
    open =
        new RollingFiles<>(
            PropertyUtil.propertyAsLong(
                table.properties(),
                WRITE_TARGET_FILE_SIZE_BYTES,
                WRITE_TARGET_FILE_SIZE_BYTES_DEFAULT),
            NewFile::new);
  }

  /** The fields that files have. One of the type unknown is always null, and is left out. */
  static Schema stored(Schema all) {
    return TypeUtil.select(
        all,
        TypeUtil.indexById(all.asStruct()).values().stream()
            .filter(it -> !it.type().isNestedType() && it.type().typeId() != TypeID.UNKNOWN)
            .map(Types.NestedField::fieldId)
            .collect(toSet()));
  }

  /** Refuses a table whose files could not be written. */
  static void check(Map<String, String> properties, Schema all) throws IOException {
    writer(OutputStream.nullOutputStream(), stored(all), properties).close();
  }

  private static ParquetRowWriter writer(
      OutputStream out, Schema columns, Map<String, String> properties) throws IOException {
    return new ParquetRowWriter(
        out,
        ParquetSchemaUtil.convert(columns, "table"),
        properties.getOrDefault(PARQUET_COMPRESSION, PARQUET_COMPRESSION_DEFAULT_SINCE_1_4_0));
  }

  static TableFiles ofRows(Table table) {
    return new TableFiles(table, stored(table.schema()), false);
  }

  static TableFiles ofDeletedKeys(Table table, Schema key) {
    return new TableFiles(table, key, true);
  }

  /** {@code id} names the record, should a value be too large for its column. */
  void write(String id, List<@Nullable Object> values) throws IOException {
    try {
      NewFile file = open.next(partitioner.partitionOf(values));
      if (file != null) {
        file.rows.write(values);
      }
    } catch (ArithmeticException e) {
      throw new IOException("the record " + id + " can't be written", e);
    }
  }

  /** The files of the rows that a pass gives to {@link #write}. It may be run several times. */
  List<ContentFile<?>> writtenBy(RollingFiles.Pass pass) throws IOException {
    open.write(pass);
    return finished;
  }

  @Override
  public void close() throws IOException {
    open.close();
  }

  /**
   * Parquet sorts UUIDs as unsigned numbers, and Iceberg's Java library as signed ones. No bounds
   * suit every reader, and wrong ones hide rows and deletions.
   */
  private Metrics withoutBoundsOfUuids(Metrics all) {
    return new Metrics(
        all.recordCount(),
        all.columnSizes(),
        all.valueCounts(),
        all.nullValueCounts(),
        all.nanValueCounts(),
        withoutUuids(all.lowerBounds()),
        withoutUuids(all.upperBounds()));
  }

  private Map<Integer, ByteBuffer> withoutUuids(Map<Integer, ByteBuffer> bounds) {
    var kept = new HashMap<>(bounds);
    kept.keySet().removeIf(id -> Types.UUIDType.get().equals(columns.findType(id)));
    return kept;
  }

  private final class NewFile implements RollingFiles.OpenFile {
    final PartitionData partition = new PartitionData(spec.partitionType());
    final String location;
    final PositionOutputStream out;
    final ParquetRowWriter rows;
    boolean whole;

    NewFile(List<@Nullable Object> values) throws IOException {
      for (int i = 0; i < values.size(); i++) {
        partition.set(i, values.get(i));
      }
      String name = UUID.randomUUID() + (deletes ? "-deletes.parquet" : ".parquet");
      // The table's manifests say which partition a file has, so it needs no folder of that name.
      location =
          spec.isUnpartitioned() || spec.partitionToPath(partition).length() > LONGEST_PATH
              ? table.locationProvider().newDataLocation(name)
              : table.locationProvider().newDataLocation(spec, partition, name);
      out = table.io().newOutputFile(location).createOrOverwrite();
      rows = writer(out, columns, table.properties());
    }

    @Override
    public long writtenBytes() throws IOException {
      return out.getPos();
    }

    @Override
    public long bufferedBytes() {
      return rows.bufferedBytes();
    }

    @Override
    public long overheadBytes() {
      return rows.overheadBytes();
    }

    @Override
    public void finish() throws IOException {
      rows.close();
      whole = true;
      Metrics metrics =
          withoutBoundsOfUuids(
              ParquetUtil.footerMetrics(
                  rows.footer(), Stream.empty(), MetricsConfig.forTable(table)));
      finished.add(
          deletes
              ? FileMetadata.deleteFileBuilder(spec)
                  .ofEqualityDeletes(
                      columns.columns().stream().mapToInt(Types.NestedField::fieldId).toArray())
                  .withPath(location)
                  .withFormat(FileFormat.PARQUET)
                  .withPartition(partition)
                  .withFileSizeInBytes(out.getPos())
                  .withMetrics(metrics)
                  .build()
              : DataFiles.builder(spec)
                  .withPath(location)
                  .withFormat(FileFormat.PARQUET)
                  .withPartition(partition)
                  .withFileSizeInBytes(out.getPos())
                  .withMetrics(metrics)
                  .withSplitOffsets(ParquetUtil.getSplitOffsets(rows.footer()))
                  .build());
    }

    @Override
    public void close() throws IOException {
      if (!whole) {
        out.close();
        table.io().deleteFile(location);
      }
    }
  }
}
