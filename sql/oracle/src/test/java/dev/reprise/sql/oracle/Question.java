package dev.reprise.sql.oracle;

import dev.reprise.api.internal.PlanRule;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/**
 * One query for both engines.
 *
 * @param before the statements that come before it, such as those that create its tables
 * @param forFlink the query that Flink is asked, which differs only where Flink can't run ours
 * @param planVersion the first, if only that does as Flink does in this query
 */
record Question(String name, List<String> before, String query, String forFlink, int planVersion) {
  /** Leaves out the tables that nothing mentions, since Flink is slow to create each. */
  Question {
    String all = String.join(" ", before) + " " + query + " " + forFlink;
    before =
        before.stream()
            .filter(it ->
                !it.startsWith("CREATE TABLE ")
                    || Pattern.compile("(FROM|JOIN|TABLE|LIKE|,)\\s+" + it.split(" ", 4)[2] + "\\b")
                        .matcher(all.replace(it, ""))
                        .find())
            .toList();
  }

  Question(String name, List<String> before, String query, String forFlink) {
    this(name, before, query, forFlink, PlanRule.CURRENT);
  }

  Question(String name, List<String> before, String query) {
    this(name, before, query, query);
  }

  /** A table that takes any changes, and writes them to a folder. */
  static String sink(String columns, Path folder) {
    return "CREATE TABLE answer (%s) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'debezium-json')"
        .formatted(columns, folder);
  }
}
