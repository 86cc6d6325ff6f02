package dev.reprise.kafka;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Connector;
import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import java.io.IOException;

/** Opens {@code kafka://HOST:PORT/TOPIC}. */
public final class KafkaConnector implements Connector {
  static {
    // The clients log their settings, which may hold secrets. Their failures reach `status`.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.apache.kafka", "off");
  }

  @Override
  public String scheme() {
    return "kafka";
  }

  @Override
  public Source source(Address address) throws IOException {
    return new KafkaSource(address);
  }

  @Override
  public InputRules inputRules() {
    return new KafkaInputRules();
  }

  @Override
  public CursorWriter cursorWriter(Address address) {
    return new GroupWriter(address);
  }

  @Override
  public Sink sink(Address address) {
    return new KafkaSink(address);
  }
}
