package dev.reprise.sql.compile.tables;

import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.calcite.sql.type.SqlTypeUtil;

/** Finds a connector by its name. */
final class TableConnectors {
  private static final Map<String, TableConnector> ALL = new LinkedHashMap<>();

  static {
    ALL.put("filesystem", new FolderTables());
    ALL.put("kafka", new KafkaTables());
    ALL.put("upsert-kafka", new KafkaTables());
    ALL.put("jdbc", new JdbcTables());
    ALL.put("postgres-cdc", new PostgresCdcTables());
    ALL.put("iceberg", new IcebergTables());
    ALL.put("url", new UrlTables());
    // These three are generated code, and need no URL.
    for (String name : List.of("datagen", "print", "blackhole")) {
      ALL.put(name, _ -> TableConnector.Carries.VALUES);
    }
  }

  private TableConnectors() {}

  static String nameOf(TableOptions options) {
    options.required("connector");
    return options.oneOf("connector", ALL.keySet().toArray(String[]::new));
  }

  static TableConnector of(Table table, TableOptions options) {
    TuningOptions.of(nameOf(options)).forEach(options::ignore);
    var _ = options.flag(WrittenTables.SHARED);
    TableConnector connector = Objects.requireNonNull(ALL.get(nameOf(options)));
    if (!table.definition().partitionedBy().isEmpty() && !connector.takesPartitions()) {
      throw SqlRefused.unsupported(
          table.definition().partitionedBy().getFirst().place(), "PARTITIONED BY");
    }
    for (Statement.Name column : table.definition().partitionedBy()) {
      if (column.text().contains(",")
          || table.stored().stream()
              .noneMatch(it ->
                  it.name().text().equals(column.text())
                      && it.metadataKey() == null
                      && SqlTypes.parts(it.type()).isEmpty()
                      && !SqlTypeUtil.isBinary(it.type()))) {
        throw new SqlRefused(
            column.place(),
            "PARTITIONED BY takes physical columns of text, numbers or times that have no comma in"
                + " their names, and "
                + column.text()
                + " is none");
      }
    }
    return connector;
  }
}
