package dev.reprise.kafka;

import dev.reprise.api.connect.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** A URL's brokers, topics and client settings, and the clients that they make. */
final class Settings {
  private static final Map<String, String> DEFAULTS =
      Map.of(
          "enable.metrics.push", "false",
          "metric.reporters", "",
          "receive.buffer.bytes", "-1",
          "send.buffer.bytes", "-1");

  final List<String> topics;
  private final Map<String, String> own = new HashMap<>();
  private final Map<String, String> passed;

  /**
   * {@code ownOptions} are the connector's; any other must be a setting that all Kafka's clients
   * have.
   */
  Settings(Address address, List<String> ownOptions) {
    String[] place = address.place().split("/", -1);
    if (place.length != 2 || place[0].isEmpty() || !place[1].matches("[\\w.-]+(,[\\w.-]+)*")) {
      throw new IllegalArgumentException(address.name() + " needs kafka://HOST:PORT/TOPIC");
    }
    topics = List.of(place[1].split(","));
    passed = new HashMap<>(address.options());
    for (String option : ownOptions) {
      if (passed.containsKey(option)) {
        own.put(option, passed.remove(option));
      }
    }
    logIn(passed.remove("sasl.username"), passed.remove("sasl.password"));
    for (String name : passed.keySet()) {
      if (!AdminClientConfig.configNames().contains(name) && !name.startsWith("config.providers")) {
        throw new IllegalArgumentException(
            "%s is not an option; give %s, or a client's settings for connections, TLS or SASL"
                .formatted(name, String.join(", ", ownOptions)));
      }
    }
    passed.put("bootstrap.servers", place[0]);
    passed.putIfAbsent("client.id", "reprise-" + address.pipeline() + "-" + address.name());
    DEFAULTS.forEach(passed::putIfAbsent);
    passed.putIfAbsent(
        "request.timeout.ms", "" + (15_000 + number("fetch.max.wait.ms", 1) / 1_000 * 1_000));
    long request = connection().getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    passed.putIfAbsent(
        "default.api.timeout.ms", "" + Math.clamp(request + 5_000, 20_000, Integer.MAX_VALUE));
  }

  /** Writes the JAAS line, so that a password may hold any character. */
  private void logIn(@Nullable String user, @Nullable String password) {
    if (user == null && password == null) {
      return;
    }
    if (user == null || password == null) {
      throw new IllegalArgumentException("sasl.username and sasl.password go together");
    }
    passed.putIfAbsent("security.protocol", "SASL_SSL");
    boolean scram = passed.computeIfAbsent("sasl.mechanism", _ -> "PLAIN").startsWith("SCRAM");
    passed.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.%sLoginModule required username=%s password=%s;"
            .formatted(scram ? "scram.Scram" : "plain.Plain", quoted(user), quoted(password)));
  }

  private static String quoted(String text) {
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n") + '"';
  }

  String option(String name, String otherwise) {
    return own.getOrDefault(name, otherwise);
  }

  /** An option that is one of a few words, of which the first is the default. */
  String choice(String name, String... words) {
    String word = option(name, words[0]);
    if (!List.of(words).contains(word)) {
      throw new IllegalArgumentException(name + " takes " + String.join(" or ", words));
    }
    return word;
  }

  int number(String name, int otherwise) {
    String digits = option(name, "" + otherwise);
    if (!digits.matches("[1-9][0-9]{0,8}")) {
      throw new IllegalArgumentException(name + " takes a whole number above 0");
    }
    return Integer.parseInt(digits);
  }

  String brokers() {
    return passed.getOrDefault("bootstrap.servers", "");
  }

  AdminClientConfig connection() {
    return new AdminClientConfig(passed);
  }

  Admin admin() {
    return Admin.create(new HashMap<String, Object>(passed));
  }

  /** One that reads what is committed, and is in no group. */
  KafkaConsumer<byte[], byte[]> consumer() {
    Map<String, Object> all = new HashMap<>(passed);
    all.putAll(
        Map.of(
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "allow.auto.create.topics",
            false,
            "fetch.max.bytes",
            4 << 20));
    return new KafkaConsumer<>(all, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  Producer<byte[], byte[]> producer(Map<String, Object> more) {
    Map<String, Object> all = new HashMap<>(passed);
    all.putAll(more);
    return new KafkaProducer<>(all, new ByteArraySerializer(), new ByteArraySerializer());
  }
}
