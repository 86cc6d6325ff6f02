package dev.reprise.plugins.lake.parquet;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.FileFormat;
import dev.reprise.api.connect.RowSchema;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** What a folder's {@code format=parquet} stands for. */
public final class ParquetFormat implements FileFormat {
  @Override
  public String name() {
    return "parquet";
  }

  @Override
  public Reader reader(StoredFile file, Predicate<String> columns, long firstRow)
      throws IOException {
    return new ParquetRowReader(new StoredInput(file), columns, firstRow);
  }

  @Override
  public Writer writer(OutputStream file, RowSchema schema, @Nullable String compression)
      throws IOException {
    return new ParquetRowWriter(
        file, ParquetSchemas.of(schema), compression == null ? "snappy" : compression);
  }

  @Override
  public List<ColumnLimit> limits(RowSchema schema) {
    return ParquetLimits.of(schema, ParquetSchemas.of(schema), UnaryOperator.identity());
  }
}
