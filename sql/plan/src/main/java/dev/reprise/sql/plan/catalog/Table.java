package dev.reprise.sql.plan.catalog;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.calcite.rex.RexNode;
import org.jspecify.annotations.Nullable;

/**
 * A table whose definition has been checked.
 *
 * @param stored its physical and metadata columns, which are what a connector reads
 * @param columns each column that a query sees, as an expression of the stored ones
 * @param primaryKey indexes in {@code stored}
 */
public record Table(
    Statement.CreateTable definition,
    List<Statement.Stored> stored,
    List<RexNode> columns,
    List<Integer> primaryKey,
    @Nullable Watermark watermark) {

  /** {@code column} is an index among all the table's columns. */
  public record Watermark(int column, Duration lag) {}

  /** What a table's records say. */
  public enum Changes {
    INSERTS,
    /** An update or a deletion has the whole of the old row. */
    RETRACTIONS,
    /** A record replaces or deletes whatever row has its key. */
    UPSERTS
  }

  public String name() {
    return definition.name();
  }

  public Place place() {
    return definition.place();
  }

  public List<String> columnNames() {
    return definition.columns().stream().map(it -> it.name().text()).toList();
  }

  /** The names in {@code PARTITIONED BY}. */
  public List<String> partitionColumns() {
    return definition.partitionedBy().stream().map(Statement.Name::text).toList();
  }

  /** The columns that an INSERT fills. */
  public List<Statement.Stored> written() {
    return stored.stream().filter(it -> !it.virtual()).toList();
  }

  /** A new copy, of which nothing has been asked yet. */
  public TableOptions options() {
    return new TableOptions(place(), definition.options());
  }

  /** The table as an OPTIONS hint has it. */
  public Table withOptions(Map<String, String> hinted) {
    List<Statement.Setting> options = new ArrayList<>(definition.options());
    hinted.forEach((key, value) -> options.add(new Statement.Setting(Place.UNKNOWN, key, value)));
    return new Table(
        new Statement.CreateTable(
            place(),
            name(),
            false,
            definition.columns(),
            definition.watermark(),
            definition.primaryKey(),
            definition.partitionedBy(),
            options,
            null,
            null),
        stored,
        columns,
        primaryKey,
        watermark);
  }

  /** Whether its connector is known to give each change once, with the whole of the old row. */
  public boolean hasExactChanges() {
    return options().get("connector", "").equalsIgnoreCase("postgres-cdc");
  }

  /** Whether a stored column tells of a change, and so differs between a row and its retraction. */
  public boolean isOfTheChange(int column) {
    String key = stored.get(column).metadataKey();
    return key != null
        && !key.matches("topic|(value\\.)?(source\\.)?(database|schema|table)(_name)?");
  }

  public Changes changes() {
    TableOptions options = options();
    if (options.get("connector", "").equalsIgnoreCase("upsert-kafka")) {
      return Changes.UPSERTS;
    } else if (hasExactChanges()) {
      return Changes.RETRACTIONS;
    }
    return options.get("format", options.get("value.format", "")).equalsIgnoreCase("debezium-json")
        ? Changes.RETRACTIONS
        : Changes.INSERTS;
  }

  /**
   * Whether the times of its changes order its files. Otherwise they order at most its partitions.
   */
  public boolean ordersFilesByTime(ScriptSettings settings) {
    return needsFilesInOrder(settings) && settings.follows(PlanRule.TIMES_ORDER_FILES);
  }

  /** Whether it is a folder in which each key's last change must be known, and nobody vouches. */
  public boolean needsFilesInOrder(ScriptSettings settings) {
    return hasKeyedChanges()
        && options().get("connector", "").equalsIgnoreCase("filesystem")
        && !Boolean.FALSE.equals(settings.repeatsChanges());
  }

  /** Whether it is a change stream in which each key's changes must stay in order. */
  public boolean hasKeyedChanges() {
    return changes() == Changes.RETRACTIONS && !primaryKey().isEmpty();
  }
}
