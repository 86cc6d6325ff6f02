package dev.reprise.plugins.lake.parquet;

import dev.reprise.api.connect.FileFormat;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory.BytesInputCompressor;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Writes rows to one Parquet file, for a folder or a table. */
public final class ParquetRowWriter implements FileFormat.Writer {
  /** A row group is in memory while it is written or read. */
  private static final int GROUP_BYTES = 32 << 20;

  /** What a column's writer allocates for its first value, most of it for its dictionary. */
  private static final long COLUMN_BYTES = 24 << 10;

  private static final int ROWS_BETWEEN_CHECKS = 64;
  private static final ParquetProperties PROPERTIES =
      ParquetProperties.builder().withSizeStatisticsEnabled(false).build();

  private final MessageType schema;
  private final CodecFactory codecs = new CodecFactory(new PlainParquetConfiguration(), 4 << 10);
  private final BytesInputCompressor compressor;
  private final ParquetFileWriter file;
  private @Nullable RowGroup group;

  private final class RowGroup {
    final ColumnChunkPageWriteStore pages =
        new ColumnChunkPageWriteStore(
            compressor,
            schema,
            PROPERTIES.getAllocator(),
            PROPERTIES.getColumnIndexTruncateLength());
    final ColumnWriteStore columns = PROPERTIES.newColumnWriteStore(schema, pages);
    final Shredder shredder = Shredder.of(schema, columns);
    long rows;
  }

  public ParquetRowWriter(OutputStream out, MessageType schema, String compression)
      throws IOException {
    this.schema = schema;
    compressor = codecs.getCompressor(codec(compression));
    file =
        new ParquetFileWriter(
            new StreamOutput(out),
            schema,
            ParquetFileWriter.Mode.CREATE,
            GROUP_BYTES,
            0,
            null,
            PROPERTIES);
    file.start();
  }

  private static CompressionCodecName codec(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "none", "uncompressed" -> CompressionCodecName.UNCOMPRESSED;
      case "snappy" -> CompressionCodecName.SNAPPY;
      case "zstd" -> CompressionCodecName.ZSTD;
      case "gzip" -> CompressionCodecName.GZIP;
      case "lz4", "lz4_raw" -> CompressionCodecName.LZ4_RAW;
      default ->
          throw new IllegalArgumentException(
              "Parquet can't be compressed with %s; give none, snappy, zstd, gzip or lz4"
                  .formatted(name));
    };
  }

  @Override
  public void write(List<? extends @Nullable Object> values) throws IOException {
    RowGroup open = group != null ? group : new RowGroup();
    group = open;
    open.shredder.write(values, 0, 0);
    open.columns.endRecord();
    if (++open.rows % ROWS_BETWEEN_CHECKS == 0 && bufferedBytes() >= GROUP_BYTES) {
      endGroup();
    }
  }

  @Override
  public long bufferedBytes() {
    return group == null ? 0 : group.columns.getBufferedSize();
  }

  @Override
  public long overheadBytes() {
    return COLUMN_BYTES * schema.getPaths().size();
  }

  private void endGroup() throws IOException {
    if (group != null) {
      file.startBlock(group.rows);
      group.columns.flush();
      group.pages.flushToFileWriter(file);
      file.endBlock();
      group = null;
    }
  }

  @Override
  public void close() throws IOException {
    endGroup();
    file.end(Map.of());
    codecs.release();
  }

  /** What the file ends with, once it is closed. */
  public ParquetMetadata footer() {
    return file.getFooter();
  }
}
