package dev.reprise.sql.oracle;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.types.DataType;

/**
 * Runs queries on Flink, in this JVM and with one task, so that rows come in the order of their
 * files.
 */
final class FlinkRunner {
  private FlinkRunner() {}

  /** The columns of the query's result, as a CREATE TABLE lists them. */
  static String columns(Question question) {
    List<DataType> types =
        prepared(question, false)
            .sqlQuery(question.forFlink())
            .getResolvedSchema()
            .getColumnDataTypes();
    return IntStream.range(0, types.size())
        .mapToObj(i -> "c" + i + " " + types.get(i).getLogicalType().asSerializableString())
        .collect(joining(", "))
        .replace(" NOT NULL", "")
        // A sink that cut or rounded values would hide a difference.
        .replaceAll("(VAR)?CHAR\\(\\d+\\)", "STRING")
        .replaceAll("TIMESTAMP\\(\\d\\)", "TIMESTAMP(6)");
  }

  static FinalTable run(Question question, String columns, boolean batch, Path output)
      throws Exception {
    TableEnvironment tables = prepared(question, batch);
    tables.executeSql(Question.sink(columns, output));
    tables.executeSql("INSERT INTO answer " + question.forFlink()).await();
    return FinalTable.in(output);
  }

  static TableEnvironment prepared(Question question, boolean batch) {
    Configuration settings =
        Configuration.fromMap(
            Map.of(
                "execution.runtime-mode", batch ? "BATCH" : "STREAMING",
                "parallelism.default", "1",
                "table.exec.resource.default-parallelism", "1",
                "table.local-time-zone", "UTC",
                "restart-strategy.type", "none",
                "taskmanager.memory.network.min", "40m",
                "taskmanager.memory.network.max", "40m",
                "rest.bind-port", "0"));
    // The only watermark is then the last, so no result depends on how fast Flink runs.
    settings.setString("pipeline.auto-watermark-interval", "1 h");
    for (String host :
        List.of(
            "rest.address",
            "rest.bind-address",
            "jobmanager.bind-host",
            "taskmanager.bind-host",
            "taskmanager.host")) {
      settings.setString(host, "127.0.0.1");
    }
    TableEnvironment tables = TableEnvironment.create(settings);
    for (String statement : question.before()) {
      if (statement.startsWith("SET ")) { // Only Flink's client knows this statement.
        String[] parts = statement.split("'", -1);
        tables.getConfig().set(parts[1], parts[3]);
      } else {
        String own =
            statement.replace(CountChar.class.getName(), CountChar.ForFlink.class.getName());
        tables.executeSql(batch ? SampleTables.forBatch(own) : own);
      }
    }
    return tables;
  }
}
