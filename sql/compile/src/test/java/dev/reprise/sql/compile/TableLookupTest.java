package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TableLookupTest {
  record User(String name) {}

  record Numbered(int id) {}

  @ParameterizedTest
  @CsvSource({
    "CAST(u.id AS STRING), 1, 1",
    "CAST(u.id AS STRING), guest, null",
    "CAST(u.id AS STRING), 01, null",
    "u.id, 1.0, 1",
    "u.id, 1.5, null"
  })
  void textFindsOnlyTheNumberThatItEquals(String key, String asked, String found) {
    SqlScript script =
        SqlScript.of(
            """
            CREATE TABLE t (who STRING, seen AS PROCTIME())
              WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
            CREATE TABLE users (id INT)
              WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://h/db', 'table-name' = 'users');
            SELECT u.id FROM t LEFT JOIN users FOR SYSTEM_TIME AS OF t.seen AS u ON %s = t.who
            """
                .formatted(key));
    try (var test = TestPipeline.of(script)) {
      test.answering("users", new Numbered(1), new Numbered[] {new Numbered(1)});
      assertThat(test.sendLines("t", asked).lines("result")).containsExactly("+I[" + found + "]");
    }
  }

  @ParameterizedTest
  @CsvSource({"STRING, ann, Ann", "VARCHAR(3), ann, Ann", "VARCHAR(3), annette, null"})
  void theTableSaysWhichTextsAreEqual(String type, String asked, String found) {
    SqlScript script =
        SqlScript.of(
            """
            CREATE TABLE t (who STRING, seen AS PROCTIME())
              WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
            CREATE TABLE users (name %s)
              WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://h/db', 'table-name' = 'users');
            SELECT u.name FROM t LEFT JOIN users FOR SYSTEM_TIME AS OF t.seen AS u ON u.name = t.who
            """
                .formatted(type));
    try (var test = TestPipeline.of(script)) {
      test.answering("users", new User("ann"), new User[] {new User("Ann")});
      assertThat(test.sendLines("t", asked).lines("result")).containsExactly("+I[" + found + "]");
    }
  }
}
