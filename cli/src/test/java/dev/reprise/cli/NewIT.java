package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.terminal.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewIT {
  @TempDir Path dir;

  @Test
  void theStarterCompilesAndRunsOnItsSample() throws Exception {
    var shell = new Shell(dir);
    shell.ok("new", "spend", "--package", "a.b", "--no-install");
    Path source = dir.resolve("spend/src");
    String classes = dir.resolve("classes").toString();
    run(
        "javac",
        "-cp",
        System.getProperty("java.class.path"),
        "-d",
        classes,
        source.resolve("main/java/a/b/Spend.java").toString(),
        source.resolve("test/java/a/b/SpendTest.java").toString());
    run(
        "jar",
        "cf",
        dir.resolve("spend.jar").toString(),
        "-C",
        classes,
        ".",
        "-C",
        source.resolve("main/resources").toString(),
        ".");
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
      shell.ok(
          "submit",
          "spend.jar",
          "--name",
          "spend",
          "--in",
          "payments=spend/sample",
          "--out",
          "totals=out",
          "--wait");
    } finally {
      shell.run("cluster", "down", "--dir", "cluster");
    }
    assertThat(shell.ok("find", "spend", "--match", "\"total_cents\":-").out()).contains("-3800");
  }

  @Test
  void itReplacesNothingAndTakesNoNameThatWouldBeCode() throws Exception {
    var shell = new Shell(dir);
    Files.writeString(Files.createDirectory(dir.resolve("used")).resolve("pom.xml"), "mine");
    shell.run("new", "used", "--no-install").exitedWith(Exit.USAGE);
    assertThat(dir.resolve("used/pom.xml")).hasContent("mine");
    shell.run("new", "a<b", "--no-install").exitedWith(Exit.USAGE);
    shell.run("new", "fine", "--package", "a.class", "--no-install").exitedWith(Exit.USAGE);
    assertThat(dir.resolve("fine")).doesNotExist();
  }

  private static void run(String tool, String... arguments) {
    assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
