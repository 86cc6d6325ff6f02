package dev.reprise.sql.plan.syntax;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Parses one CREATE TABLE, from after its name. */
final class TableParser {
  private final TokenCursor in;
  private final List<Statement.ColumnClause> columns = new ArrayList<>();
  private List<Statement.Name> primaryKey = List.of();
  private Statement.@Nullable WatermarkClause watermark;

  TableParser(TokenCursor in) {
    this.in = in;
  }

  Statement.CreateTable table(Place place, String name, boolean ifAbsent) {
    if (in.accept("(")) {
      do {
        element();
      } while (in.accept(","));
      in.expect(")");
    }
    ScriptParser.skipComment(in);
    if (in.sees("DISTRIBUTED")) {
      throw SqlRefused.unsupported(in.place(), "DISTRIBUTED BY");
    }
    List<Statement.Name> partitionedBy =
        in.accept("PARTITIONED", "BY") ? ScriptParser.names(in) : List.of();
    List<Statement.Setting> options =
        in.accept("WITH") && !in.accept("(", ")")
            ? in.list(() -> ScriptParser.setting(in))
            : List.of();
    Statement.LikeClause like = in.accept("LIKE") ? like() : null;
    SqlNode query = in.accept("AS") ? QueryParser.query(in.until()) : null;
    return new Statement.CreateTable(
        place, name, ifAbsent, columns, watermark, primaryKey, partitionedBy, options, like, query);
  }

  private void element() {
    Place place = in.place();
    if (in.accept("WATERMARK", "FOR")) {
      if (watermark != null) {
        throw new SqlRefused(place, "a table can have only one WATERMARK");
      }
      var column = new Statement.Name(in.place(), in.name());
      in.expect("AS");
      watermark = new Statement.WatermarkClause(column, QueryParser.expression(in.until(",", ")")));
    } else if (seesKey()) {
      key(() -> ScriptParser.names(in));
    } else {
      column(new Statement.Name(place, in.name()));
      ScriptParser.skipComment(in);
    }
  }

  private void column(Statement.Name name) {
    if (in.accept("AS")) {
      TokenCursor expression = in.until(",", ")", "COMMENT");
      columns.add(
          new Statement.Computed(name, () -> QueryParser.expression(expression.fromStart())));
      return;
    }
    RelDataType type = new TypeParser(in).type();
    String metadataKey =
        !in.accept("METADATA") ? null : in.accept("FROM") ? in.string() : name.text();
    columns.add(
        new Statement.Stored(name, type, metadataKey, metadataKey != null && in.accept("VIRTUAL")));
    if (seesKey()) {
      key(() -> List.of(name));
    }
  }

  private Statement.LikeClause like() {
    Statement.Name table = ScriptParser.objectName(in);
    Map<String, String> choices = new HashMap<>();
    if (in.accept("(")) {
      while (!in.accept(")")) {
        String choice = oneOf("INCLUDING", "EXCLUDING", "OVERWRITING");
        choices.put(
            oneOf(
                "ALL",
                "CONSTRAINTS",
                "GENERATED",
                "METADATA",
                "OPTIONS",
                "PARTITIONS",
                "WATERMARKS"),
            choice);
      }
    }
    return new Statement.LikeClause(table, choices);
  }

  private String oneOf(String... words) {
    return Stream.of(words)
        .filter(in::accept)
        .findFirst()
        .orElseThrow(() -> in.expected(String.join(" or ", words)));
  }

  private boolean seesKey() {
    return in.sees("CONSTRAINT") || in.sees("PRIMARY", "KEY");
  }

  private void key(Supplier<List<Statement.Name>> names) {
    if (!primaryKey.isEmpty()) {
      throw new SqlRefused(in.place(), "a table can have only one PRIMARY KEY");
    }
    if (in.accept("CONSTRAINT")) {
      in.name();
    }
    in.expect("PRIMARY", "KEY");
    primaryKey = names.get();
    in.expect("NOT", "ENFORCED");
  }
}
