package dev.reprise.kafka;

import dev.reprise.api.connect.Address;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** A URL's brokers, topics and client settings, and the clients that they make. */
final class Settings {
  /** These would break a guarantee, or are said in another way. */
  private static final Set<String> FIXED =
      Set.of(
          "bootstrap.servers",
          "acks",
          "enable.idempotence",
          "enable.auto.commit",
          "group.id",
          "transactional.id",
          "key.serializer",
          "value.serializer",
          "key.deserializer",
          "value.deserializer");

  private static final Map<String, String> ALL =
      Map.of(
          "enable.metrics.push", "false",
          "metric.reporters", "",
          "request.timeout.ms", "15000",
          "default.api.timeout.ms", "20000",
          "receive.buffer.bytes", "-1",
          "send.buffer.bytes", "-1");

  private static final Map<String, String> CONSUMER =
      Map.of(
          "isolation.level", "read_committed",
          "auto.offset.reset", "none",
          "enable.auto.commit", "false",
          "allow.auto.create.topics", "false",
          "max.poll.records", "1000000",
          "max.partition.fetch.bytes", "524288",
          "fetch.max.bytes", "4194304",
          // A fetch that waits on quiet partitions holds up the next one for the busy ones.
          "fetch.max.wait.ms", "10");

  private static final Map<String, String> PRODUCER =
      Map.of(
          "batch.size", "262144",
          "buffer.memory", "16777216",
          "linger.ms", "5",
          "max.block.ms", "20000",
          "delivery.timeout.ms", "60000");

  final List<String> topics;
  private final Map<String, String> own = new HashMap<>();
  private final Map<String, String> passed;

  /** {@code ownOptions} are the connector's; any other must be a setting of Kafka's clients. */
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
      if (FIXED.contains(name) || !isSetting(name)) {
        throw new IllegalArgumentException(
            "%s has the option %s, which %s; it takes %s and the clients' other settings"
                .formatted(
                    address.name(),
                    name,
                    FIXED.contains(name) ? "Reprise sets itself" : "Kafka's clients don't know",
                    String.join(", ", ownOptions)));
      }
    }
    passed.put("bootstrap.servers", place[0]);
    passed.putIfAbsent("client.id", "reprise-" + address.pipeline() + "-" + address.name());
  }

  private static boolean isSetting(String name) {
    return ConsumerConfig.configNames().contains(name)
        || ProducerConfig.configNames().contains(name)
        || AdminClientConfig.configNames().contains(name)
        || name.startsWith("config.providers");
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

  /** A client setting that the URL gives, or else the default. */
  String setting(String name, String otherwise) {
    return passed.getOrDefault(name, otherwise);
  }

  String brokers() {
    return setting("bootstrap.servers", "");
  }

  Admin admin() {
    return Admin.create(over(Map.of(), Map.of()));
  }

  Consumer<byte[], byte[]> consumer(Map<String, String> fixed) {
    return new KafkaConsumer<>(
        over(CONSUMER, fixed), new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  Producer<byte[], byte[]> producer(Map<String, String> fixed) {
    return new KafkaProducer<>(
        over(PRODUCER, fixed), new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Map<String, Object> over(Map<String, String> defaults, Map<String, String> fixed) {
    Map<String, Object> all = new HashMap<>(ALL);
    all.putAll(defaults);
    all.putAll(passed);
    all.putAll(fixed);
    return all;
  }
}
