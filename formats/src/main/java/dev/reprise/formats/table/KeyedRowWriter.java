package dev.reprise.formats.table;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.json.JsonValues;
import dev.reprise.data.json.LineWriter;
import dev.reprise.data.record.MessageLines;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Stages each row as a message whose key is the JSON of the key's columns, and which is a tombstone
 * if the row is deleted.
 */
public final class KeyedRowWriter<T> implements LineWriter<T> {
  /** The parser looks this far past a line. */
  private static final int PADDING = 64;

  private final LineWriter<T> json;
  private final Predicate<? super T> deleted;
  private final int[] keyColumns;

  /** Where the brace or the comma before each member is, as far as the key needs. */
  private final int[] bounds;

  private final JsonValues parser = new JsonValues();
  private final ByteWriter row = new ByteWriter();
  private final ByteWriter key = new ByteWriter();

  /** {@code json} writes every column, in order. */
  public KeyedRowWriter(LineWriter<T> json, RowSchema schema, Predicate<? super T> deleted) {
    this.json = json;
    this.deleted = deleted;
    keyColumns = schema.key().stream().mapToInt(schema::indexOf).toArray();
    bounds = new int[Arrays.stream(keyColumns).max().orElseThrow() + 2];
  }

  @Override
  public void write(T record, ByteWriter out) {
    row.clear();
    json.write(record, row);
    byte[] line = row.reserve(PADDING);
    for (int i = 1; i < bounds.length; i++) {
      bounds[i] = parser.skip(line, parser.skipString(line, bounds[i - 1] + 1) + 1);
    }
    key.clear();
    for (int column : keyColumns) {
      key.writeByte(key.size() == 0 ? '{' : ',');
      key.write(line, bounds[column] + 1, bounds[column + 1] - bounds[column] - 1);
    }
    key.writeByte('}');
    byte[] value = deleted.test(record) ? null : Arrays.copyOf(line, row.size() - 1);
    MessageLines.write(
        MessageLines.NO_OFFSET,
        new Message(key.toArray(), value, List.of(), Message.NO_TIMESTAMP),
        out);
  }
}
