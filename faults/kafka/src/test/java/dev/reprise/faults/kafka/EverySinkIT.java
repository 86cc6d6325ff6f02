package dev.reprise.faults.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.Upgrade;
import dev.reprise.faults.kafka.RealPlace.Kind;
import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.NeedsMinio;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Each scenario runs on every kind of place. SinkKit has the failures within a call to a sink. */
@NeedsMinio
@EnabledIf(PostgresServer.INSTALLED)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EverySinkIT {
  @TempDir static Path dir;
  private static Rig rig;
  private static RealPlace.Servers servers;
  private static int made;
  private final List<Copy> copies = new ArrayList<>();

  @BeforeAll
  static void startServers() throws Exception {
    rig = new Rig(dir);
    servers =
        new RealPlace.Servers(
            rig,
            PostgresServer.start(),
            Minio.start(Files.createDirectory(dir.resolve("minio"))),
            dir);
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (var _ = servers.postgres();
        var _ = servers.minio()) {
      rig.close();
    }
  }

  @BeforeEach
  void publishSome() throws Exception {
    for (Kind kind : Kind.values()) {
      copies.add(new Copy(kind));
    }
    each(Copy::awaitPublished);
  }

  @AfterEach
  void cancel() throws Exception {
    each(it -> rig.client.cancel(it.name));
  }

  @Test
  void noRecordComesTwiceThroughAKillANewUrlAndAReaderThatTakesFiles() throws Exception {
    each(it -> {
      if (it.place instanceof RealPlace.Folder folder) {
        it.taken.addAll(folder.read(true));
      }
    });
    each(Copy::send);
    rig.restartNode();
    each(it -> rig.client.upgrade(it.name, redirect(it.place.otherUrl())));
    each(Copy::send);
    each(Copy::assertWhole);
  }

  @Test
  void aForkMayCarryOnInItsParentsPlaceButNotRunBesideIt() throws Exception {
    each(it -> {
      Upgrade there = Upgrade.of(null, Map.of(), Map.of("out", it.place.otherUrl()));
      assertThatThrownBy(() -> rig.client.fork(it.name, it.name + "-fork", there), it.name)
          .hasMessageContaining("would get again");
      rig.client.cancel(it.name);
      rig.client.await(it.name);
      rig.client.fork(it.name, it.name + "-fork", there);
      it.name += "-fork";
      it.send();
    });
    each(Copy::assertWhole);
  }

  @Test
  void aRedirectSharesTheRecordsBetweenTwoPlaces() throws Exception {
    each(it -> {
      RealPlace first = it.place;
      it.place = servers.make(it.kind, it.name + "next");
      rig.client.upgrade(it.name, redirect(it.place.url()));
      it.send();
      it.awaitPublished();
      it.taken.addAll(first.read());
      it.assertWhole();
    });
  }

  @Test
  void aPlaceThatHasLostItsCommitsStopsItsOutputUnderAnyUrl() throws Exception {
    each(it -> {
      if (it.kind != Kind.KAFKA) {
        rig.client.stop(it.name);
        it.place.loseAll();
        rig.client.upgrade(it.name, redirect(it.place.otherUrl()));
        it.send();
        rig.client.resume(it.name);
        rig.awaitProblem(
            it.name, it.place instanceof RealPlace.Folder ? "mount drops" : "lost-until");
        assertThat(it.place.read()).as(it.name).isEmpty();
      }
    });
  }

  /** It comes last, since it leaves the store a restored one. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aRestoredStoreRepeatsNothingUnasked() throws Exception {
    Path backup = dir.resolve("backup");
    rig.cluster.cli().run("backup", backup).orThrow();
    each(Copy::send);
    each(Copy::awaitPublished);
    rig.cluster.killNodes();
    Store store = rig.cluster.store();
    for (Store.Listed object : store.list("", "")) {
      store.delete(object.name());
    }
    rig.cluster.cli().run("restore", "--from", backup).orThrow();
    rig.restartNode();
    rig.reconnect();
    each(it ->
        assertThatThrownBy(
                rig.cluster.cli().run("restore", it.name, "--inputs-whole")::orThrow, it.name)
            .hasMessageContaining("--republish"));
    each(
        it -> rig.cluster.cli().run("restore", it.name, "--inputs-whole", "--republish").orThrow());
    each(it -> {
      it.awaitPublished();
      assertThat(it.place.read()).hasSize(15).containsAll(Rig.items(0, 10));
    });
  }

  private static Upgrade redirect(String url) {
    return Upgrade.of(null, Map.of(), Map.of("out", url)).redirecting(List.of("out"));
  }

  private interface Step {
    void take(Copy copy) throws Exception;
  }

  private void each(Step step) throws Exception {
    for (Copy copy : copies) {
      try {
        step.take(copy);
      } catch (AssertionError e) {
        throw new AssertionError(rig.cluster.cli().run("status", copy.name).out(), e);
      }
    }
  }

  /** A pipeline that copies a growing file to one place. */
  private static final class Copy {
    final Kind kind;
    final List<String> taken = new ArrayList<>();
    String name;
    RealPlace place;
    private final Path input;
    private int sent;

    Copy(Kind kind) throws Exception {
      this.kind = kind;
      name = newName(kind);
      place = servers.make(kind, name);
      input = Files.createDirectory(dir.resolve(name + "-in"));
      send();
      rig.submit(name, "copy", input + "?follow=true", place.url(), Duration.ofMillis(300));
    }

    private static String newName(Kind kind) {
      return kind.name().toLowerCase(Locale.ROOT).replace("_", "") + made++;
    }

    void send() throws IOException {
      Files.write(
          input.resolve("items.jsonl"),
          Rig.items(sent, sent + 5),
          StandardOpenOption.CREATE,
          StandardOpenOption.APPEND);
      sent += 5;
    }

    void awaitPublished() throws Exception {
      Rig.eventually(() -> rig.client.status(name).sourceRecords() == sent);
      long epoch = rig.client.status(name).epoch();
      Rig.eventually(() -> rig.client.status(name).published() >= epoch);
    }

    void assertWhole() throws Exception {
      awaitPublished();
      List<String> all = new ArrayList<>(taken);
      all.addAll(place.read());
      assertThat(all).containsExactlyInAnyOrderElementsOf(Rig.items(0, sent));
    }
  }
}
