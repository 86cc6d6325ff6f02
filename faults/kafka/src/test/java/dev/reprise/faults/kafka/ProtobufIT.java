package dev.reprise.faults.kafka;

import static dev.reprise.faults.kafka.Rig.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import com.sun.net.httpserver.HttpServer;
import dev.reprise.faults.kafka.fares.Balance;
import dev.reprise.faults.kafka.fares.Fares;
import dev.reprise.faults.kafka.fares.Tap;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.junit.Incident;
import dev.reprise.store.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A Protobuf pipeline from Kafka to Kafka, from a wrong line to a kept test, through a killed node.
 * It has a cluster and a broker of its own.
 */
class ProtobufIT {
  private static final int TAPS = 600;
  private static final int CARDS = 10;
  private static final int REFUND = 403;

  @TempDir Path dir;

  @Test
  void aWrongBalanceBecomesATestThatNeedsNoBrokerOrRegistry() throws Exception {
    Path bundle = dir.resolve("wrong.bundle");
    HttpServer registry = startRegistry();
    Cli cli;
    try (var cluster =
        new Cluster(new Cluster.Shape(2, null, false, List.of(), List.of()), dir.resolve("c"))) {
      cluster.startNodes();
      cli = cluster.cli();
      try (var broker =
              new Brokers(dir.resolve("broker"), 1, Brokers.Controller.WITHIN, Brokers.PATIENT);
          var kafka = new Kafka(broker)) {
        kafka.create("taps", 2);
        kafka.create("balances", 2);
        eventually(() -> cli.run("nodes", "--json").objects().size() == 2);
        cli.run(
                "submit",
                jar(Fares.Buggy.class),
                "--name=fares",
                "--parallelism=2",
                "--epoch=300ms",
                "--set=registry=http://127.0.0.1:" + registry.getAddress().getPort(),
                "--in=taps=" + broker.url("taps"),
                "--out=balances=" + broker.url("balances"))
            .orThrow();
        send(broker, 0, 200);
        eventually(() -> kafka.records("balances").size() >= 200);
        send(broker, 200, 400);
        cluster.nodes().getFirst().kill();
        send(broker, 400, TAPS);
        eventually(() -> kafka.records("balances").size() >= TAPS);

        List<Balance> balances = new ArrayList<>();
        for (var record : kafka.records("balances")) {
          assertThat(record.value()).startsWith(0, 0, 0, 0, 1, 2, 2);
          balances.add(Balance.parser().parseFrom(record.value(), 7, record.value().length - 7));
        }
        assertThat(balances).extracting(Balance::getTapId).hasSize(TAPS).doesNotHaveDuplicates();
        assertThat(balances)
            .allMatch(it -> it.getSpentCents() == 100 * (it.getTapId() / CARDS + 1));

        String[] find = {"find", "fares", "--field", "tapId=" + REFUND, "--json"};
        eventually(() -> cli.run((Object[]) find).exit() == 0);
        String id = cli.run((Object[]) find).objects().getFirst().get("id").asText();
        eventually(() -> cli.run("fetch", "fares", "--chain", id, "-o", bundle).exit() == 0);
        assertThat(cli.run("audit", "fares").out()).contains(" 0 diverged");
      }
    } finally {
      registry.stop(0);
    }

    assertThat(cli.run("show", bundle, "--json").orThrow().out())
        .contains("\"cents\":-100", "\"spent_cents\":4100");
    cli.run("replay", bundle).orThrow();
    Path project = Files.createDirectory(dir.resolve("project"));
    cli.run("keep", bundle, "--code", jar(Fares.class), "--project", project, "--name=refund")
        .orThrow();
    Incident kept = Incident.file(project.resolve("src/test/resources/incidents/refund.bundle"));
    kept.replay(new Fares.Buggy()).assertMatchesProduction();
    assertThatThrownBy(() -> kept.replay(new Fares()).assertMatchesProduction())
        .isInstanceOf(AssertionError.class);
    Balance fixed =
        kept.replay(new Fares()).single("balances", Balance.class, it -> it.getTapId() == REFUND);
    assertThat(project.resolve("src/test/resources/incidents/refund.approved.jsonl"))
        .content()
        .contains("\"spent_cents\":" + fixed.getSpentCents());
  }

  private Path jar(Class<?> definition) throws Exception {
    Path library =
        Path.of(Message.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (var zip = FileSystems.newFileSystem(library)) {
      return PipelineJar.of(dir, definition, zip.getPath("/"));
    }
  }

  private static void send(Brokers broker, int from, int to) {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", broker.address(), "enable.metrics.push", false);
    try (var producer =
        new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
      for (int id = from; id < to; id++) {
        byte[] tap =
            Tap.newBuilder()
                .setId(id)
                .setCard("card-" + id % CARDS)
                .setCents(id == REFUND ? -100 : 100)
                .build()
                .toByteArray();
        byte[] value = ByteBuffer.allocate(6 + tap.length).putInt(1, 1).put(6, tap).array();
        var _ = producer.send(new ProducerRecord<>("taps", id % 2, null, value));
      }
    }
  }

  /** It has one schema, and takes no others. */
  private static HttpServer startRegistry() throws IOException {
    String file = Files.readString(Path.of("src/test/protobuf/taps.proto"));
    byte[] reply = Json.bytes(Map.of("id", 1, "schemaType", "PROTOBUF", "schema", file));
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          call.sendResponseHeaders(
              call.getRequestURI().getPath().endsWith("/versions") ? 403 : 200, reply.length);
          call.getResponseBody().write(reply);
          call.close();
        });
    server.start();
    return server;
  }
}
