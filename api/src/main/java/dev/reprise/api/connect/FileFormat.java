package dev.reprise.api.connect;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A format of whole files of rows, such as Parquet, which a folder's URL names in {@code format=}.
 * To add one, name its class in {@code META-INF/services/dev.reprise.api.connect.FileFormat} of a
 * plug-in. It never runs in a replay.
 */
public interface FileFormat {
  /** Its name in URLs, which is also its files' extension. */
  String name();

  /** A file that can be read at any place. */
  interface StoredFile {
    long length();

    /** Fills the buffer from that offset on, or throws. */
    void read(long offset, ByteBuffer into) throws IOException;
  }

  /**
   * Stands in a row for a scalar that can't be read as its type. It fails only a record whose field
   * is used.
   *
   * @param why what is wrong, and how to go on
   * @param bytes what the file has in place of text, or null for another type
   */
  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  record BadValue(String why, byte @Nullable [] bytes) {}

  /** Gives a file's rows in order. */
  interface Reader extends Closeable {
    RowSchema schema();

    /** The next row's values, as in {@link TableRow#values}, or null after the last. */
    @Nullable List<@Nullable Object> next() throws IOException;
  }

  /** Writes one file, which is whole once this is closed. */
  interface Writer extends Closeable {
    void write(List<? extends @Nullable Object> values) throws IOException;

    /** About how much memory it holds for rows that have yet to reach its stream. */
    long bufferedBytes();

    /** About how much more it holds while it is open, however few its rows are. */
    default long overheadBytes() {
      return 0;
    }
  }

  /**
   * Opens a file.
   *
   * @param columns chooses the columns to read, by name
   * @param firstRow how many rows to pass over
   */
  Reader reader(StoredFile file, Predicate<String> columns, long firstRow) throws IOException;

  /**
   * Begins a file. Closing the writer closes the stream.
   *
   * @param compression as the URL names it, or null for the format's usual one
   */
  Writer writer(OutputStream file, RowSchema schema, @Nullable String compression)
      throws IOException;

  /** As {@link TablePlace#limits}, for files of these rows. */
  default List<ColumnLimit> limits(RowSchema schema) {
    return List.of();
  }
}
