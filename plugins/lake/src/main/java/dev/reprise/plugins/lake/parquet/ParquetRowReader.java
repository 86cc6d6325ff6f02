package dev.reprise.plugins.lake.parquet;

import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.RowSchema;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.BadConfigurationException;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.apache.parquet.io.ColumnIOFactory;
import org.apache.parquet.io.InputFile;
import org.apache.parquet.io.MessageColumnIO;
import org.apache.parquet.io.RecordReader;
import org.apache.parquet.io.api.GroupConverter;
import org.apache.parquet.io.api.RecordMaterializer;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** Reads some columns of one Parquet file, a row group at a time. */
final class ParquetRowReader extends RecordMaterializer<List<@Nullable Object>>
    implements FileFormat.Reader {
  private final ParquetFileReader file;
  private final MessageColumnIO columns;
  private final RowAssembler assembler;
  private final RowSchema schema;
  private @Nullable RecordReader<List<@Nullable Object>> group;
  private long leftInGroup;

  ParquetRowReader(InputFile input, Predicate<String> wanted, long firstRow) throws IOException {
    file =
        new ParquetFileReader(
            input,
            ParquetReadOptions.builder(new PlainParquetConfiguration())
                .usePageChecksumVerification()
                .build());
    MessageType all = file.getFileMetaData().getSchema();
    var chosen =
        new MessageType(
            all.getName(),
            all.getFields().stream().filter(it -> wanted.test(it.getName())).toList());
    file.setRequestedSchema(chosen);
    columns = new ColumnIOFactory(file.getFileMetaData().getCreatedBy()).getColumnIO(chosen, all);
    assembler =
        new RowAssembler(
            chosen, WriterCalendar.of(file.getFileMetaData().getKeyValueMetaData()), _ -> {});
    schema = new RowSchema(assembler.fields(), List.of());
    long toSkip = firstRow;
    for (BlockMetaData each : file.getRowGroups()) {
      if (each.getRowCount() > toSkip) {
        break;
      }
      toSkip -= each.getRowCount();
      file.skipNextRowGroup();
    }
    for (; toSkip > 0; toSkip--) {
      var _ = next();
    }
  }

  @Override
  public RowSchema schema() {
    return schema;
  }

  @Override
  public @Nullable List<@Nullable Object> next() throws IOException {
    while (group == null || leftInGroup == 0) {
      group = null;
      PageReadStore pages = nextGroup();
      if (pages == null) {
        return null;
      }
      leftInGroup = pages.getRowCount();
      group = columns.getRecordReader(pages, this);
    }
    leftInGroup--;
    var _ = group.read(); // It returns null if no column was chosen.
    return getCurrentRecord();
  }

  private @Nullable PageReadStore nextGroup() throws IOException {
    try {
      return file.readNextRowGroup();
    } catch (BadConfigurationException e) {
      var codecs =
          file.getRowGroups().stream()
              .flatMap(it -> it.getColumns().stream())
              .map(ColumnChunkMetaData::getCodec)
              .distinct()
              .toList();
      throw new IllegalArgumentException(
          "it is compressed with %s, and not with snappy, zstd, gzip or lz4".formatted(codecs), e);
    }
  }

  @Override
  public List<@Nullable Object> getCurrentRecord() {
    return assembler.values();
  }

  @Override
  public GroupConverter getRootConverter() {
    return assembler;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
