package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An upgrade notices other code in the functions that a script's state depends on, and in no
 * others.
 */
@Tag("slow")
class FunctionUpgradeTest {
  private static final String FUNCTIONS =
      """
      package shop;
      public class All {
        public static class Key { public String eval(String s) { return Tidy.of(s); } }
        static class Tidy { static String of(String text) { return text.trim(); } }
        public static class Wanted { public boolean eval(long n) { return n > 0; } }
        public static class Total { public long sum; }
        public static class Spent {
          public Total createAccumulator() { return new Total(); }
          public void accumulate(Total total, long n) { total.sum += n; }
          public long getValue(Total total) { return total.sum; }
        }
      }
      """;
  private static final String SALE = "{\"shop\":\"york\",\"n\":7}";

  @TempDir Path dir;

  @ParameterizedTest
  @CsvSource({"trim, toUpperCase, shop.All$Key", "sum, cents, shop.All$Spent"})
  void otherCodeBehindTheStateIsRefused(String old, String edited, String named)
      throws IOException {
    try (var test = TestPipeline.of(script(FUNCTIONS)).sendLines("sales", SALE).run()) {
      SqlScript next = script(FUNCTIONS.replace(old, edited));
      assertThatThrownBy(() -> test.upgrade(next))
          .hasMessageContaining("the code of " + named + " has changed");
    }
  }

  @ParameterizedTest
  @CsvSource({"n > 0, n > 1", "text, name", "class All {, 'class All {\n static class Added {}'"})
  void anyOtherEditKeepsTheState(String old, String edited) throws IOException {
    try (var test = TestPipeline.of(script(FUNCTIONS)).sendLines("sales", SALE).run()) {
      test.upgrade(script(FUNCTIONS.replace(old, edited)));
      assertThat(test.sendLines("sales", SALE).lines("result")).last().isEqualTo("+I[york, 14]");
    }
  }

  private SqlScript script(String functions) throws IOException {
    Path classes = Files.createTempDirectory(dir, "classes");
    Path source = Files.writeString(classes.resolve("All.java"), functions);
    run("javac", "-g", "-proc:none", "-d", classes.toString(), source.toString());
    run("jar", "cf", classes + ".jar", "-C", classes.toString(), "shop");
    return SqlScript.of(
        """
        ADD JAR '%s.jar';
        CREATE FUNCTION key_of AS 'shop.All$Key';
        CREATE FUNCTION wanted AS 'shop.All$Wanted';
        CREATE FUNCTION spent AS 'shop.All$Spent';
        CREATE TABLE sales (shop STRING, n BIGINT) WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
        SELECT key_of(shop), spent(n) FROM sales WHERE wanted(n) GROUP BY key_of(shop)
        """
            .formatted(classes));
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
