package dev.reprise.sql.compile.tables;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.RowFlow;
import dev.reprise.sql.compile.flow.RowKey;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Calcs;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Pruner;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table as an input, which all of its scans share. */
public final class TableReader {
  private static final List<List<JavaValue>> NO_VALUES = List.of(List.of(), List.of());

  private final Table table;
  private final Translation translation;
  private final RecordSource records;
  private final String variable;
  private final List<String> expected;
  private final Map<String, String> order = new TreeMap<>();

  /**
   * Adds the input. {@code scans} are all those of the table, so that it reads only what they need.
   */
  public TableReader(String name, List<PlanStep.Scan> scans, Translation translation) {
    this.table = scans.getFirst().table();
    this.translation = translation;
    PlanStep time =
        table.watermark() == null
            ? null
            : Pruner.prune(
                Calcs.project(
                    scans.getFirst().origin(),
                    PlanStep.Scan.whole(table),
                    List.of(table.columns().get(table.watermark().column())),
                    List.of("")));
    List<PlanStep.Scan> all =
        time == null
            ? scans
            : PlanStep.concat(scans, List.of((PlanStep.Scan) time.inputs().getFirst()));
    TableOptions options = table.options();
    TableConnector connector = TableConnectors.of(table, options);
    records =
        TableConnectors.nameOf(options).equals("datagen")
            ? new GeneratedSource(table, options, translation)
            : new FormattedSource(all, options, connector, translation);
    boolean marksMaps = translation.settings().follows(PlanRule.MAPS_ARE_MARKED);
    expected =
        all.stream()
            .filter(_ -> connector.expectsColumns())
            .flatMap(it -> it.columns().stream())
            .distinct()
            .map(table.stored()::get)
            .filter(it -> it.metadataKey() == null)
            .flatMap(it ->
                connector.expectsFields(options)
                    ? NeededFields.by(all).names(new Field(it.name().text(), it.type()), marksMaps)
                    : Stream.of(it.name().text()))
            .toList();
    String future = options.flag("scan.allow-future-times") ? ".allowFutureTimes()" : "";
    TableUrls.pass(options, "scan.after", order, "after");
    TableUrls.pass(options, "scan.continues", order, "continues");
    order.replaceAll((_, tables) -> tables.replace(" ", ""));
    options.refuseTheRest();
    variable =
        translation.local(
            "pipeline.read(%s, %s)%s%s"
                .formatted(
                    JavaSource.quote(name),
                    records.arguments(),
                    future,
                    time == null ? ".untimed()" : eventTime((PlanStep.Calc) time)));
  }

  /** The columns that the input's source must have. */
  public List<String> expectedColumns() {
    return expected;
  }

  public String url() {
    return TableUrls.withQuery(records.url(), order);
  }

  /** A record has the time of the row that it adds, or else of the one that it retracts. */
  private String eventTime(PlanStep.Calc time) {
    Table.Watermark watermark = requireNonNull(table.watermark());
    String complaint =
        "%s.%s is NULL, but is the table's event time"
            .formatted(table.name(), table.columnNames().get(watermark.column()));
    String micros = null;
    for (RecordSource.Change change : records.changes((PlanStep.Scan) time.input(), false)) {
      JavaValue value = translation.expressions(change.values()).value(time.values().getFirst());
      // A tombstone has no time, unless that is in its key or its metadata.
      String own =
          isTombstone(change)
              ? "Objects.requireNonNullElse(" + value + ", 0L)"
              : notNull(value, complaint);
      micros = micros == null ? own : change.condition() + " ? " + own + " : " + micros;
    }
    return ".eventTime(r -> Micros.toMillis(%s), Duration.ofMillis(%sL))"
        .formatted(
            micros, watermark.lag().toMillis() + (translation.holdsWatermarkBack(time) ? 1 : 0));
  }

  private boolean isTombstone(RecordSource.Change change) {
    return change.retracts() && deletesByKey();
  }

  /** Whether a deletion may have nothing but its key. */
  private boolean deletesByKey() {
    return table.changes() == Table.Changes.UPSERTS
        || (table.changes() == Table.Changes.RETRACTIONS
            && !table.primaryKey().isEmpty()
            && !table.hasExactChanges()
            && translation.settings().repeatsChanges() == null);
  }

  static String notNull(JavaValue value, String complaint) {
    return value.isNullable()
        ? "TableChecks.notNull(%s, %s)".formatted(value, JavaSource.quote(complaint))
        : value.code();
  }

  /**
   * The rows of a scan.
   *
   * @param upserts whether the consumer keeps only the latest row of each primary key
   * @param sorter as for {@link #withoutOvertaken}
   */
  public RowFlow scan(PlanStep.Scan scan, boolean upserts, @Nullable String sorter) {
    return sorter == null
        ? rows(scan, upserts, false, List.of(), NO_VALUES)
        : withoutOvertaken(scan, List.of(), NO_VALUES, sorter);
  }

  /** Upserts in which an update says what it replaces, by the weights of {@code Weighted}. */
  public RowFlow scanWithOldRows(PlanStep.Scan scan) {
    return rows(scan, true, true, List.of(), NO_VALUES);
  }

  /**
   * A folder's changes as upserts, with four more columns: the file, the time, the row and the
   * place of {@code FolderChanges.Origin}.
   */
  public RowFlow scanWithOrigins(PlanStep.Scan scan, boolean oldRows, @Nullable String sorter) {
    var source = (FormattedSource) records;
    JavaValue time = source.timeOfChange();
    boolean byTime = table.ordersFilesByTime(translation.settings());
    JavaValue file = JavaValue.nullable(byTime ? "CurrentPartition.id()" : "null", time.type());
    JavaValue place =
        byTime ? source.placeOfChange() : JavaValue.nullable("null", TextValues.STRING);
    List<Field> added =
        List.of(
            new Field(Scripted.OPTIONAL_FIELD + "file", time.type()),
            new Field("change_time", time.type()),
            new Field(Scripted.FINGERPRINT_FIELD, time.type()),
            new Field(Scripted.OPTIONAL_FIELD + "place", place.type()));
    List<List<JavaValue>> values =
        source.fingerprints(scan).stream().map(row -> List.of(file, time, row, place)).toList();
    return sorter == null
        ? rows(scan, true, oldRows, added, values)
        : withoutOvertaken(scan, added, values, sorter);
  }

  /**
   * A folder's upserts for the first plan version, whose operators take the change that they get
   * last for a key's latest, and go by times only between partitions.
   *
   * @param sorter the name of the operator that leaves the older ones out, as a literal
   */
  private RowFlow withoutOvertaken(
      PlanStep.Scan scan, List<Field> added, List<List<JavaValue>> addedValues, String sorter) {
    JavaValue time = ((FormattedSource) records).timeOfChange();
    List<JavaValue> sent =
        List.of(JavaValue.nullable("FileOrder.currentFile()", time.type()), time);
    RowFlow changes =
        rows(
            scan,
            true,
            false,
            PlanStep.concat(
                added,
                List.of(new Field("sent_in", time.type()), new Field("sent_at", time.type()))),
            addedValues.stream().map(it -> PlanStep.<JavaValue>concat(it, sent)).toList());
    List<Integer> key =
        IntStream.range(0, scan.columns().size())
            .filter(it ->
                table.primaryKey().contains(scan.columns().get(it))
                    || table.partitionColumns().contains(scan.fields().get(it).name()))
            .boxed()
            .toList();
    int width = scan.columns().size() + added.size();
    RowClass row = translation.source().record(changes.row().fields().subList(0, width), true);
    List<JavaValue> values = changes.row().values("r");
    return translation
        .flow(
            row,
            "FileOrder.withoutOvertaken(%s.keyBy(Long.class, r -> 0L), %s, %s, r -> new FileOrder.Sent(%s, %s, null), %s, r -> %s)"
                .formatted(
                    changes,
                    sorter,
                    RowKey.typeAndFunction(changes, key),
                    values.get(width),
                    values.get(width + 1),
                    row.token(),
                    row.create(values.subList(0, width), "r.weight()")))
        .asUpserts(true);
  }

  /** {@code addedValues} has the values of the {@code added} columns in each kind of change. */
  private RowFlow rows(
      PlanStep.Scan scan,
      boolean upserts,
      boolean oldRows,
      List<Field> added,
      List<List<JavaValue>> addedValues) {
    if (table.changes() == Table.Changes.RETRACTIONS && table.primaryKey().isEmpty()) {
      refuseMetadataOfChanges(scan);
    }
    boolean tombstones = table.changes() == Table.Changes.UPSERTS || (upserts && deletesByKey());
    List<Field> declared = scan.fields();
    List<Field> fields =
        IntStream.range(0, declared.size())
            .mapToObj(i ->
                tombstones && !table.primaryKey().contains(scan.columns().get(i))
                    ? declared.get(i).nullable(true)
                    : declared.get(i))
            .toList();
    RowClass row =
        translation
            .source()
            .record(PlanStep.concat(fields, added), table.changes() != Table.Changes.INSERTS);
    var body = new StringJoiner(" ");
    Iterator<List<JavaValue>> more = addedValues.iterator();
    for (RecordSource.Change change : records.changes(scan, upserts)) {
      List<JavaValue> values =
          PlanStep.concat(checked(change, isTombstone(change) ? fields : declared), more.next());
      String emit = "if (%s) out.emit(%s);";
      if (!oldRows) {
        body.add(
            emit.formatted(change.condition(), row.create(values, change.retracts() ? "-1" : "1")));
      } else if (change.retracts()) {
        body.add(emit.formatted(change.condition(), row.create(values, "-1")))
            .add("else")
            .add(emit.formatted(updates(true), row.create(values, "Weighted.UNSEEN_OLD")));
      } else {
        String weight = updates(false) + " ? Weighted.REPLACES_UNKNOWN : 1";
        body.add(emit.formatted(change.condition(), row.create(values, weight)));
      }
    }
    return translation
        .flow(row, "%s.flatMap(%s, (r, out) -> { %s })".formatted(variable, row.token(), body))
        .asUpserts(row.weighted() && (upserts || tombstones));
  }

  private String updates(boolean withOldRow) {
    return ((FormattedSource) records).updates(withOldRow);
  }

  private void refuseMetadataOfChanges(PlanStep.Scan scan) {
    for (int column : scan.columns()) {
      if (table.isOfTheChange(column)) {
        var name = table.stored().get(column).name();
        throw new SqlRefused(
            name.place(),
            "%s differs between a row and the change that takes it back, so it can be used only if %s has a PRIMARY KEY"
                .formatted(name.text(), table.name()));
      }
    }
  }

  private List<JavaValue> checked(RecordSource.Change change, List<Field> fields) {
    List<JavaValue> values = new ArrayList<>();
    for (Field field : fields) {
      JavaValue value = change.values().get(values.size());
      String complaint =
          "%s.%s is NULL, but is declared NOT NULL".formatted(table.name(), field.name());
      values.add(
          field.type().isNullable()
              ? value
              : new JavaValue(notNull(value, complaint), value.type()));
    }
    return values;
  }

  /** The variable of the input's own records. */
  public String variable() {
    return variable;
  }

  /** For a table that only appends: the scan's columns, from such a record in {@code r}. */
  public List<JavaValue> columns(PlanStep.Scan scan) {
    return checked(records.changes(scan, false).getFirst(), scan.fields());
  }

  /** The code of an input with one record, whose URL is {@code sequence://1}. */
  public static String oneRecord(String name) {
    return "pipeline.read(%s, %s).untimed()"
        .formatted(JavaSource.quote(name), GeneratedSource.NUMBERS);
  }
}
