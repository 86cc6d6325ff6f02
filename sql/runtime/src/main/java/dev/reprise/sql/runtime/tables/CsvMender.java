package dev.reprise.sql.runtime.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * For {@code csv.ignore-parse-errors}: fills up a row that has too few cells, and passes over any
 * other bad one.
 */
public record CsvMender(char separator, int columns)
    implements Function<byte[], byte @Nullable []> {
  /** The text of a cell that a row lacked, which stands for NULL. */
  public static final String MISSING = "\0";

  @Override
  public byte @Nullable [] apply(byte[] bytes) {
    String row = new String(bytes, UTF_8).replaceFirst("[\r\n]+\\z", "");
    String unquoted = row.replaceAll("\"[^\"]*\"", "");
    int missing = columns - 1 - (int) unquoted.chars().filter(it -> it == separator).count();
    return missing < 0 || unquoted.contains("\"")
        ? null
        : (row + (separator + MISSING).repeat(missing)).getBytes(UTF_8);
  }
}
