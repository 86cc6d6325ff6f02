package dev.reprise.faults.kafka;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source.Cursor;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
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
    try (var broker = new Brokers(dir, 1, Brokers.Controller.WITHIN, Brokers.PATIENT)) {
      broker.kill(0);
      Files.writeString(
          dir.resolve("broker-0.properties"), "offsets.topic.replication.factor=3\n", APPEND);
      broker.start();
      try (var kafka = new Kafka(broker)) {
        kafka.create("in", 1);
      }
      for (var named : List.of(Map.<String, String>of(), Map.of("group", "nightly"))) {
        var address = new Address(broker.address() + "/in", named, "test", "in");
        assertThatCode(() -> Rig.settle(address, Map.of("in-0", new Cursor(5, ""))))
            .doesNotThrowAnyException();
      }
    }
  }

  @Test
  void aGroupThatCannotExistYetIsStillOwedItsOffsets(@TempDir Path dir) throws Exception {
    try (var broker = new Brokers(dir, 1, Brokers.Controller.APART, Duration.ofMinutes(5));
        var kafka = new Kafka(broker)) {
      kafka.create("in", 1);
      var cursors = Map.of("in-0", new Cursor(5, ""));
      var hasty = new Address(broker.address() + "/in", Map.of("group", "nightly"), "test", "in");
      broker.signalController("STOP");
      assertThatIOException()
          .isThrownBy(() -> Rig.settle(hasty, cursors))
          .withMessageContaining("nightly");

      broker.signalController("CONT");
      var patient =
          new Address(
              hasty.place(),
              Map.of("group", "nightly", "request.timeout.ms", "90000"),
              "test",
              "in");
      Rig.settle(patient, cursors);
      var offsets =
          kafka.admin().listConsumerGroupOffsets("nightly").partitionsToOffsetAndMetadata();
      assertThat(offsets.get().values()).singleElement().matches(at -> at.offset() == 5);
    }
  }
}
