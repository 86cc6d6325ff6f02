package dev.reprise.sql.plan.syntax;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** One statement of a script, as it was written. */
public sealed interface Statement {
  Place place();

  record CreateTable(
      Place place,
      String name,
      boolean ifAbsent,
      List<ColumnClause> columns,
      @Nullable WatermarkClause watermark,
      List<Name> primaryKey,
      List<Name> partitionedBy,
      List<Setting> options,
      @Nullable LikeClause like,
      @Nullable SqlNode query)
      implements Statement {}

  /** {@code columns} is empty unless the view gives them other names. */
  record CreateView(Place place, String name, boolean ifAbsent, List<Name> columns, SqlNode query)
      implements Statement {}

  record CreateFunction(
      Place place, String name, boolean ifAbsent, String className, List<String> jars)
      implements Statement {}

  record AddJar(Place place, String path) implements Statement {}

  record Drop(Place place, ObjectKind kind, String name, boolean ifPresent) implements Statement {}

  /** A SET statement, or one of a table's options. */
  record Setting(Place place, String key, String value) implements Statement {}

  /** With no key, it resets every setting. */
  record Reset(Place place, @Nullable String key) implements Statement {}

  /** One INSERT, or those of a statement set. */
  record Inserts(Place place, List<InsertClause> inserts) implements Statement {}

  record Select(Place place, SqlNode query) implements Statement {}

  record Explain(Place place, Statement statement) implements Statement {}

  record Show(Place place, ObjectKind kind) implements Statement {}

  record Describe(Place place, String name) implements Statement {}

  enum ObjectKind {
    TABLE,
    VIEW,
    FUNCTION
  }

  record Name(Place place, String text) {}

  /** {@code columns} is empty unless the statement lists them. */
  record InsertClause(
      Place place, Name table, Map<String, String> options, List<Name> columns, SqlNode query) {}

  record WatermarkClause(Name column, SqlNode expression) {}

  /** {@code choices} says how each feature is taken over, such as EXCLUDING for OPTIONS. */
  record LikeClause(Name table, Map<String, String> choices) {
    public boolean includes(String feature) {
      return !choice(feature).equals("EXCLUDING");
    }

    public boolean overwrites(String feature) {
      return choice(feature).equals("OVERWRITING");
    }

    private String choice(String feature) {
      return choices.getOrDefault(
          feature,
          choices.getOrDefault("ALL", feature.equals("OPTIONS") ? "OVERWRITING" : "INCLUDING"));
    }
  }

  sealed interface ColumnClause {
    Name name();
  }

  /** A physical column, or with a {@code metadataKey} one that the connector fills. */
  record Stored(Name name, RelDataType type, @Nullable String metadataKey, boolean virtual)
      implements ColumnClause {}

  /** Validation changes an expression, so each use gets its own. */
  record Computed(Name name, Supplier<SqlNode> expression) implements ColumnClause {}
}
