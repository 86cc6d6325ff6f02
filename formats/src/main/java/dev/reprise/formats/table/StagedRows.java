package dev.reprise.formats.table;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.TableRow;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.AsText;
import dev.reprise.store.manifest.OutputRows;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Makes typed rows of the messages that an output staged. One thread owns each instance. */
public final class StagedRows {
  private final RowSchema schema;
  private final Columns all;
  private final Columns keys;
  private final int[] keyColumns;
  private final ByteWriter canonical = new ByteWriter();
  private final ByteReader in = new ByteReader();

  private record Columns(AsText json, List<ColumnReader> readers) {}

  /** Refuses a key or a declared decimal that the records lack. */
  public StagedRows(OutputRows rows) {
    Schema avro = new Schema.Parser().parse(rows.schema());
    Shape shape = Shape.of(avro);
    var unused = new TreeMap<>(rows.decimals());
    all =
        new Columns(
            new AsText(shape),
            shape.members().stream()
                .map(
                    it -> ColumnReader.of(it.jsonName(), it.shape(), it.jsonName(), unused::remove))
                .toList());
    schema = new RowSchema(all.readers.stream().map(ColumnReader::field).toList(), rows.key());
    if (!unused.isEmpty()) {
      throw noSuch("decimal", unused.firstKey(), shape);
    }
    for (String column : rows.key()) {
      if (schema.indexOf(column) < 0) {
        throw noSuch("column", column, shape);
      }
    }
    keyColumns = rows.key().stream().mapToInt(schema::indexOf).toArray();
    List<Schema.Field> keyFields =
        Arrays.stream(keyColumns)
            .mapToObj(avro.getFields()::get)
            .map(it -> new Schema.Field(it, it.schema()))
            .toList();
    keys =
        new Columns(
            new AsText(Shape.of(Schema.createRecord("Key", null, "dev.reprise", false, keyFields))),
            Arrays.stream(keyColumns).mapToObj(all.readers::get).toList());
  }

  private static IllegalArgumentException noSuch(String what, String name, Shape shape) {
    return new IllegalArgumentException(
        "the rows of %s have no %s '%s'; their columns are %s"
            .formatted(
                shape, what, name, shape.members().stream().map(Shape.Member::jsonName).toList()));
  }

  public static @Nullable RowSchema schemaOf(@Nullable OutputRows rows) {
    return rows == null ? null : new StagedRows(rows).schema;
  }

  /** The columns that a type with this schema of Avro's has. Only a record has any. */
  public static List<RowSchema.Field> columnsOf(String avro) {
    Shape shape = Shape.of(new Schema.Parser().parse(avro));
    return shape.kind() == Kind.RECORD
        ? new StagedRows(new OutputRows(avro, List.of(), Map.of())).schema.columns()
        : List.of();
  }

  public RowSchema schema() {
    return schema;
  }

  public TableRow read(String id, Message staged) {
    byte[] value = staged.value();
    if (keyColumns.length == 0) {
      return new TableRow(TableRow.Change.INSERT, id, null, read(all, requireNonNull(value)));
    }
    byte[] key = requireNonNull(staged.key());
    if (value != null) {
      return new TableRow(TableRow.Change.UPSERT, id, new String(key, UTF_8), read(all, value));
    }
    @Nullable Object[] values = new Object[all.readers.size()];
    List<@Nullable Object> ofKey = read(keys, key);
    for (int i = 0; i < keyColumns.length; i++) {
      values[keyColumns[i]] = ofKey.get(i);
    }
    return new TableRow(TableRow.Change.DELETE, id, new String(key, UTF_8), Arrays.asList(values));
  }

  /** The message that is staged for a row with a key, however its JSON is spelt. */
  public Message messageOf(byte[] json) {
    return new Message(keyOf(json), respelt(all, json), List.of(), Message.NO_TIMESTAMP);
  }

  /** The key that is staged for a row, whose other columns need not fit. */
  public byte[] keyOf(byte[] json) {
    return respelt(keys, json);
  }

  private byte[] respelt(Columns columns, byte[] json) {
    canonical.clear();
    columns.json.parseJson(Bytes.of(json), canonical);
    var text = new ByteWriter(json.length);
    columns.json.print(in.reset(canonical.array(), 0, canonical.size()), text);
    return text.toArray();
  }

  private List<@Nullable Object> read(Columns columns, byte[] json) {
    canonical.clear();
    columns.json.parseJson(Bytes.of(json), canonical);
    return ColumnReader.readAll(columns.readers, in.reset(canonical.array(), 0, canonical.size()));
  }
}
