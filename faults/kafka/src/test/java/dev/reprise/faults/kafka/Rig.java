package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.faults.ledger.LedgerJar;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Wait;
import dev.reprise.kafka.KafkaConnector;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * A broker and a node, each a process, for tests that each have pipelines and topics of their own.
 */
final class Rig implements AutoCloseable {
  final Path secrets;
  final Cluster cluster;
  final Brokers broker;
  final Kafka kafka;
  ClusterClient client;
  final Producer<String, String> producer;
  private final Path jar;

  Rig(Path dir) throws Exception {
    secrets = Files.createDirectories(dir.resolve("secrets"));
    broker = new Brokers(dir.resolve("broker"), 1, Brokers.Controller.APART, Brokers.PATIENT);
    Path plugins = Files.createDirectories(dir.resolve("plugins"));
    String login = AddedLogin.class.getName().replace('.', '/') + ".class";
    try (var plugin = new JarOutputStream(Files.newOutputStream(plugins.resolve("login.jar")))) {
      plugin.putNextEntry(new JarEntry(login));
      Files.copy(Path.of("target/test-classes", login), plugin);
    }
    List<String> wrapper =
        List.of(
            "env",
            "REPRISE_SECRETS=" + secrets,
            "REPRISE_PLUGINS=" + plugins,
            "JAVA_TOOL_OPTIONS=-D" + TokenIssuer.ALLOWED + "=" + broker.issuer.url("/token"));
    cluster = new Cluster(new Cluster.Shape(1, null, false, wrapper, List.of()), dir.resolve("c"));
    cluster.startNodes();
    kafka = new Kafka(broker);
    kafka.awaitCoordinators();
    producer = kafka.producer(Map.of());
    jar = LedgerJar.write(dir.resolve("pipelines.jar"), Pipelines.class);
    awaitNode();
    client = ClusterClient.connect(cluster.store());
  }

  static void eventually(Wait.Condition condition) throws IOException, InterruptedException {
    assertThat(Wait.until(Duration.ofMinutes(2), condition)).as("it came to hold").isTrue();
  }

  static List<String> items(int from, int to) {
    return IntStream.range(from, to).mapToObj("{\"n\":%d}"::formatted).toList();
  }

  /** Makes the topics NAME-in and NAME-out. */
  void topics(String name, int partitions) throws Exception {
    kafka.create(name + "-in", partitions);
    kafka.create(name + "-out", 1);
  }

  /** For a connector that a test calls itself, with no node to try again after a timeout. */
  Address address(String topic, Map<String, String> options, String name) {
    Map<String, String> all = new HashMap<>(options);
    all.put("request.timeout.ms", "60000");
    return new Address(broker.address() + "/" + topic, all, "test", name);
  }

  void send(String name, int partition, int from, int to) throws Exception {
    for (String item : items(from, to)) {
      producer.send(new ProducerRecord<>(name + "-in", partition, null, item)).get();
    }
  }

  void submit(String name, String kind, String inputOptions, String outputOptions)
      throws IOException {
    String in = broker.url(name + "-in") + inputOptions;
    submit(name, kind, in, broker.url(name + "-out") + outputOptions, Duration.ofMillis(200));
  }

  void submit(String name, String kind, String in, String out, Duration epoch) throws IOException {
    client.submit(
        new Job(
            name, jar, Map.of("kind", kind), Map.of("in", in), Map.of("out", out), 2, epoch, null));
  }

  List<String> values(String topic) {
    return kafka.records(topic).stream().map(each -> new String(each.value(), UTF_8)).toList();
  }

  List<String> awaitOutput(String name, int count) throws Exception {
    eventually(() -> kafka.records(name + "-out").size() >= count);
    return values(name + "-out");
  }

  void awaitProblem(String name, String text) throws Exception {
    eventually(() -> String.valueOf(client.status(name).problem()).contains(text));
  }

  void restartBroker() throws IOException, InterruptedException {
    broker.kill(0);
    broker.start();
    kafka.awaitCoordinators();
  }

  void restartNode() throws IOException, InterruptedException {
    cluster.killNodes();
    cluster.startNodes();
    awaitNode();
  }

  /** For a test that has replaced the store. */
  void reconnect() throws IOException {
    client.close();
    client = ClusterClient.connect(Stores.open(cluster.store().url()));
  }

  private void awaitNode() throws IOException, InterruptedException {
    eventually(() -> cluster.cli().run("status").exit() == 0);
  }

  @Override
  public void close() throws IOException {
    try (cluster;
        broker;
        kafka;
        var _ = client) {
      producer.close(Duration.ZERO);
    }
  }

  /** Tells an input where a pipeline has come to rest, as its leader does. */
  static void settle(Address address, Map<String, Cursor> cursors) throws IOException {
    try (var writer = new KafkaConnector().cursorWriter(address)) {
      writer.settle(cursors, () -> {});
    }
  }
}
