package dev.reprise.faults.kafka;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source.Cursor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A lone broker with Kafka's default for the replicas of groups' offsets can have no groups. */
@Timeout(300)
class NoGroupsIT {
  @Test
  void aJobOwesNothingToAGroupThatCannotExist(@TempDir Path dir) throws Exception {
    try (var broker = new Brokers(dir, 1, Brokers.Controller.WITHIN)) {
      broker.kill(0);
      Files.writeString(
          dir.resolve("broker-0.properties"), "offsets.topic.replication.factor=3\n", APPEND);
      broker.start();
      try (var kafka = new Kafka(broker)) {
        kafka.create("in", 1);
      }
      for (var named : List.of(Map.<String, String>of(), Map.of("group", "nightly"))) {
        var options = new HashMap<>(named);
        options.put("request.timeout.ms", "10000");
        options.put("default.api.timeout.ms", "10000");
        var address = new Address(broker.address() + "/in", options, "test", "in");
        assertThatCode(() -> Rig.settle(address, Map.of("in-0", new Cursor(5, ""))))
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aGroupThatCannotExistYetIsStillOwedItsOffsets(@TempDir Path dir) throws Exception {
    try (var broker = new Brokers(dir, 1, Brokers.Controller.APART);
        var kafka = new Kafka(broker)) {
      kafka.create("in", 1);
      var cursors = Map.of("in-0", new Cursor(5, ""));
      var brief =
          Map.of(
              "group", "nightly", "request.timeout.ms", "10000", "default.api.timeout.ms", "10000");
      var hasty = new Address(broker.address() + "/in", brief, "test", "in");
      broker.signalController("STOP");
      assertThatIOException()
          .isThrownBy(() -> Rig.settle(hasty, cursors))
          .withMessageContaining("nightly");

      broker.signalController("CONT");
      var patient = new Address(hasty.place(), Map.of("group", "nightly"), "test", "in");
      Rig.settle(patient, cursors);
      var offsets =
          kafka.admin().listConsumerGroupOffsets("nightly").partitionsToOffsetAndMetadata();
      assertThat(offsets.get().values()).singleElement().matches(at -> at.offset() == 5);
    }
  }
}
