package dev.reprise.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.fixtures.RedisServer;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The recipes of {@code sendTo}, on real nodes, with an HTTP service and a real Redis. */
@EnabledIf(RedisServer.INSTALLED)
class SendingIT {
  private static final Path JAR =
      Shell.REPOSITORY.resolve("examples/balances/target/shaded/balances.jar");
  private static final int ACCOUNTS = 20;

  @TempDir Path dir;
  private int rounds;

  @Test
  void servicesGetJustWhatCommittedThroughKillsAndOutagesAndNoCallFromAReplay() throws Exception {
    Files.createDirectory(dir.resolve("in"));
    try (var service = new StatementService();
        var redis = new RedisServer(dir.resolve("redis"))) {
      ok("cluster up --dir cluster --nodes 2");
      assertThat(ok("check " + JAR)).doesNotContain("Sender");
      ok(
          "submit %s --name b --parallelism 4 --epoch 500ms --in payments=in?follow=true&rate=200 --out statements=%s&batch=7 --out cache=send://127.0.0.1:%d/b"
              .formatted(JAR, service.url(), redis.port()));
      for (int node = 0; node < 2; node++) {
        killWhileSending(service, node);
      }
      awaitAll(service);
      takeBothAway(service, redis);
      awaitAll(service);
      String refused = overdraw(service);
      ok("stop b");

      assertJustWhatCommitted(service, redis, refused);
      redis.ask("CONFIG", "RESETSTAT");
      int calls = service.calls.get();
      replayInEveryWay(refused);
      assertThat(service.calls).hasValue(calls);
      assertThat(redis.ask("INFO", "stats")).contains("total_connections_received:1");
      assertThat(redis.ask("INFO", "commandstats")).noneMatch(it -> it.contains("eval"));
      goBack(service);
    } finally {
      run("cluster down --dir cluster");
    }
  }

  @Test
  void twoPipelinesNeverGiveOneId() throws Exception {
    Files.createDirectory(dir.resolve("in"));
    pay(1);
    try (var service = new StatementService()) {
      ok("cluster up --dir cluster --nodes 1");
      for (String name : List.of("first", "second")) {
        ok(
            "submit %s --name %s --parallelism 1 --in payments=in --out statements=%s --out cache=%2$s-cache --wait"
                .formatted(JAR, name, service.url()));
      }

      assertThat(service.records()).hasSize(2 * ACCOUNTS);
      String id = service.records().keySet().iterator().next();
      assertThat(run("trace second " + id).exitedWith(Exit.USAGE).err())
          .contains("another pipeline sent it");
    } finally {
      run("cluster down --dir cluster");
    }
  }

  /** The service has applied a batch that no node has heard of, and more records are being made. */
  private void killWhileSending(StatementService service, int node) throws Exception {
    var gate = new CompletableFuture<Boolean>();
    service.answering = gate;
    int calls = service.calls.get();
    pay(20);
    Outputs.eventually("a call", () -> service.calls.get() > calls);
    var local = new LocalNode(dir.toRealPath().resolve("cluster/node-" + node));
    local.process().orElseThrow().destroyForcibly();
    Outputs.eventually("the node's end", () -> local.process().isEmpty());
    gate.complete(true);
    ok("cluster up --dir cluster");
  }

  private void takeBothAway(StatementService service, RedisServer redis) throws Exception {
    service.down = true;
    redis.kill();
    pay(2);
    awaitStatus("'statements' did not take", "HTTP 503", "'cache' did not take");
    service.down = false;
    redis.restart();
  }

  /** Returns the id of a record that the service refuses, and that is then set aside. */
  private String overdraw(StatementService service) throws Exception {
    append("{\"account\":\"debtor\",\"cents\":-1}\n");
    pay(1);
    awaitStatus("'statements' refused the record", "HTTP 422", "refused-to=FOLDER");
    Path aside = dir.resolve("aside");
    ok(
        "upgrade b --out statements=%s&refused-to=%s --redirect statements"
            .formatted(service.url(), aside));
    awaitAll(service);
    JsonNode record = Json.MAPPER.readTree(Outputs.await(aside, 1).getFirst());
    assertThat(record.get("record").get("account").asText()).isEqualTo("debtor");
    awaitStatus("\"setAside\":1,");
    return record.get("id").asText();
  }

  private void assertJustWhatCommitted(StatementService service, RedisServer redis, String refused)
      throws Exception {
    Map<String, Long> payments = new HashMap<>();
    for (JsonNode balance : service.records().values()) {
      long nth = payments.merge(balance.get("account").asText(), 1L, Long::sum);
      assertThat(balance.get("payments").asLong()).as("%s comes in order", balance).isEqualTo(nth);
    }
    for (int account = 0; account < ACCOUNTS; account++) {
      assertThat(payments).containsEntry("a" + account, (long) rounds);
      assertThat(redis.ask("GET", "b:a" + account))
          .containsExactly(
              "{\"account\":\"a%d\",\"payments\":%d,\"cents\":%d}"
                  .formatted(account, rounds, 5 * rounds));
    }
    // A killed node may take logs with it, but never the record of which attempt ran an epoch.
    List<String> committed;
    try (Store store = Stores.open(dir.resolve("cluster/store").toString())) {
      committed =
          new Manifest(store, "b")
              .read().epochs().stream().map(it -> "a" + it.attempt() + ".e" + it.number()).toList();
    }
    List<String> inRedis = redis.ask("KEYS", "b-seen:*");
    assertThat(inRedis)
        .hasSize(rounds * ACCOUNTS + 1)
        .map(SendingIT::epochIn)
        .isSubsetOf(committed);
    assertThat(service.records().keySet())
        .doesNotContain(refused)
        .map(SendingIT::epochIn)
        .isSubsetOf(committed)
        .as("records of several attempts")
        .anyMatch(it -> !it.startsWith("a1."));
  }

  private static String epochIn(String id) {
    return id.replaceFirst(".*\\.(a\\d+\\.e\\d+)\\..*", "$1");
  }

  private void replayInEveryWay(String id) throws Exception {
    String epoch = epochIn(id).replaceFirst(".*e", "");
    Files.writeString(dir.resolve("pom.xml"), "<project/>");
    assertThat(ok("find b --field account=debtor"))
        .contains(id.substring(0, id.lastIndexOf('-')) + " ");
    assertThat(ok("trace b " + id)).contains("debtor");
    ok("fetch b --chain %s -o line.bundle".formatted(id));
    assertThat(ok("replay line.bundle --allow-io")).startsWith("identical");
    ok("keep line.bundle --set fee=1 --allow-io --project .");
    ok("audit b --allow-io --epochs 3");
    ok("try b --allow-io --on-node --from-epoch " + epoch);
    ok("repair b -o mended --from-epoch " + epoch);
  }

  /** What would be sent a second time, under new ids, must be asked for or sent elsewhere. */
  private void goBack(StatementService service) throws Exception {
    String epoch =
        epochIn(List.copyOf(service.records().keySet()).getLast()).replaceFirst(".*e", "");
    for (String command : List.of("fork b again", "upgrade b")) {
      Shell.Result refused = run(command + " --from-epoch " + epoch).exitedWith(Exit.USAGE);
      assertThat(refused.err()).contains("--republish");
    }
    int calls = service.calls.get();
    ok("fork b dry --out statements=dry --out cache=dry-cache --from-epoch " + epoch);
    Outputs.await(dir.resolve("dry"), 1);
    assertThat(service.calls).hasValue(calls);
  }

  private void pay(int times) throws Exception {
    var lines = new StringBuilder();
    for (int i = 0; i < times * ACCOUNTS; i++) {
      lines.append("{\"account\":\"a%d\",\"cents\":5}\n".formatted(i % ACCOUNTS));
    }
    append(lines);
    rounds += times;
  }

  private void append(CharSequence lines) throws Exception {
    Files.writeString(dir.resolve("in/payments.jsonl"), lines, CREATE, APPEND);
  }

  private void awaitAll(StatementService service) throws Exception {
    Outputs.eventually("every record", () -> service.records().size() >= rounds * ACCOUNTS);
  }

  private void awaitStatus(String... words) throws Exception {
    Outputs.eventually(
        List.of(words).toString(),
        () -> List.of(words).stream().allMatch(run("status b --json").out()::contains));
  }

  private String ok(String command) throws Exception {
    return run(command).exitedWith(Exit.OK).out();
  }

  private Shell.Result run(String command) throws Exception {
    return new Shell(dir)
        .with(Map.of("REPRISE_SECRET_TOKEN", "sesame"))
        .run((Object[]) command.split(" ", -1));
  }
}
