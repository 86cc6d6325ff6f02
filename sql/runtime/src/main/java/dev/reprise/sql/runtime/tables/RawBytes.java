package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Format;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The format {@code raw}: a message, or a line of a file, is a row's only column. */
public record RawBytes<R>(Function<byte[], R> toRow, Function<R, byte @Nullable []> column)
    implements Format.Custom<R> {
  /** The JDK would write a question mark for half a surrogate pair, and so merge keys. */
  public static byte[] ofText(String text) {
    if (text.codePoints().anyMatch(it -> Character.getType(it) == Character.SURROGATE)) {
      throw new IllegalArgumentException(
          "a raw value has half a surrogate pair, which UTF-8 can't hold");
    }
    return text.getBytes(UTF_8);
  }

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
