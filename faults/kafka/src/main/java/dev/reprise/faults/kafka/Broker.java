package dev.reprise.faults.kafka;

import dev.reprise.faults.rig.Machine;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A Kafka broker and its controller, each a process, run from this one's class path. It listens on
 * loopback twice: in the clear, and with TLS and SASL/SCRAM. It keeps its ports and data across
 * restarts.
 */
public final class Broker implements AutoCloseable {
  private static final String STORE_PASSWORD = "broker-store";
  private static final String QUICK = "-XX:TieredStopAtLevel=1";
  private static final Duration SESSION = Duration.ofSeconds(3);

  private final Path dir;
  private final List<String> java = new ArrayList<>();
  private final String address = "127.0.0.1:" + Machine.freePort();
  private final String secureAddress = "127.0.0.1:" + Machine.freePort();
  private final Process controller;
  private volatile @Nullable Process process;
  private volatile Instant killedAt = Instant.EPOCH;

  /**
   * Starts a broker whose data and log are in {@code dir}. Clients wait until it is up.
   *
   * @param launcher words to put before the command, such as {@code taskset -c 4-7}
   */
  public Broker(Path dir, String... launcher) throws IOException, InterruptedException {
    this.dir = Files.createDirectories(dir);
    java.addAll(List.of(launcher));
    java.addAll(List.of(tool("java"), "-Xmx768m", "-XX:+UseSerialGC", "-XX:-UsePerfData"));
    java.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
    java.addAll(List.of("-cp", System.getProperty("java.class.path")));
    String quorum = "127.0.0.1:" + Machine.freePort();
    String cluster = "--cluster-id=" + Uuid.randomUuid();
    Files.writeString(
        settings("controller"),
        settings("controller", 2, quorum) + "listeners=CONTROLLER://" + quorum);
    Files.writeString(settings("broker"), settings("broker", 1, quorum) + brokerSettings());
    List<Process> formats = new ArrayList<>();
    for (String role : List.of("controller", "broker")) {
      formats.add(run(role, QUICK, "kafka.tools.StorageTool", "format", cluster, "-c"));
    }
    keytool("-genkeypair", "-keyalg", "EC", "-dname", "CN=broker", "-ext", "san=ip:127.0.0.1");
    keytool("-exportcert", "-rfc", "-file", certificate().toString());
    for (Process format : formats) {
      if (format.waitFor() != 0) {
        throw new IOException("Kafka's disks were not formatted; see the logs in " + dir);
      }
    }
    controller = run("controller", QUICK, "kafka.Kafka");
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    start();
  }

  private String settings(String role, int id, String quorum) {
    return """
    process.roles=%1$s
    node.id=%2$d
    log.dirs=%3$s/%1$s
    controller.quorum.voters=2@%4$s
    controller.listener.names=CONTROLLER
    listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
    broker.session.timeout.ms=%5$d
    broker.heartbeat.interval.ms=200
    """
        .formatted(role, id, dir, quorum, SESSION.toMillis());
  }

  private String brokerSettings() {
    return """
    listeners=PLAINTEXT://%s,SASL_SSL://%s
    sasl.enabled.mechanisms=SCRAM-SHA-256
    listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
    ssl.keystore.location=%s/broker.p12
    ssl.keystore.password=%s
    log.index.size.max.bytes=1048576
    log.cleaner.dedupe.buffer.size=4194304
    log.segment.delete.delay.ms=500
    auto.create.topics.enable=false
    socket.send.buffer.bytes=-1
    socket.receive.buffer.bytes=-1
    offsets.topic.replication.factor=1
    offsets.topic.num.partitions=1
    transaction.state.log.replication.factor=1
    transaction.state.log.min.isr=1
    transaction.state.log.num.partitions=1
    transaction.abort.timed.out.transaction.cleanup.interval.ms=500
    """
        .formatted(address, secureAddress, dir, STORE_PASSWORD);
  }

  private Path settings(String role) {
    return dir.resolve(role + ".properties");
  }

  private static String tool(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  private void keytool(String... words) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(tool("keytool")));
    command.addAll(List.of(words));
    command.addAll(List.of("-keystore", dir + "/broker.p12", "-storepass", STORE_PASSWORD));
    Machine.run(command.toArray(String[]::new));
  }

  /** Runs the words, followed by the role's settings. */
  private Process run(String role, String... words) throws IOException {
    List<String> command = new ArrayList<>(java);
    command.addAll(List.of(words));
    command.add(settings(role).toString());
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(dir.resolve(role + ".log").toFile()))
        .start();
  }

  public String address() {
    return address;
  }

  public String secureAddress() {
    return secureAddress;
  }

  /** What a client of {@link #secureAddress} must trust, as PEM. */
  public Path certificate() {
    return dir.resolve("broker.pem");
  }

  public String url(String topic) {
    return "kafka://" + address + "/" + topic;
  }

  /**
   * Does nothing to a broker that is running. One that was killed first waits to be fenced: if that
   * happens as it starts, Kafka can drop a commit's markers (see journal/kafka-sink.md).
   */
  public void start() throws IOException, InterruptedException {
    if (process == null) {
      Thread.sleep(Duration.between(Instant.now(), killedAt.plus(SESSION)));
      process = run("broker", "kafka.Kafka");
    }
  }

  /** SIGKILL. The controller lives on. */
  public void kill() {
    Process current = process;
    process = null;
    if (current != null) {
      current.destroyForcibly().onExit().join();
      killedAt = Instant.now();
    }
  }

  @Override
  public void close() {
    kill();
    controller.destroyForcibly().onExit().join();
  }
}
