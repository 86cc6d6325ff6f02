package dev.reprise.api.connect;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds a table's rows for a lookup. Many threads use it at once, and may be interrupted. */
public interface RowFinder extends Closeable {
  /**
   * The rows that have these values, one for each of the question's columns, as in a {@link
   * TableRow}.
   *
   * @return each as a line of JSON that has the answer's columns
   */
  List<String> find(List<@Nullable Object> values) throws IOException;
}
