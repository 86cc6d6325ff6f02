package dev.reprise.history.lines;

import dev.reprise.api.connect.RowSchema;
import dev.reprise.connect.OutputUrl;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.OutputRows;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what each output's keys mean, and what can be known of the rows that they stand for. */
final class KeySpaces {
  /** An output's rows as a table sees them, with their names in lower case. */
  private record Shape(Map<String, RowSchema.TypeName> key, List<String> others) {
    static Shape of(OutputRows rows) {
      Map<String, RowSchema.TypeName> key = new HashMap<>();
      Set<String> others = new TreeSet<>();
      for (RowSchema.Field column : new StagedRows(rows).schema().columns()) {
        String name = column.name().toLowerCase(Locale.ROOT);
        if (rows.key().contains(column.name())) {
          key.put(
              name,
              switch (column.type().name()) {
                case INT, LONG -> RowSchema.TypeName.DECIMAL;
                case RowSchema.TypeName other -> other;
              });
        } else {
          others.add(name);
        }
      }
      return new Shape(key, List.copyOf(others));
    }
  }

  final OutputTables tables = new OutputTables();
  private final Map<OutputRows, Shape> shapes = new HashMap<>();
  private final Map<String, KeySpace> spaces = new HashMap<>();
  private final Map<String, Boolean> appended = new HashMap<>();

  /** The plans of the tried code, and production's versions. Each has the newest first. */
  private final List<Plan> tried = new ArrayList<>();

  private List<Version> versions = List.of();

  /** {@code given} has the URLs that the tried code gives its outputs, if any. */
  synchronized void learn(History history, Map<String, String> given) {
    versions = history.versions().reversed();
    versions.forEach(it -> tables.learn(it.submission().outputs()));
    tables.learn(given);
  }

  /** Takes the tried code, before it writes anything by this plan. */
  synchronized void learn(Plan plan, Dataflow code) {
    if (!tried.contains(plan)) {
      tried.addFirst(plan);
    }
    learnAppends(plan, code);
  }

  /** The first code that has an output says whether it is only appended to. */
  synchronized void learnAppends(Plan plan, Dataflow code) {
    sinks(plan).forEach(it -> appended.putIfAbsent(it.target(), code.onlyAppendsTo(it.target())));
  }

  synchronized KeySpace of(String output) {
    return spaces.computeIfAbsent(output, this::find);
  }

  private KeySpace find(String output) {
    String table = tables.of(output);
    Shape shape =
        plans().flatMap(it -> it.portsTo(output)).findFirst().map(this::shape).orElse(null);
    if (appended.getOrDefault(output, false)) {
      return new KeySpace(table, KeySpace.Form.APPENDED, List.of());
    } else if (shape == null || !isTable(output)) {
      return new KeySpace(table, KeySpace.Form.BYTES, List.of());
    }
    boolean shared =
        plans().anyMatch(it -> shapesIn(it, table).map(Shape::others).distinct().count() > 1);
    List<String> columns =
        shape.others.isEmpty() ? shape.key.keySet().stream().sorted().toList() : shape.others;
    return new KeySpace(table, KeySpace.Form.COLUMNS, shared ? columns : List.of());
  }

  /** A folder or a topic gets rows as messages of JSON. */
  private boolean isTable(String output) {
    String url = tables.urlOf(output);
    return url != null && !url.startsWith("kafka:") && !OutputUrl.parse(url).makesFiles();
  }

  /**
   * Whether a key that an output wrote in an earlier version can be told among those of a space.
   */
  synchronized boolean canTellKeys(KeySpace space, Version earlier, String output) {
    return space.form() != KeySpace.Form.COLUMNS
        || haveOneKey(
            Stream.concat(
                Stream.concat(
                        tried.stream(),
                        versions.stream()
                            .takeWhile(it -> it.firstAttempt() > earlier.firstAttempt())
                            .map(Version::plan))
                    .flatMap(it -> shapesIn(it, space.table())),
                earlier.plan().portsTo(output).flatMap(it -> Stream.ofNullable(shape(it)))));
  }

  private static boolean haveOneKey(Stream<Shape> shapes) {
    return shapes.map(Shape::key).distinct().count() <= 1;
  }

  /**
   * Whether a key that the pipeline never wrote had no value. If a place of messages did not say, a
   * tombstone takes nothing from it that the wrong message had not replaced.
   */
  synchronized boolean startedEmpty(KeySpace space) {
    boolean rows = space.form() == KeySpace.Form.COLUMNS;
    return !space.sharesRows()
        && (!rows || haveOneKey(plans().flatMap(it -> shapesIn(it, space.table()))))
        && portsEverTo(space.table())
            .allMatch(it -> it.tenancy() == null ? !rows : it.tenancy() == Plan.Tenancy.SOLE);
  }

  /** Whether a table is known to have columns that some output does not write. */
  synchronized boolean hasOtherColumns(String table) {
    return portsEverTo(table).anyMatch(it -> it.tenancy() == Plan.Tenancy.SHARED_ROWS);
  }

  /** The columns of a table that production wrote by these plans, and the tried code does not. */
  synchronized Set<String> abandonedColumns(KeySpace space, Collection<Plan> ran) {
    Set<String> columns = new TreeSet<>();
    if (space.form() == KeySpace.Form.COLUMNS) {
      ran.stream()
          .flatMap(it -> shapesIn(it, space.table()))
          .forEach(it -> columns.addAll(it.others));
      tried.stream()
          .flatMap(it -> shapesIn(it, space.table()))
          .forEach(it -> it.others.forEach(columns::remove));
    }
    return columns;
  }

  private Stream<Plan> plans() {
    return Stream.concat(tried.stream(), versions.stream().map(Version::plan));
  }

  private Stream<Plan.Port> portsEverTo(String table) {
    return versions.stream().flatMap(it -> portsTo(it.plan(), table));
  }

  private Stream<Plan.Port> portsTo(Plan plan, String table) {
    return sinks(plan).filter(it -> tables.of(it.target()).equals(table));
  }

  private Stream<Shape> shapesIn(Plan plan, String table) {
    return portsTo(plan, table).flatMap(it -> Stream.ofNullable(shape(it)));
  }

  private static Stream<Plan.Port> sinks(Plan plan) {
    return plan.operators().stream().flatMap(it -> it.ports().stream()).filter(Plan.Port::sink);
  }

  /** Null unless the port has rows with a key. */
  private @Nullable Shape shape(Plan.Port port) {
    OutputRows rows = port.rows();
    return rows == null || rows.key().isEmpty() ? null : shapes.computeIfAbsent(rows, Shape::of);
  }
}
