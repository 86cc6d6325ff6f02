package dev.reprise.faults.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.reprise.faults.rig.Machine;
import dev.reprise.fixtures.FreePorts;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's brokers and controllers, in processes run from this one's class path, or from {@code
 * KAFKA_CLASSPATH}. A broker listens on loopback twice: in the clear, and with TLS and SASL, by
 * SCRAM or OAuth. It keeps its ports and data across restarts.
 */
public final class Brokers implements AutoCloseable {
  /** A session that outlasts a stall of a busy machine, which would otherwise depose a broker. */
  public static final Duration PATIENT = Duration.ofSeconds(20);

  private static final String STORE_PASSWORD = "broker-store";
  private static final String QUICK = "-XX:TieredStopAtLevel=1";

  public final TokenIssuer issuer = new TokenIssuer();

  private final Path dir;
  private final Duration session;
  private final List<String> java = new ArrayList<>();
  private final List<Server> servers = new ArrayList<>();
  private final @Nullable Process controller;

  /** Where the controller runs. */
  public enum Controller {
    /** In a process that is never killed. */
    APART,
    /** In each broker's process, so that they die together. */
    WITHIN;

    static Controller named(String word) {
      return valueOf(word.toUpperCase(Locale.ROOT));
    }
  }

  private final class Server {
    final String name = "broker-" + servers.size();
    final int id = servers.size() + 1;
    final String address = "127.0.0.1:" + FreePorts.take();
    final String secureAddress = "127.0.0.1:" + FreePorts.take();
    final String controllerAddress = "127.0.0.1:" + FreePorts.take();
    volatile @Nullable Process process;

    Server() throws IOException {}
  }

  public Brokers(Path dir, int count, Controller place, String... launcher)
      throws IOException, InterruptedException {
    this(dir, count, place, Duration.ofSeconds(3), launcher);
  }

  /**
   * Starts brokers whose data and logs are in {@code dir}. Clients wait until they are up.
   *
   * @param count each has a replica of every partition
   * @param session how long a controller takes to give a broker up
   * @param launcher words to put before each command, such as {@code taskset -c 4-7}
   */
  public Brokers(Path dir, int count, Controller place, Duration session, String... launcher)
      throws IOException, InterruptedException {
    this.session = session;
    this.dir = Files.createDirectories(dir);
    java.addAll(List.of(launcher));
    java.addAll(List.of(tool("java"), "-Xmx768m", "-XX:+UseSerialGC", "-XX:-UsePerfData"));
    java.add("-Dorg.slf4j.simpleLogger.defaultLogLevel=warn");
    java.add("-D" + TokenIssuer.ALLOWED + "=" + issuer.url("/keys"));
    java.addAll(List.of("-cp", classPath()));
    while (servers.size() < count) {
      servers.add(new Server());
    }
    boolean apart = place == Controller.APART;
    String cluster = "--cluster-id=" + Uuid.randomUuid();
    Map<String, String> settings = new HashMap<>();
    String quorum;
    if (apart) {
      String address = "127.0.0.1:" + FreePorts.take();
      quorum = "0@" + address;
      settings.put(
          "controller",
          settings("controller", "controller", 0, quorum) + "listeners=CONTROLLER://" + address);
    } else {
      quorum =
          servers.stream()
              .map(each -> each.id + "@" + each.controllerAddress)
              .collect(joining(","));
    }
    for (Server server : servers) {
      settings.put(
          server.name,
          settings(apart ? "broker" : "broker,controller", server.name, server.id, quorum)
              + settings(server, apart ? "" : ",CONTROLLER://" + server.controllerAddress));
    }
    List<Process> formats = new ArrayList<>();
    for (var each : settings.entrySet()) {
      Files.writeString(settingsFile(each.getKey()), each.getValue());
      formats.add(run(each.getKey(), QUICK, "kafka.tools.StorageTool", "format", cluster, "-c"));
    }
    keytool("-genkeypair", "-keyalg", "EC", "-dname", "CN=broker", "-ext", "san=ip:127.0.0.1");
    keytool("-exportcert", "-rfc", "-file", certificate().toString());
    for (Process format : formats) {
      if (format.waitFor() != 0) {
        throw new IOException("Kafka's disks were not formatted; see the logs in " + dir);
      }
    }
    controller = apart ? run("controller", QUICK, "kafka.Kafka") : null;
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    start();
  }

  private String settings(String role, String name, int id, String quorum) {
    return """
    process.roles=%s
    node.id=%d
    log.dirs=%s
    controller.quorum.voters=%s
    controller.listener.names=CONTROLLER
    listener.security.protocol.map=PLAINTEXT:PLAINTEXT,SASL_SSL:SASL_SSL,CONTROLLER:PLAINTEXT
    broker.session.timeout.ms=%d
    initial.broker.registration.timeout.ms=180000
    broker.heartbeat.interval.ms=200
    leader.imbalance.check.interval.seconds=5
    """
        .formatted(role, id, dir.resolve(name), quorum, session.toMillis());
  }

  private String settings(Server server, String moreListeners) {
    return """
    listeners=PLAINTEXT://%1$s,SASL_SSL://%2$s%6$s
    sasl.enabled.mechanisms=SCRAM-SHA-256,OAUTHBEARER
    sasl.oauthbearer.jwks.endpoint.url=%7$s
    sasl.oauthbearer.expected.audience=kafka
    sasl.oauthbearer.expected.issuer=tests
    listener.name.sasl_ssl.oauthbearer.sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required unsecuredLoginStringClaim_sub="broker";
    listener.name.sasl_ssl.oauthbearer.sasl.server.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerValidatorCallbackHandler
    listener.name.sasl_ssl.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
    ssl.keystore.location=%3$s/broker.p12
    ssl.keystore.password=%4$s
    log.index.size.max.bytes=1048576
    log.cleaner.dedupe.buffer.size=4194304
    log.cleaner.backoff.ms=500
    log.segment.delete.delay.ms=500
    auto.create.topics.enable=false
    socket.send.buffer.bytes=-1
    socket.receive.buffer.bytes=-1
    offsets.topic.replication.factor=%5$d
    offsets.topic.num.partitions=%5$d
    transaction.state.log.replication.factor=%5$d
    transaction.state.log.min.isr=1
    transaction.state.log.num.partitions=%5$d
    transaction.abort.timed.out.transaction.cleanup.interval.ms=500
    """
        .formatted(
            server.address,
            server.secureAddress,
            dir,
            STORE_PASSWORD,
            count(),
            moreListeners,
            issuer.url("/keys"));
  }

  private Path settingsFile(String name) {
    return dir.resolve(name + ".properties");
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

  /** Runs the words, followed by that process's settings. */
  private Process run(String role, String... words) throws IOException {
    List<String> command = new ArrayList<>(java);
    command.addAll(List.of(words));
    command.add(settingsFile(role).toString());
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(dir.resolve(role + ".log").toFile()))
        .start();
  }

  public int count() {
    return servers.size();
  }

  public String address() {
    return servers.stream().map(server -> server.address).collect(joining(","));
  }

  public String secureAddress() {
    return servers.getFirst().secureAddress;
  }

  /** What a client of {@link #secureAddress} must trust, as PEM. */
  public Path certificate() {
    return dir.resolve("broker.pem");
  }

  public String url(String topic) {
    return "kafka://" + address() + "/" + topic;
  }

  /** Starts each broker that is down. */
  public void start() throws IOException {
    for (Server server : servers) {
      if (server.process == null) {
        server.process = run(server.name, "kafka.Kafka");
      }
    }
  }

  /** Sends a signal such as STOP or CONT. */
  public void signal(int number, String name) throws IOException, InterruptedException {
    signal(requireNonNull(servers.get(number).process), name);
  }

  /** The same for a controller that is {@link Controller#APART}. */
  public void signalController(String name) throws IOException, InterruptedException {
    signal(requireNonNull(controller), name);
  }

  private static void signal(Process process, String name)
      throws IOException, InterruptedException {
    Machine.run("sh", "-c", "kill -" + name + " " + process.pid());
  }

  /** SIGKILL. */
  public void kill(int number) {
    Server server = servers.get(number);
    Process current = server.process;
    server.process = null;
    if (current != null) {
      current.destroyForcibly().onExit().join();
    }
  }

  @Override
  public void close() {
    IntStream.range(0, count()).forEach(this::kill);
    issuer.close();
    if (controller != null) {
      controller.destroyForcibly().onExit().join();
    }
  }

  /** The jars that the brokers run from. */
  static String classPath() throws IOException {
    String own = System.getProperty("java.class.path");
    return System.getenv().getOrDefault("KAFKA_CLASSPATH", own);
  }
}
