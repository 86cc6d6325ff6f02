package dev.reprise.sql.plan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.StepText;
import dev.reprise.sql.plan.syntax.ScriptParser;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.StringJoiner;
import org.junit.jupiter.api.Test;

/**
 * Plans the queries in plans.sql. Each is followed by its steps, on lines that start with "--> ".
 * -Dreprise.approve=true rewrites those.
 */
class PlansTest {
  private static final String TABLES =
      """
      CREATE TABLE bid (auction BIGINT, bidder BIGINT, price INT, url STRING, ts TIMESTAMP(3), pt AS PROCTIME(), WATERMARK FOR ts AS ts);
      CREATE TABLE auction (id INT PRIMARY KEY NOT ENFORCED, seller BIGINT, name STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts);
      """;

  @Test
  void eachQueryHasItsPlan() throws IOException {
    Path file = Path.of("src/test/resources/plans.sql");
    var planned = new StringJoiner("\n");
    for (String block : Files.readString(file).split("\n\n", -1)) {
      String query = block.lines().filter(it -> !it.startsWith("--> ")).collect(joining("\n"));
      planned.add(query + "\n" + plan(query));
    }
    if (Boolean.getBoolean("reprise.approve")) {
      Files.writeString(file, planned.toString());
    }
    assertThat(file).hasContent(planned.toString());
  }

  private static String plan(String query) throws IOException {
    try (var functions = new FunctionCatalog()) {
      var session = new SqlSession(functions);
      return ScriptParser.parse(TABLES + query).stream()
          .flatMap(it -> session.take(it).stream())
          .map(it -> tree(it.query(), "--> "))
          .collect(joining());
    } catch (SqlRefused e) {
      return "--> " + e.reason() + "\n";
    }
  }

  private static String tree(PlanStep step, String indent) {
    return indent
        + StepText.named(step)
        + "\n"
        + step.inputs().stream().map(it -> tree(it, indent + "  ")).collect(joining());
  }
}
