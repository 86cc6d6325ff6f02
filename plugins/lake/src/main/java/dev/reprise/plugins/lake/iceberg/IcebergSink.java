package dev.reprise.plugins.lake.iceberg;

import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.PreparingSink;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RollingFiles;
import dev.reprise.api.connect.RowSchema;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.plugins.lake.parquet.ParquetLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.RowDelta;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SnapshotUpdate;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.parquet.ParquetSchemaUtil;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * Appends or upserts rows. Nodes write the files, and the leader commits them with the last epoch.
 */
final class IcebergSink implements PreparingSink, ReadableSink, Sink.Marks {
  static final List<String> OPTIONS = List.of("partition-by", "roll", "id-column");

  private static final String MARKS = "reprise.mark.";
  private static final int MOST_TRIES = 5;

  private final CatalogTable place;
  private final String output;
  private final String writer;
  private final Duration roll;
  private final String idColumn;

  /** How much memory the rows of one snapshot of upserts may take. */
  long upsertBytes = UpsertWriter.MOST_BYTES;

  IcebergSink(CatalogTable place, String pipeline, String output) {
    this.place = place;
    this.output = output;
    writer = pipeline + "." + output;
    String time = place.option("roll", "1m");
    if (!time.matches("([1-5]?[0-9]{1,2}|600)s|([0-9]|10)m")) {
      throw new IllegalArgumentException(
          "roll=%s is a bad option: roll takes a time such as 30s, up to 10m".formatted(time));
    }
    roll = Duration.parse("PT" + time);
    idColumn = place.option("id-column", "");
  }

  @Override
  public Duration interval() {
    return roll;
  }

  @Override
  public void check(@Nullable RowSchema schema) throws IOException {
    RowSchema rows = withId(schema);
    UpsertChecks.checkKeyTypes(rows);
    if (!place.catalog().tableExists(place.name)) {
      TableMaker.create(place, rows);
    }
    BaseTable table = place.load();
    var ids = ColumnIds.byName(table, writer, rows);
    Schema widened = TableMaker.widening(table, ids).apply();
    List<RowSchema.Field> known = new ArrayList<>(rows.columns());
    known.removeAll(TableMaker.newColumns(table, ids));
    var _ = new ColumnMapping(ids, known, table.schema().asStruct(), List.of());
    TableFiles.check(table.properties(), widened);
    UpsertChecks.checkUpserts(table, ids.key());
    UpsertChecks.checkAppends(table.properties(), rows);
    ids.refuseToChange(ColumnIds.asNoted(table, writer, rows));
    ids.note();
  }

  @Override
  public List<ColumnLimit> limits(@Nullable RowSchema schema) {
    RowSchema rows = withId(schema);
    BaseTable table = place.load();
    Schema columns =
        TableFiles.stored(
            TableMaker.widening(table, ColumnIds.byName(table, writer, rows)).apply());
    return ParquetLimits.of(
        rows, ParquetSchemaUtil.convert(columns, "table"), AvroSchemaUtil::makeCompatibleName);
  }

  @Override
  public Contents contents(@Nullable RowSchema schema) {
    return place.load().currentSnapshot() == null ? Contents.NOTHING : Contents.OTHER_RECORDS;
  }

  @Override
  public boolean hasOtherWriters(String publisher) {
    return !new SoleWriterNote(publisher).holds(place.load());
  }

  /** A column rounds a decimal to its scale, and most cut a time to microseconds. */
  @Override
  public @Nullable List<@Nullable String> storedKeys(RowSchema schema, List<TableRow> rows) {
    List<Integer> places = schema.key().stream().map(schema::indexOf).toList();
    List<RowSchema.Type> types =
        places.stream().map(it -> schema.columns().get(it).type()).toList();
    if (types.stream().noneMatch(ColumnMapping::mayRound)) {
      return null;
    }
    BaseTable table = place.load();
    List<String> columns = ColumnIds.asNoted(table, writer, withId(schema)).key();
    List<UnaryOperator<Object>> conversions = new ArrayList<>();
    for (int i = 0; i < places.size(); i++) {
      conversions.add(ColumnMapping.ofKey(types.get(i), table.schema().findType(columns.get(i))));
    }
    List<@Nullable String> keys = new ArrayList<>();
    for (TableRow row : rows) {
      var key = new StringBuilder();
      for (int i = 0; i < places.size(); i++) {
        Object given = row.values().get(places.get(i));
        Object value = given == null ? null : conversions.get(i).apply(given);
        String text = value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : "" + value;
        key.append(value == null ? -1 : text.length()).append(':').append(text);
      }
      keys.add(key.toString());
    }
    return keys;
  }

  @Override
  public Stakes readAll(@Nullable RowSchema schema, Holdings into) throws IOException {
    BaseTable table = place.load();
    var contents = new TableContents(table, ColumnIds.asNoted(table, writer, withId(schema)));
    contents.readInto(into, !idColumn.isEmpty());
    return new Stakes(
        contents.outsiders(),
        List.copyOf(PropertyUtil.propertiesWithPrefix(table.properties(), MARKS).values()),
        false,
        false);
  }

  private RowSchema withId(@Nullable RowSchema schema) {
    if (schema == null) {
      throw new IllegalArgumentException(
          "a table needs rows: write records with writeTo(NAME) or Format.rows()");
    }
    if (idColumn.isEmpty()) {
      return schema;
    }
    if (schema.indexOf(idColumn) >= 0) {
      throw new IllegalArgumentException(
          "the rows have a column '" + idColumn + "' already, so it can't be id-column");
    }
    List<RowSchema.Field> columns = new ArrayList<>(schema.columns());
    columns.add(new RowSchema.Field(idColumn, RowSchema.Type.of(RowSchema.TypeName.STRING), false));
    return new RowSchema(columns, schema.key());
  }

  private interface MappedRows {
    void accept(TableRow row, List<@Nullable Object> columns) throws IOException;
  }

  private void readMapped(Part part, BaseTable table, MappedRows into) throws IOException {
    var ids = ColumnIds.asNoted(table, writer, withId(part.schema()));
    var mapping =
        new ColumnMapping(
            ids, ids.rows.columns(), TableFiles.stored(table.schema()).asStruct(), List.of());
    part.readLastRows(row -> {
      List<@Nullable Object> values = row.values();
      if (!idColumn.isEmpty()) {
        values = new ArrayList<>(values);
        values.add(row.id());
      }
      into.accept(row, mapping.apply(values));
    });
  }

  /** A key's rows may come from several nodes, so only one call can find the last of them. */
  @Override
  public boolean preparesInParallel(List<Output> outputs) {
    return partsOf(outputs).stream().allMatch(it -> withId(it.schema()).key().isEmpty());
  }

  private static List<Part> partsOf(List<Output> outputs) {
    return outputs.stream().flatMap(it -> it.parts().stream()).toList();
  }

  private List<String> keyOf(Part part, BaseTable table) {
    return ColumnIds.asNoted(table, writer, withId(part.schema())).key();
  }

  @Override
  public byte[] prepare(List<Output> outputs) throws IOException {
    BaseTable table = place.load();
    for (RowSchema rows :
        partsOf(outputs).stream().map(it -> withId(it.schema())).distinct().toList()) {
      TableMaker.widen(table, () -> ColumnIds.asNoted(table, writer, rows));
      var ids = ColumnIds.asNoted(table, writer, rows);
      UpsertChecks.checkUpserts(table, ids.key());
      ids.note();
    }
    List<List<ContentFile<?>>> snapshots = new ArrayList<>();
    // An upgrade may have changed the key between two epochs.
    for (List<Part> left = partsOf(outputs); !left.isEmpty(); ) {
      List<String> key = keyOf(left.getFirst(), table);
      List<Part> alike = left.stream().takeWhile(it -> keyOf(it, table).equals(key)).toList();
      snapshots.addAll(
          key.isEmpty()
              ? List.of(RollingFiles.writeInRuns(alike, run -> append(table, run)))
              : upsert(table, key, alike));
      left = left.subList(alike.size(), left.size());
    }
    return PreparedFiles.write(table, snapshots);
  }

  private List<ContentFile<?>> append(BaseTable table, List<Part> parts) throws IOException {
    try (var files = TableFiles.ofRows(table)) {
      return files.writtenBy(() -> {
        for (Part part : parts) {
          readMapped(part, table, (row, columns) -> files.write(row.id(), columns));
        }
      });
    }
  }

  private List<List<ContentFile<?>>> upsert(BaseTable table, List<String> key, List<Part> parts)
      throws IOException {
    var upserts = new UpsertWriter(table, key, upsertBytes);
    for (Part part : parts) {
      readMapped(part, table, upserts::write);
    }
    return upserts.finish();
  }

  private EpochNote noteOf(String publisher) {
    return new EpochNote(publisher + "." + output, Output.rewinds(publisher));
  }

  @Override
  public @Nullable PublishedEpoch lastPublished(String publisher) {
    return noteOf(publisher).readAndKeep(place.load());
  }

  @Override
  public void commit(@Nullable PublishedEpoch after, List<Output> outputs, List<byte[]> prepared)
      throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        tryToCommit(after, outputs.getLast(), prepared);
        return;
      } catch (FencedOperations.Conflict e) {
        if (tries == MOST_TRIES) {
          throw new IOException("other writers kept changing the table", e);
        }
      }
    }
  }

  private void tryToCommit(@Nullable PublishedEpoch after, Output last, List<byte[]> prepared)
      throws IOException {
    BaseTable table = place.load();
    EpochNote note = noteOf(last.publisher());
    var fenced = new FencedOperations(table.operations(), note, after);
    Transaction all = new BaseTable(fenced, table.name(), table.reporter()).newTransaction();
    var sole = new SoleWriterNote(last.publisher());
    boolean alone = sole.holds(all.table());
    for (var snapshots = sideBySide(table, prepared).iterator(); snapshots.hasNext(); ) {
      List<ContentFile<?>> files = snapshots.next();
      for (ContentFile<?> file : files) {
        if (WarehouseIO.isLocal(file.location())
            && !table.io().newInputFile(file.location()).exists()) {
          throw new IOException(
              "the leader can't see %s; every node must share the warehouse"
                  .formatted(file.location()));
        }
      }
      SnapshotUpdate<?> snapshot = adding(files, all);
      snapshot.set(EpochNote.EPOCH, Long.toString(last.epoch()));
      if (snapshots.hasNext()) {
        snapshot.commit();
      } else {
        note.write(new PublishedEpoch(last.epoch(), last.committed()), snapshot, all);
      }
    }
    if (alone) {
      sole.carryTo(all);
    }
    all.commitTransaction();
  }

  /**
   * Joins the nodes' appends into one snapshot. There is at least one, since a REST catalog checks
   * a commit's base only if it adds a snapshot.
   */
  private static List<List<ContentFile<?>>> sideBySide(BaseTable table, List<byte[]> prepared)
      throws IOException {
    List<List<ContentFile<?>>> joined = new ArrayList<>();
    for (byte[] each : prepared) {
      List<List<ContentFile<?>>> own = PreparedFiles.read(table, each);
      for (int i = 0; i < own.size(); i++) {
        if (i == joined.size()) {
          joined.add(new ArrayList<>());
        }
        joined.get(i).addAll(own.get(i));
      }
    }
    return joined.isEmpty() ? List.of(List.of()) : joined;
  }

  /** Readers that follow a table see only the snapshots that are appends. */
  private static SnapshotUpdate<?> adding(List<ContentFile<?>> files, Transaction to) {
    if (files.stream().allMatch(DataFile.class::isInstance)) {
      AppendFiles append = to.newAppend();
      files.forEach(it -> append.appendFile((DataFile) it));
      return append;
    }
    RowDelta delta = to.newRowDelta();
    for (ContentFile<?> file : files) {
      if (file instanceof DataFile rows) {
        delta.addRows(rows);
      } else {
        delta.addDeletes((DeleteFile) file);
      }
    }
    return delta;
  }

  @Override
  public Marks marks() {
    return this;
  }

  @Override
  public List<String> read(String family) {
    return marksUnder(MARKS + family + ".");
  }

  @Override
  public List<String> ofEveryFamily() {
    return marksUnder(MARKS);
  }

  private List<String> marksUnder(String prefix) {
    return place.catalog().tableExists(place.name)
        ? List.copyOf(PropertyUtil.propertiesWithPrefix(place.load().properties(), prefix).values())
        : List.of();
  }

  @Override
  public void write(String family, String writer, String mark) {
    place.load().updateProperties().set(MARKS + family + "." + writer, mark).commit();
  }

  @Override
  public void close() throws IOException {
    place.close();
  }
}
