package dev.reprise.sql.plan.catalog;

import dev.reprise.sql.plan.syntax.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes out what a CREATE TABLE takes over from another with LIKE. */
public final class LikeMerger {
  private LikeMerger() {}

  public static Statement.CreateTable merge(
      Statement.CreateTable own, Statement.LikeClause like, Statement.CreateTable base) {
    Map<String, Statement.ColumnClause> inherited = new LinkedHashMap<>();
    for (Statement.ColumnClause column : base.columns()) {
      String feature = feature(column);
      if (feature == null || like.includes(feature)) {
        inherited.put(column.name().text(), column);
      }
    }
    List<Statement.ColumnClause> added = new ArrayList<>();
    for (Statement.ColumnClause column : own.columns()) {
      Statement.ColumnClause old = inherited.get(column.name().text());
      String feature = feature(column);
      if (old != null
          && feature != null
          && feature.equals(feature(old))
          && like.overwrites(feature)) {
        inherited.put(column.name().text(), column);
      } else {
        added.add(column);
      }
    }
    List<Statement.Setting> options =
        new ArrayList<>(like.includes("OPTIONS") ? base.options() : List.of());
    options.addAll(own.options());
    return new Statement.CreateTable(
        own.place(),
        own.name(),
        own.ifAbsent(),
        Stream.concat(inherited.values().stream(), added.stream()).toList(),
        own.watermark() == null && like.includes("WATERMARKS") ? base.watermark() : own.watermark(),
        own.primaryKey().isEmpty() && like.includes("CONSTRAINTS")
            ? base.primaryKey()
            : own.primaryKey(),
        own.partitionedBy().isEmpty() && like.includes("PARTITIONS")
            ? base.partitionedBy()
            : own.partitionedBy(),
        options,
        null,
        own.query());
  }

  /** Null for a physical column, which is always taken over. */
  private static @Nullable String feature(Statement.ColumnClause column) {
    return column instanceof Statement.Stored stored
        ? (stored.metadataKey() == null ? null : "METADATA")
        : "GENERATED";
  }
}
