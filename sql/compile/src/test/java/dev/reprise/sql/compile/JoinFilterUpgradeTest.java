package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.junit.TestPipeline;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A join's stored rows passed the filter that was there when they came. */
class JoinFilterUpgradeTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "FOR SYSTEM_TIME AS OF t.ts"})
  void spacesAfterALineEndInALiteralAreAChange(String version) {
    String text =
        """
        CREATE TABLE t (k STRING, ts TIMESTAMP(3), WATERMARK FOR ts AS ts)
          WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
        CREATE TABLE u (PRIMARY KEY (k) NOT ENFORCED) WITH ('path' = 'u') LIKE t;
        CREATE VIEW v AS SELECT * FROM u WHERE k <> 'a\n%2$sb';
        SELECT t.k FROM t JOIN v %1$s ON t.k = v.k
        """;
    try (var test = TestPipeline.of(SqlScript.of(text.formatted(version, " ")))) {
      test.sendLines("u", "{\"k\":\"c\",\"ts\":\"2020-01-01 00:00:00\"}").run();
      test.upgrade(SqlScript.of(text.formatted(version, " ")));
      assertThatThrownBy(() -> test.upgrade(SqlScript.of(text.formatted(version, "  "))))
          .hasMessageContaining("the rows that it keeps");
    }
  }
}
