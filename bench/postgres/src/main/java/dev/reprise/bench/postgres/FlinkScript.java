package dev.reprise.bench.postgres;

import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;

/** Runs each script that is named on standard input, and answers with a line when it has ended. */
public final class FlinkScript {
  private FlinkScript() {}

  public static void main(String[] arguments) throws Exception {
    for (String script; (script = IO.readln()) != null; ) {
      var flink = TableEnvironment.create(EnvironmentSettings.inStreamingMode());
      flink
          .getConfig()
          .set("parallelism.default", "2")
          .set("pipeline.object-reuse", "true")
          .set("restart-strategy.type", "none")
          .set("table.exec.sink.require-on-conflict", "false")
          .set("table.exec.sink.upsert-materialize", "NONE")
          .set("execution.checkpointing.interval", "10 s");
      for (String statement : Files.readString(Path.of(script)).split(";\n", 0)) {
        flink.executeSql(statement).await();
      }
      IO.println("done");
    }
  }
}
