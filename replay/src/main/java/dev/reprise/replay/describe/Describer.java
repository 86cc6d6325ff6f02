package dev.reprise.replay.describe;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.ScalarText;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.TableChange;
import dev.reprise.replay.bundle.Event;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.state.collection.TreeJson;
import dev.reprise.state.collection.TreeSchemas;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Shows one task's bytes as JSON, by the schemas in a plan. It needs none of the classes. */
public final class Describer {
  private static final long MOST_ELEMENTS = 10_000;

  private final boolean oldRules;
  private final Plan plan;
  private final UnsignedMarks unsigned;
  private final Plan.Operator operator;
  private final List<Plan.Route> routes;
  private final Map<Bytes, Plan.Operator> tables = new HashMap<>();
  private final Map<String, Schema> schemas = new HashMap<>();

  private final Map<Integer, String> formats = new HashMap<>();
  private @Nullable TreeJson trees;

  public Describer(Plan plan, Plan.Task task) {
    this(plan, task, false, UnsignedMarks.of(plan.operators()));
  }

  /**
   * With {@code oldRules} it prints as release 0.2.0 did, whose approved files must still match.
   */
  public Describer(Plan plan, Plan.Task task, boolean oldRules, UnsignedMarks unsigned) {
    this.unsigned = unsigned;
    this.oldRules = oldRules;
    this.plan = plan;
    this.operator = task.operator();
    this.routes = plan.routes(task);
    plan.tablesReadBy(operator.name()).forEach(it -> tables.put(TableChange.keyOf(it.name()), it));
  }

  public Plan plan() {
    return plan;
  }

  public Plan.Operator operator() {
    return operator;
  }

  /** Whether the pipeline has an operator of this name that adds up a window's hot keys. */
  public boolean isAdder(String name) {
    return plan.operators().stream()
        .anyMatch(it -> it.name().equals(name) && plan.spreadBy(it) != null);
  }

  public List<Plan.Route> routes() {
    return routes;
  }

  /** The operators that the task sends to. */
  public List<Plan.Operator> consumers() {
    return routes.stream()
        .map(Plan.Route::consumer)
        .filter(task -> task != null && task.index() == 0)
        .map(Plan.Task::operator)
        .toList();
  }

  public Schema schema(@Nullable String json) {
    if (json == null) {
      throw new IllegalArgumentException("its plan lacks the type of a key or of a state");
    }
    return schemas.computeIfAbsent(json, unsigned::parse);
  }

  /** A type in words, such as "the fields depot, dest". */
  public static String shape(Schema schema) {
    return schema.getType() == Schema.Type.RECORD
        ? "the fields "
            + String.join(", ", schema.getFields().stream().map(Schema.Field::name).toList())
        : "values of type " + schema.getName();
  }

  /** The keys that stand for the broadcast tables that the task reads. */
  public Set<Bytes> tables() {
    return tables.keySet();
  }

  /** The broadcast table that a key stands for, or null if it is an ordinary one. */
  public Plan.@Nullable Operator table(Bytes key) {
    return tables.get(key);
  }

  public String key(Bytes key) {
    Plan.Operator table = tables.get(key);
    if (table != null) {
      return "{\"table\":\"%s\"}".formatted(table.name());
    }
    return print(operator.keySchema(), key.array(), key.from(), key.to());
  }

  public String input(Event.Kind kind, Bytes input) {
    return switch (kind) {
      case LINE -> line(input);
      case RECORD -> {
        Records record = Event.first(input);
        Plan.Operator table = tables.get(Event.key(record));
        yield table == null ? value(operator, record) : change(table, record);
      }
      case TIMER -> "the timer at " + Event.first(input).time();
    };
  }

  /** The output's name, or the consuming task's. */
  public String destination(int route) {
    Plan.Route way = routes.get(route);
    return way.consumer() == null ? way.target() : way.consumer().toString();
  }

  /** The layout of a route's output in words. Records for an operator are shown as JSON. */
  public String format(Plan.Route route) {
    return formats.computeIfAbsent(
        route.port(), port -> OutputFormats.inWords(operator.ports().get(port).encoding()));
  }

  /** A sink's line as it is. A record for another operator comes with its key and event time. */
  public String output(LogEntry.Output output) {
    Plan.Task consumer = routes.get(output.route()).consumer();
    if (consumer == null) {
      return line(output.records());
    }
    Records record = Event.first(output.records());
    if (operator.kind() == Plan.Kind.BROADCAST) {
      return change(operator, record);
    }
    int keyEnd = record.keyOffset() + record.keyLength();
    return "{\"key\":%s,\"time\":%s,\"value\":%s}"
        .formatted(
            print(consumer.operator().keySchema(), record.array(), record.keyOffset(), keyEnd),
            record.time(),
            value(consumer.operator(), record));
  }

  /** The value shows only the roots of large lists, maps and windows; a digest covers the rest. */
  public String cell(Cell cell) {
    byte[] value = cell.value();
    return "{\"state\":%s,\"timer\":%s%s}"
        .formatted(
            value == null ? null : print(operator.stateSchema(), value, 0, value.length),
            cell.wake() == KeyedState.NO_WAKE ? null : cell.wake(),
            cell.parts().isEmpty() ? "" : ",\"elements\":\"%016x\"".formatted(digest(cell)));
  }

  /** As {@link #cell}, with the elements of its lists, maps and joins spelt out. */
  public String readable(Cell cell) {
    return spelt(cell, Long.MAX_VALUE);
  }

  /** As {@link #readable}, with only the two ends of one that is very long. */
  public String abridged(Cell cell) {
    return spelt(cell, MOST_ELEMENTS);
  }

  /** Of what {@link #readable} or {@link #abridged} gave, only what the pipeline's code can see. */
  public JsonNode plain(String spelt) {
    return PlainState.of(Trees.of(spelt), operator.kind(), schema(operator.stateSchema()));
  }

  private String spelt(Cell cell, long mostElements) {
    return trees().hasTrees()
        ? Trees.print(trees().expand(Trees.of(cell(cell)), parts(cell), mostElements))
        : cell(cell);
  }

  /** The timers that the pipeline's own code has set for a key, on event time or on the clock. */
  public Set<TreeJson.Timer> timers(Cell cell) {
    if (operator.kind() != Plan.Kind.PROCESS) {
      return Set.of();
    }
    JsonNode json = Trees.of(cell(cell));
    Set<TreeJson.Timer> timers = trees().timers(json, parts(cell));
    // With fields, the cell wakes for the earliest of many reasons, and its value has the code's
    // own.
    JsonNode wake =
        TreeSchemas.isWithFields(schema(operator.stateSchema()))
            ? json.path("state").path(TreeSchemas.WAKE)
            : json.path("timer");
    if (wake.isNumber()) {
      timers.add(new TreeJson.Timer("", "", wake.longValue()));
    }
    return timers;
  }

  private TreeJson trees() {
    if (trees == null) {
      trees = new TreeJson(schema(operator.stateSchema()), unsigned::marked, Trees::of);
    }
    return trees;
  }

  private static Map<Long, byte[]> parts(Cell cell) {
    Map<Long, byte[]> parts = new HashMap<>();
    cell.parts().forEach(part -> parts.put(part.id(), part.bytes()));
    return parts;
  }

  private static long digest(Cell cell) {
    HashStream64 digest = Hashing.wyhashFinal4().hashStream();
    cell.parts().forEach(part -> digest.putLong(part.id()).putByteArray(part.bytes()));
    return digest.getAsLong();
  }

  public Divergence.Side side(LogEntry.Output output) {
    Bytes bytes = output.records();
    return new Divergence.Side(
        destination(output.route()),
        output(output),
        HexFormat.of().formatHex(bytes.array(), bytes.from(), bytes.to()));
  }

  public Divergence.Side side(Cell cell) {
    byte[] value = cell.value();
    return new Divergence.Side(
        null, cell(cell), value == null ? "" : HexFormat.of().formatHex(value));
  }

  /** A change to a broadcast table, in the form of a record for another operator. */
  private String change(Plan.Operator table, Records record) {
    var change = TableChange.read(new Bytes(record.array(), record.valueOffset(), record.end()));
    Bytes key = change.key();
    Bytes value = change.value();
    return "{\"key\":%s,\"time\":%s,\"value\":%s}"
        .formatted(
            print(table.keySchema(), key.array(), key.from(), key.to()),
            record.time(),
            value == null
                ? null
                : print(table.stateSchema(), value.array(), value.from(), value.to()));
  }

  private String value(Plan.Operator consumer, Records record) {
    return print(consumer.inputSchema(), record.array(), record.valueOffset(), record.end());
  }

  private String print(@Nullable String schema, byte[] bytes, int from, int to) {
    Supplier<String> printing =
        () -> SchemaJson.print(schema(schema), new ByteReader().reset(bytes, from, to));
    return oldRules ? ScalarText.printWithOldRules(printing) : printing.get();
  }

  private static String line(Bytes line) {
    String text = new String(line.array(), line.from(), line.length(), UTF_8);
    return text.substring(
        0, text.length() - (text.endsWith("\r\n") ? 2 : text.endsWith("\n") ? 1 : 0));
  }
}
