package dev.reprise.plugins.postgres;

import static java.util.stream.Collectors.joining;

import dev.reprise.api.connect.RowSchema.TypeName;
import dev.reprise.api.connect.TableRow;
import dev.reprise.plugins.postgres.PostgresTable.Column;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.temporal.ChronoField;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a table may make of the keys that an output gives it, as far as its catalog says. */
final class KeyForms {
  private static final UnaryOperator<Object> AS_GIVEN = UnaryOperator.identity();
  private static final Pattern UUID_GROUPS =
      Pattern.compile("(........)(....)(....)(....)(............)");
  private static final Pattern USUAL_UUID =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** A condition on {@code pg_trigger}, which takes a table's number twice. */
  static final String SEES_NEW_ROWS =
      """
      tgtype & 7 = 7 AND tgenabled IN ('O', 'A')
        AND (tgrelid = ?::oid OR tgrelid IN (SELECT relid FROM pg_partition_tree(?::oid)))\
      """;

  final ColumnFit fit;
  final KeyIndex index;

  /** Whether a trigger sees each row before it is added, and so may change its key. */
  final boolean triggered;

  private final List<Column> key;
  private final List<Integer> places;

  /** For each of the key's columns, what it makes of a value, or null if only the server knows. */
  private final List<@Nullable UnaryOperator<Object>> rules = new ArrayList<>();

  KeyForms(Connection connection, PostgresTable table, ColumnFit fit) throws SQLException {
    this.fit = fit;
    key = fit.key();
    places = key.stream().map(fit.columns()::indexOf).toList();
    triggered =
        !key.isEmpty()
            && !Sql.texts(
                    connection,
                    "SELECT 1 FROM pg_trigger WHERE " + SEES_NEW_ROWS,
                    table.oid(),
                    table.oid())
                .isEmpty();
    index = KeyIndex.of(connection, table, key);
    for (int i = 0; i < key.size(); i++) {
      rules.add(index.parts().get(i).loose() ? null : rule(field(i), key.get(i)));
    }
  }

  private TypeName field(int part) {
    return fit.schema().columns().get(places.get(part)).type().name();
  }

  /** The commonest keys cost no question to the server. */
  private static @Nullable UnaryOperator<Object> rule(TypeName field, Column column) {
    String type = column.type();
    if (type.equals("text") || type.equals("character varying")) {
      return AS_GIVEN;
    }
    return switch (field) {
      case BOOLEAN, BYTES, UUID, DATE -> AS_GIVEN;
      case INT, LONG ->
          column.isInteger() || type.matches("numeric(\\(\\d+,\\d+\\))?") ? AS_GIVEN : null;
      case TIME, TIMESTAMP, INSTANT ->
          type.matches("time(stamp)?(\\(6\\))? with.*") ? KeyForms::inMicroseconds : null;
      case STRING ->
          switch (column.typeName()) {
            case "varchar" -> withoutExcessSpaces(Integer.parseInt(type.replaceAll("\\D", "")));
            case "uuid" -> KeyForms::asUuid;
            default -> column.category().equals("E") ? AS_GIVEN : null;
          };
      default -> null;
    };
  }

  private static Object inMicroseconds(Object value) {
    var time = (Temporal) value;
    int nanos = time.get(ChronoField.NANO_OF_SECOND);
    return nanos % 1000 == 0
        ? time
        : time.with(ChronoField.NANO_OF_SECOND, 0)
            .plus((long) Math.rint(nanos / 1e9 * 1e6), ChronoUnit.MICROS);
  }

  private static UnaryOperator<Object> withoutExcessSpaces(int length) {
    return value -> {
      var text = (String) value;
      int end = text.length();
      for (int excess = text.codePointCount(0, end) - length;
          excess > 0 && text.charAt(end - 1) == ' ';
          excess--) {
        end--;
      }
      return text.substring(0, end);
    };
  }

  private static Object asUuid(Object value) {
    var text = (String) value;
    return USUAL_UUID.matcher(text).matches()
        ? text
        : UUID_GROUPS
            .matcher(text.replaceAll("[-{}]", "").toLowerCase(Locale.ROOT))
            .replaceFirst("$1-$2-$3-$4-$5");
  }

  /** Whether the columns store every key just as it is. A trigger may still change it. */
  boolean keepsAllAsGiven() {
    return rules.stream().allMatch(AS_GIVEN::equals);
  }

  /** Whether it is known without the server which row each key names, triggers apart. */
  boolean areKnown() {
    return !rules.contains(null);
  }

  /** Whether the columns are known to store the row's key just as it is. */
  boolean keepsAsGiven(TableRow row) {
    for (int i = 0; i < places.size(); i++) {
      Object value = row.values().get(places.get(i));
      UnaryOperator<Object> rule = rules.get(i);
      if (rule == null || (value != null && !rule.apply(value).equals(value))) {
        return false;
      }
    }
    return true;
  }

  /** A text that only the keys of one row share. The forms must {@linkplain #areKnown be known}. */
  String knownName(TableRow row) {
    var name = new StringBuilder();
    for (int i = 0; i < places.size(); i++) {
      Object value = row.values().get(places.get(i));
      UnaryOperator<Object> rule = rules.get(i);
      String text =
          String.valueOf(text(i, value == null || rule == null ? value : rule.apply(value)));
      name.append(text.length()).append(':').append(text);
    }
    return name.toString();
  }

  /** The texts that the server is sent for the row's key. */
  List<@Nullable String> given(TableRow row) {
    List<@Nullable String> texts = new ArrayList<>();
    for (int i = 0; i < places.size(); i++) {
      texts.add(text(i, row.values().get(places.get(i))));
    }
    return texts;
  }

  private @Nullable String text(int part, @Nullable Object value) {
    return value == null
        ? null
        : ValueText.of(value, fit.schema().columns().get(places.get(part)).type(), key.get(part));
  }

  /** SQL for a UUID that only the keys of one row share. */
  String nameIn(String row) {
    List<String> parts = new ArrayList<>();
    for (KeyIndex.Part part : index.parts()) {
      String value = row + "." + part.column().quoted();
      // The hashes of numbers leave signs out, and those of JSON brackets too.
      String compared =
          switch (part.type()) {
            case "numeric" -> "trim_scale(%s)::text".formatted(value);
            case "float4", "float8" -> "(%s + 0)::text".formatted(value);
            case "interval" -> "extract(epoch FROM justify_interval(%s))::text".formatted(value);
            case "jsonb" -> {
              parts.add("translate(%s::text, '0.', '')".formatted(value));
              yield value;
            }
            // It hashes as the type itself does, in the versions that have such a hash.
            case "citext" -> "lower(%s::text COLLATE \"default\")".formatted(value);
            default -> value + "::text" + part.collation();
          };
      parts.add("hash_array_extended(ARRAY[%s], 0)".formatted(compared));
      parts.add("hash_array_extended(ARRAY[%s], 1)".formatted(compared));
    }
    return "md5(concat_ws(' ', %s))::uuid".formatted(String.join(", ", parts));
  }

  /** SQL for how a row spells its key: the text of an array of texts. */
  String spellingIn(String row) {
    return spelling(i -> row + "." + key.get(i).quoted());
  }

  /** The same for any SQL for the key's parts, be it their values or the texts that were sent. */
  private String spelling(IntFunction<String> part) {
    return IntStream.range(0, key.size())
        .mapToObj(i -> "%s::%s::text COLLATE \"C\"".formatted(part.apply(i), unrounded(i)))
        .collect(joining(", ", "(ARRAY[", "]::text COLLATE \"C\")"));
  }

  /** The same for the texts that were sent, in a row of {@link StoredKeys}. */
  String givenSpelling() {
    return spelling(i -> "reprise_given_" + i);
  }

  /** SQL for the name of the row that has a spelling. */
  String nameOf(String spelling) {
    return "(SELECT %s FROM (SELECT %s) spelt)".formatted(nameIn("spelt"), columnsOf(spelling));
  }

  /** SQL that selects the key's columns from SQL for a {@linkplain #spellingIn spelling}. */
  String columnsOf(String spelling) {
    return key.stream()
        .map(it ->
            "(%s::text[])[%d]::%s AS %s"
                .formatted(spelling, key.indexOf(it) + 1, it.type(), it.quoted()))
        .collect(joining(", "));
  }

  /** A type that holds all that the pipeline gives, where the server has a syntax of its own. */
  private String unrounded(int part) {
    Column column = key.get(part);
    return column.category().equals("S")
        ? "text"
        : switch (field(part)) {
          case FLOAT -> "float4";
          case DOUBLE -> "float8";
          case DECIMAL -> "numeric";
          case BOOLEAN, DATE, TIME, TIMESTAMP, INSTANT -> column.typeName();
          default -> "text";
        };
  }

  /** Whether the column holds the text that it is given, though it may take another for equal. */
  boolean keepsSpelling(Column column) {
    int part = key.indexOf(column);
    return field(part) == TypeName.STRING && column.keepsSpelling();
  }
}
