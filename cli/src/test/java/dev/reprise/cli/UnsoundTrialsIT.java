package dev.reprise.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.tolls.Tolls;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Other code is not judged on state that it would misread, or on records that it would not get. */
class UnsoundTrialsIT {
  private static final int CANNOT_VERIFY = 3;
  private static final String SUMS = "SUM(net) AS net, SUM(tax) AS tax";

  @TempDir Path dir;
  private Shell shell;
  private long withState;

  @BeforeEach
  void up() throws Exception {
    shell = new Shell(dir);
    Files.createDirectory(dir.resolve("in"));
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
  }

  @AfterEach
  void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void aRenamedOperatorStartsEmptyOnlyOnRequest() throws Exception {
    runTotals();
    String renamed = "--code=" + totals("other", SUMS, 2);
    assertThat(correct(renamed).exitedWith(CANNOT_VERIFY).err())
        .contains("lacks hours-window", "--keep-state other-window");
    correct(renamed, "--keep-state=other-window").exitedWith(1);
  }

  @Test
  void aChangeToAnEmptyWindowHidesNoOther() throws Exception {
    runTotals();
    String swapped = "--code=" + totals("hours", "SUM(tax) AS tax, SUM(net) AS net", 3);
    assertThat(correct(swapped).exitedWith(CANNOT_VERIFY).err()).contains("another meaning");
    assertThat(correct("--code=" + totals("hours", SUMS, 3)).out()).contains("no published line");
  }

  @Test
  void keysBehindANewStepNeedTheirUsersWord() throws Exception {
    String crossing = "{\"id\":1,\"plate\":\"p\",\"lorry\":false}\n";
    runInTwoParts(
        crossing,
        crossing,
        PipelineJar.of(dir, Tolls.class),
        "--set=lorry=5",
        "--in=crossings=in?follow=true",
        "--out=bills=out");
    assertThat(
            shell
                .run("try", "p", "--from-epoch=" + withState, "--set=region=n")
                .exitedWith(CANNOT_VERIFY)
                .out())
        .contains("would not find its state");
    assertThat(correct("--set=step=clean", "--set=region=n").exitedWith(CANNOT_VERIFY).err())
        .contains("--keep-state bill");
    assertThat(correct("--set=step=clean", "--keep-state=bill").out()).contains("clean is new");
  }

  /**
   * Time may run out before all captures are compared, and later ones have no part in the trial.
   */
  @Test
  void keysAreComparedInTheTriedEpochsFirst() throws Exception {
    Path in = Files.writeString(dir.resolve("in/a.jsonl"), "");
    shell.ok(
        "submit",
        PipelineJar.of(dir, Tolls.class),
        "--name=p",
        "--parallelism=1",
        "--epoch=300ms",
        "--set=lorry=5",
        "--in=crossings=in?follow=true",
        "--out=bills=out");
    int lines = 0;
    for (String plate : new String[] {"tried", "tried", "later"}) {
      Files.writeString(
          in, "{\"id\":1,\"plate\":\"%s\",\"lorry\":false}\n".formatted(plate), APPEND);
      Outputs.await(dir.resolve("out"), ++lines);
    }
    shell.ok("stop", "p");
    String id =
        shell.ok("find", "p", "--field=total=2", "--json").json().getFirst().get("id").asText();
    String epoch = id.split("\\.", -1)[3].substring(1);
    assertThat(
            shell
                .run("try", "p", "--from-epoch=" + epoch, "--to-epoch=" + epoch, "--set=region=n")
                .exitedWith(CANNOT_VERIFY)
                .out())
        .contains("had the key \"tried\"");
  }

  @Test
  void aPartitionThatWasNotRecordedIsNotNull() throws Exception {
    Files.writeString(
        Files.createDirectory(dir.resolve("in/depot=LDS")).resolve("a.json"), "{\"id\":1}\n");
    String table = folder("in", "json");
    fetch(copy("(id INT)" + table, "'none'"));
    assertThat(
            replay(
                copy("(id INT, depot STRING) PARTITIONED BY (depot)" + table, "depot"),
                CANNOT_VERIFY))
        .contains("partitions of t");
  }

  @Test
  void bytesThatWereRecordedAsBase64AreNotText() throws Exception {
    String table = folder("in", "parquet");
    String write =
        "CREATE TABLE t (id INT, depot BYTES, town STRING)"
            + table
            + "INSERT INTO t VALUES (1, X'4C4453', 'York');";
    shell.ok("submit", script(write), "--name=w", "--parallelism=1", "--wait");
    fetch(copy("(id INT)" + table, "'none'"));
    assertThat(replay(copy("(id INT, depot STRING)" + table, "depot"), CANNOT_VERIFY))
        .contains("column depot of t");
    assertThat(replay(copy("(id INT, town STRING)" + table, "town"), 1)).contains("York");
  }

  private Path copy(String table, String value) throws IOException {
    return script(
        "CREATE TABLE t %s CREATE TABLE o (id INT, s STRING)%s INSERT INTO o SELECT id, %s FROM t;"
            .formatted(table, folder("out", "json"), value));
  }

  private void fetch(Path script) throws Exception {
    shell.ok("submit", script, "--name=p", "--parallelism=1", "--wait");
    String id =
        shell.ok("find", "p", "--match=none", "--json").json().getFirst().get("id").asText();
    shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");
  }

  private String replay(Path script, int code) throws Exception {
    Shell.Result result = shell.run("replay", "p.bundle", "--code", script).exitedWith(code);
    return result.out() + result.err();
  }

  /** Its second window never gets a row. */
  private Path totals(String name, String sums, int hours) throws IOException {
    return script(
        """
        CREATE TABLE orders (net INT, tax INT, ts TIMESTAMP(3), WATERMARK FOR ts AS ts) WITH (
          'connector' = 'filesystem', 'path' = 'in', 'format' = 'json', 'source.monitor-interval' = '1 s');
        CREATE TABLE totals (net INT, tax INT)%s
        CREATE TABLE refunds (n BIGINT)%s
        INSERT INTO totals SELECT net, tax FROM (SELECT /*+ NAME('%s') */ %s
          FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' HOUR)) GROUP BY window_start, window_end);
        INSERT INTO refunds SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '%d' HOUR))
          WHERE net < 0 GROUP BY window_start, window_end;
        """
            .formatted(folder("out", "json"), folder("refunds", "json"), name, sums, hours));
  }

  private void runTotals() throws Exception {
    runInTwoParts(order(10) + order(11), order(11) + order(12), totals("hours", SUMS, 2));
  }

  private static String order(int hour) {
    return "{\"net\":100,\"tax\":20,\"ts\":\"2027-01-04 %d:30:00\"}\n".formatted(hour);
  }

  /** Each part of the input gives one line. */
  private void runInTwoParts(String first, String second, Object... code) throws Exception {
    Path in = Files.writeString(dir.resolve("in/a.jsonl"), first);
    run(Stream.of("submit", "--name=p", "--parallelism=1", "--epoch=300ms"), code).exitedWith(0);
    Outputs.await(dir.resolve("out"), 1);
    withState =
        new Manifest(new DirectoryStore(dir.resolve("cluster/store")), "p").read().lastEpoch() + 1;
    Files.writeString(in, second, APPEND);
    Outputs.await(dir.resolve("out"), 2);
    shell.ok("stop", "p");
  }

  private Shell.Result correct(Object... options) throws Exception {
    return run(
        Stream.of("try", "p", "--from-epoch=" + withState, "--corrections=corrections"), options);
  }

  private Shell.Result run(Stream<String> command, Object... more) throws Exception {
    return shell.run(Stream.concat(command, Stream.of(more)).toArray());
  }

  private Path script(String text) throws IOException {
    return Files.writeString(Files.createTempFile(dir, "script", ".sql"), text);
  }

  private static String folder(String path, String format) {
    return " WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = '%s');"
        .formatted(path, format);
  }
}
