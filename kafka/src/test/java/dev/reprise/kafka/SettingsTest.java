package dev.reprise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Address;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
  @Test
  void timeoutsOutlastALongFetchWait() {
    var address = new Address("localhost:1/topic", Map.of("fetch.max.wait.ms", "20000"), "p", "in");
    var config = new Settings(address, List.of("fetch.max.wait.ms")).connection();
    assertThat(config.getInt("request.timeout.ms")).isEqualTo(35_000);
    assertThat(config.getInt("default.api.timeout.ms")).isGreaterThan(35_000);
  }
}
