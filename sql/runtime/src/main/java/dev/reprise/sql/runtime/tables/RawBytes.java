package dev.reprise.sql.runtime.tables;

import dev.reprise.api.Format;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The format {@code raw}: a message, or a line of a file, is a row's only column. */
public record RawBytes<R>(Function<byte[], R> toRow, Function<R, byte @Nullable []> column)
    implements Format.Custom<R> {
  @Override
  public R decode(byte[] bytes) {
    return toRow.apply(bytes);
  }

  @Override
  public byte[] encode(R row) {
    return TableChecks.notNull(column.apply(row), "the format raw can't write NULL");
  }

  @Override
  public boolean isLines() {
    return true;
  }
}
