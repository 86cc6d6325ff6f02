package dev.reprise.faults.kafka;

import dev.reprise.api.connect.Address;
import dev.reprise.junit.connectors.SinkKit;
import dev.reprise.kafka.KafkaConnector;
import dev.reprise.store.Json;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's sink passes the kit that users' sinks are held to. */
class SinkKitIT {
  @Test
  void appendsOnceThroughFaults(@TempDir Path dir) throws Exception {
    try (var broker = new Brokers(dir, 1, Brokers.Controller.APART, Brokers.PATIENT);
        var kafka = new Kafka(broker)) {
      kafka.awaitCoordinators();
      kafka.create("kit", 2);
      var address = new Address(broker.address() + "/kit", Map.of(), "p", "out");
      SinkKit.assertAppendsOnce(
          () -> new KafkaConnector().sink(address),
          () -> {
            List<SinkKit.Item> items = new ArrayList<>();
            for (var record : kafka.records("kit")) {
              items.add(Json.parse(record.value(), SinkKit.Item.class));
            }
            return items;
          },
          1);
    }
  }
}
