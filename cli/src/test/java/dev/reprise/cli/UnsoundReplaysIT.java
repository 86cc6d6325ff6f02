package dev.reprise.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An edited script is not judged on state that it would misread, or on another input's rows. */
class UnsoundReplaysIT {
  private static final int CANNOT_VERIFY = 3;

  @TempDir Path dir;
  private Shell shell;

  @BeforeEach
  void up() throws Exception {
    shell = new Shell(dir);
    Files.writeString(Files.createDirectory(dir.resolve("t")).resolve("a"), "z,z,10\n");
    Files.writeString(Files.createDirectory(dir.resolve("u")).resolve("a"), "b,a,100\n");
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
  }

  @AfterEach
  void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void aSumOfAnotherExpressionDoesNotGoOnFromProductionsTotal() throws Exception {
    String sum = "SELECT k, SUM(v * %d) FROM t GROUP BY k";
    String id = runWithALaterRow(sum.formatted(2), "z,z,1", "after.x=22");
    script("fix.sql", "t", sum.formatted(3));

    shell.ok("fetch", "p", "--chain", id, "--epochs", 0, "-o", "p.bundle");
    assertRefused("would misread the state", "--epochs");
    shell.ok("fetch", "p", "--output", id, "-o", "p.bundle");
    assertRefused("would misread the state", "--chain");
    shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");
    assertThat(approved()).contains("\"x\":33");
  }

  @Test
  void aJoinOnAnotherColumnDoesNotLookForRowsUnderTheirOldKeys() throws Exception {
    String join =
        "SELECT t.k || COALESCE(u.k || u.k2, ''), COALESCE(u.v, %d) FROM t LEFT JOIN u ON t.k ="
            + " u.%s";
    String id = runWithALaterRow(join.formatted(-1, "k"), "a,a,1", "after.k=a");
    script("fix.sql", "t", join.formatted(0, "k2"));

    shell.ok("fetch", "p", "--chain", id, "--epochs", 0, "-o", "p.bundle");
    assertRefused("would misread the state", "--epochs");
  }

  @Test
  void anotherTableOrFolderIsNotTheOneThatWasRecorded() throws Exception {
    String sum = "SELECT k, SUM(v)%s FROM %s GROUP BY k";
    String id = runWithALaterRow(sum.formatted("", "t"), "z,z,1", "after.x=11");
    shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");

    script("fix.sql", "t", sum.formatted(" + 1", "u"));
    assertRefused("reads u in place of t");
    script("fix.sql", "u", sum.formatted(" + 1", "t"));
    assertRefused("production read t from");
    script("fix.sql", "t", sum.formatted(" + 1", "t"));
    assertThat(approved()).contains("\"x\":12");
  }

  @Test
  void aFolderIsNotAnotherWhosePathEndsAlike() throws Exception {
    String sum = "SELECT k, SUM(v)%s FROM t GROUP BY k";
    Files.writeString(Files.createDirectories(dir.resolve("old/t")).resolve("a"), "z,z,7\n");
    Path script = script("p.sql", "old/t", sum.formatted(""));
    shell.ok("submit", script, "--name=p", "--parallelism=1", "--epoch=300ms");
    Outputs.await(dir.resolve("out"), 1);
    shell.ok("stop", "p");
    String id = shell.ok("find", "p", "--match=z", "--json").json().getFirst().get("id").asText();
    shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");

    Files.move(dir.resolve("old"), dir.resolve("gone"));

    script("fix.sql", "t", sum.formatted(" + 1"));
    assertRefused("production read t from");
    Path elsewhere = Files.createDirectory(dir.resolve("laptop"));
    Path fix = script("fix.sql", "./old/t", sum.formatted(" + 1"));
    new Shell(elsewhere).run("replay", dir.resolve("p.bundle"), "--code=" + fix).exitedWith(1);
  }

  private void assertRefused(String... words) throws Exception {
    assertThat(shell.run("replay", "p.bundle", "--code=fix.sql").exitedWith(CANNOT_VERIFY).out())
        .contains(words);
    assertThat(
            shell
                .run("keep", "p.bundle", "--code=fix.sql", "--project=.")
                .exitedWith(CANNOT_VERIFY)
                .err())
        .contains(words);
  }

  private String approved() throws Exception {
    assertThat(shell.ok("keep", "p.bundle", "--code=fix.sql", "--project=.", "--name=it").out())
        .contains("as if deployed at epoch 1,");
    return Files.readString(dir.resolve("src/test/resources/incidents/it.approved.jsonl"));
  }

  /** Returns the id of the line that has a field's value, which the later row must give. */
  private String runWithALaterRow(String query, String row, String field) throws Exception {
    shell.ok("submit", script("p.sql", "t", query), "--name=p", "--parallelism=1", "--epoch=300ms");
    Outputs.await(dir.resolve("out"), 1);
    if (query.contains("JOIN")) {
      Outputs.eventually(
          "u is read", () -> shell.run("find", "p", "--inputs", "--match=b,a").code() == 0);
    }
    Files.writeString(dir.resolve("t/a"), row + "\n", APPEND);
    Outputs.eventually(
        field, () -> shell.run("find", "p", "--field", field, "--json").out().contains("listed"));
    shell.ok("stop", "p");
    return shell.ok("find", "p", "--field", field, "--json").json().getFirst().get("id").asText();
  }

  private Path script(String name, String folderOfT, String query) throws Exception {
    String table =
        "CREATE TABLE %s (k STRING, k2 STRING, v BIGINT) WITH ('connector' = 'filesystem', 'path' ="
            + " '%s', 'format' = 'csv', 'source.monitor-interval' = '1 s');\n";
    return Files.writeString(
        dir.resolve(name),
        table.formatted("t", folderOfT)
            + table.formatted("u", "u")
            + "CREATE TABLE o (k STRING, x BIGINT) WITH ('connector' = 'filesystem', 'path' ="
            + " 'out', 'format' = 'debezium-json');\n"
            + "INSERT INTO o %s;".formatted(query));
  }
}
