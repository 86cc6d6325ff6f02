package dev.reprise.sql.compile.tables;

import static java.util.stream.Collectors.joining;

import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.compile.code.JavaValue;
import dev.reprise.sql.compile.code.RowClass;
import dev.reprise.sql.compile.flow.Translation;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.syntax.TypeParser;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.type.SqlTypeName;
import org.jspecify.annotations.Nullable;

/** Reads files or Kafka's messages in a format. */
final class FormattedSource implements RecordSource {
  private static final RelDataType HEADERS = TypeParser.parse("MAP<STRING, BYTES>");

  /** The metadata in the header that says where a message lies, in its order. */
  private static final List<String> PLACE =
      List.of("topic", "partition", "leader-epoch", "timestamp-type", "offset");

  private final Table table;
  private final Translation translation;
  private final String url;
  private final @Nullable String topic;
  private final MessageLayout layout;
  private final WireRecord rows;
  private final @Nullable WireRecord keys;
  private final @Nullable DebeziumEnvelope envelope;
  private final Set<String> metadata = new HashSet<>();

  /** The columns that files' folders name, which come as headers. */
  private final List<String> inPath;

  /** Whether a record is a whole message, and not only its value. */
  private final boolean whole;

  FormattedSource(
      List<PlanStep.Scan> scans,
      TableOptions options,
      TableConnector connector,
      Translation translation) {
    this.table = scans.getFirst().table();
    this.translation = translation;
    url = connector.input(table, options, translation.settings());
    boolean kafka = connector.carries(options) == TableConnector.Carries.MESSAGES;
    topic = kafka ? options.required("topic") : null;
    scans.stream()
        .flatMap(it -> it.columns().stream())
        .flatMap(it -> Stream.ofNullable(table.stored().get(it).metadataKey()))
        .forEach(metadata::add);
    inPath =
        connector.carries(options) == TableConnector.Carries.ROWS
            ? List.of()
            : table.partitionColumns();
    layout = MessageLayout.of(table, options, kafka).without(inPath);
    boolean needsOrder =
        table.ordersFilesByTime(translation.settings())
            || (!inPath.isEmpty()
                && table.hasKeyedChanges()
                && translation.settings().repeatsChanges() == null);
    rows =
        new WireRecord(
            translation.source(),
            connector.inputFormat(options, translation).forReading(),
            layout.value(),
            needsOrder ? NeededFields.ALL : NeededFields.by(scans));
    boolean needsKeys =
        table.changes() == Table.Changes.UPSERTS || !layout.value().containsAll(layout.key());
    keys = needsKeys ? layout.keyRecord(rows.format, true, options, translation) : null;
    if (!needsKeys && !layout.key().isEmpty()) {
      options.ignore("key.");
    }
    envelope =
        table.changes() == Table.Changes.RETRACTIONS
            ? DebeziumEnvelope.toRead(
                rows,
                metadata.stream().anyMatch(DebeziumEnvelope::hasMetadata)
                    || needsOrder
                    || table.needsFilesInOrder(translation.settings()),
                table.ordersFilesByTime(translation.settings()))
            : null;
    whole = keys != null || !inPath.isEmpty() || (kafka && !metadata.isEmpty());
  }

  @Override
  public String url() {
    return topic != null && metadata.stream().anyMatch(this::isOfPlace)
        ? TableUrls.withQuery(url, Map.of("place", "header"))
        : url;
  }

  @Override
  public String arguments() {
    RowClass value = envelope == null ? rows.row : envelope.row;
    String arguments =
        value.token()
            + ", "
            + rows.format.reader(value, envelope == null ? rows.declared : envelope.declared);
    String corrupt =
        envelope != null && rows.format instanceof JsonTableFormat json && json.ignoresErrors()
            ? " || TableChecks.isCorrupt(%s, %s, %s)"
                .formatted(
                    envelope.get("v", "op"),
                    envelope.get("v", "before"),
                    envelope.get("v", "after"))
            : "";
    // A raw message with no value is a row with NULL, if its column can hold that.
    boolean keepsEmpty =
        topic != null
            && rows.format instanceof RawTableFormat
            && layout.value().getFirst().type().isNullable()
            && table.changes() == Table.Changes.INSERTS;
    String present = keepsEmpty ? "v == null ? " + value.create(List.of("null")) + " : v" : "v";
    if (!whole && keepsEmpty) {
      return "%s, Format.messages(%s, (m, v) -> %s)".formatted(value.token(), arguments, present);
    } else if (!whole) {
      return corrupt.isEmpty()
          ? arguments
          : "%s, Format.messages(%s, (m, v) -> v == null%s ? null : v)"
              .formatted(value.token(), arguments, corrupt);
    }
    String message =
        translation
            .source()
            .member(
                "Message",
                "public record #(@Nullable %s key, @Nullable %s value, long timestamp, @Nullable Map<String, byte @Nullable []> headers, @Nullable String place) {}"
                    .formatted(keys == null ? "String" : keys.row.name(), value.name()));
    String key =
        keys == null
            ? "null"
            : "KafkaMessages.key(m, %s)"
                .formatted(
                    translation.local(
                        "pipeline.codec(%s, %s)"
                            .formatted(
                                keys.row.token(), keys.format.reader(keys.row, keys.declared))));
    return "%s.class, Format.messages(%s, (m, v) -> { %s%s k = %s; return %snew %1$s(k, %s, m.timestamp(), %s, %s); })"
        .formatted(
            message,
            arguments,
            keepsEmpty || table.changes() == Table.Changes.UPSERTS
                ? ""
                : "if (v == null" + corrupt + ") return null; ",
            keys == null ? "String" : keys.row.name(),
            key,
            unlessKeyIsBad(),
            present,
            metadata.contains("headers") || !inPath.isEmpty() ? "KafkaMessages.headers(m)" : "null",
            metadata.stream().anyMatch(this::isOfPlace) ? "m.header(KafkaMessages.PLACE)" : "null");
  }

  /** A message whose bad key has been passed over goes too, if its row can't do without the key. */
  private String unlessKeyIsBad() {
    return keys == null || layout.key().stream().allMatch(it -> it.type().isNullable())
        ? ""
        : "k == null && m.key() != null%s ? null : "
            .formatted(layout.value().containsAll(layout.key()) ? " && v == null" : "");
  }

  /** When the record's changes were sent, as {@code FolderChanges.Origin} has it. */
  JavaValue timeOfChange() {
    return Objects.requireNonNull(envelope).time(value());
  }

  /** Where the record's changes lay in the log. The table must order its files by time. */
  JavaValue placeOfChange() {
    return Objects.requireNonNull(envelope).place(value());
  }

  /**
   * For each of the record's {@link #changes} as upserts, the row of {@code FolderChanges.Origin}.
   * It covers every column, so that all queries of a table see the same rows.
   */
  List<JavaValue> fingerprints(PlanStep.Scan scan) {
    DebeziumEnvelope change = Objects.requireNonNull(envelope);
    String before = fingerprint(change.get(value(), "before"));
    String added =
        "(Objects.equals(%s, FolderChanges.UNTIMED_SNAPSHOT) ? %s : \"u\".equals(%s) && !(%s) ? %s : null)"
            .formatted(
                timeOfChange(),
                fingerprint(change.get(value(), "after")),
                change.get(value(), "op"),
                changes(scan, true).getFirst().condition(),
                before);
    return Stream.of(before, added)
        .map(it -> JavaValue.nullable(it, SqlTypes.of(SqlTypeName.BIGINT)))
        .toList();
  }

  private String fingerprint(JavaValue wire) {
    return "Long.valueOf(FolderChanges.fingerprint(Arrays.asList(new Object[] {%s})))"
        .formatted(JavaSource.list(besideTheKey(wire)));
  }

  private List<JavaValue> besideTheKey(JavaValue wire) {
    List<String> key =
        table.primaryKey().stream().map(it -> table.stored().get(it).name().text()).toList();
    return IntStream.range(0, rows.row.fields().size())
        .filter(it -> !key.contains(rows.row.fields().get(it).name()))
        .mapToObj(it -> rows.row.get(wire.code(), it))
        .toList();
  }

  /** The condition that the record is an update whose old row has more than its key, or has not. */
  String updates(boolean withOldRow) {
    DebeziumEnvelope change = Objects.requireNonNull(envelope);
    List<JavaValue> old = besideTheKey(change.get(value(), "before"));
    return "\"u\".equals(%s) && %s(%s)"
        .formatted(
            change.get(value(), "op"),
            withOldRow ? "" : "!",
            old.isEmpty()
                ? "true"
                : old.stream().map(it -> it + " != null").collect(joining(" || ")));
  }

  private String value() {
    return whole ? "r.value()" : "r";
  }

  @Override
  public List<Change> changes(PlanStep.Scan scan, boolean upserts) {
    if (envelope == null) {
      return table.changes() == Table.Changes.INSERTS
          ? List.of(
              new Change(
                  rows.format.isRow(layout.value(), rows.row.values(value())),
                  values(scan, value()),
                  false))
          : List.of(
              new Change(value() + " == null", values(scan, null), true),
              new Change(value() + " != null", values(scan, value()), false));
    }
    String before = envelope.get(value(), "before").code();
    String after = envelope.get(value(), "after").code();
    JavaValue operation = envelope.get(value(), "op");
    String adds = "!\"d\".equals(" + operation + ")";
    String retracts = "TableChecks.retracts(%s, %s, %s)".formatted(operation, before, after);
    List<JavaValue> old = values(scan, before);
    List<JavaValue> now = values(scan, after);
    if (upserts) {
      retracts +=
          table.primaryKey().stream()
              .map(scan.columns()::indexOf)
              .map(i -> " && Objects.deepEquals(%s, %s)".formatted(old.get(i), now.get(i)))
              .collect(joining("", " && !(" + adds, ")"));
    }
    return List.of(new Change(retracts, old, true), new Change(adds, now, false));
  }

  /** {@code row} is the code of a wire record, or null for a tombstone. */
  private List<JavaValue> values(PlanStep.Scan scan, @Nullable String row) {
    List<JavaValue> values = new ArrayList<>();
    for (Field column : scan.fields()) {
      Statement.Stored stored = table.stored().get(scan.columns().get(values.size()));
      String key = stored.metadataKey();
      if (key != null) {
        values.add(
            stored
                .name()
                .place()
                .blame(() -> translation.casts().cast(metadata(key), column.type())));
      } else if (inPath.contains(column.name())) {
        String text =
            "KafkaMessages.headerText(r.headers(), %s)".formatted(JavaSource.quote(column.name()));
        values.add(
            TextValues.fromPath(
                JavaValue.nullable(text, TextValues.STRING), column.type(), translation));
      } else if (row != null && layout.value().contains(column)) {
        values.add(
            translation
                .source()
                .at(
                    stored.name().place(),
                    () -> read(rows, row, column, NeededFields.by(List.of(scan)), stored)));
      } else if (keys != null && layout.key().contains(column)) {
        values.add(
            JavaValue.nullable(
                "(r.key() == null ? null : %s)"
                    .formatted(
                        read(keys, "r.key()", layout.inKey(column), NeededFields.ALL, stored)),
                column.type()));
      } else {
        values.add(translation.source().nullOf(column.type()));
      }
    }
    return values;
  }

  private JavaValue read(
      WireRecord wire, String record, Field field, NeededFields needed, Statement.Stored column) {
    return table.primaryKey().contains(table.stored().indexOf(column))
        ? wire.readKey(record, field, needed, table.name() + "." + column.name().text())
        : wire.read(record, field, needed);
  }

  private boolean isOfPlace(String key) {
    return topic != null && PLACE.contains(key) && (!key.equals("topic") || topic.contains(";"));
  }

  private JavaValue metadata(String key) {
    if (isOfPlace(key)) {
      return JavaValue.nullable(
          "KafkaMessages.partOf(r.place(), " + PLACE.indexOf(key) + ")", TextValues.STRING);
    }
    if (envelope != null && DebeziumEnvelope.hasMetadata(key)) {
      return envelope.metadata(value(), key);
    }
    return switch (topic == null ? "" : key) {
      case "timestamp" ->
          JavaValue.notNull(
              "(r.timestamp() * 1000)", SqlTypes.of(SqlTypeName.TIMESTAMP_WITH_LOCAL_TIME_ZONE, 3));
      case "headers" -> JavaValue.nullable("r.headers()", HEADERS);
      default -> {
        if (topic == null || !key.equals("topic")) {
          throw SqlRefused.unsupported(
              Place.UNKNOWN, "reading the metadata '" + key + "' of this table");
        }
        yield JavaValue.notNull(JavaSource.quote(topic), TextValues.STRING);
      }
    };
  }
}
