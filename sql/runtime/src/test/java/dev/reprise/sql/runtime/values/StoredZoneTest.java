package dev.reprise.sql.runtime.values;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.time.ZoneId;
import java.time.zone.ZoneRules;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class StoredZoneTest {
  @Test
  void everyZoneComesBackWithItsOffsets() {
    var random = new Random(1);
    for (String name : new TreeSet<>(ZoneId.getAvailableZoneIds())) {
      ZoneRules zone = ZoneId.of(name).getRules();
      ZoneRules stored = StoredZone.read(StoredZone.write(zone));
      for (int i = 0; i < 100; i++) {
        Instant time = Instant.ofEpochSecond(random.nextLong(-4_000_000_000L, 5_000_000_000L));
        assertThat(stored.getOffset(time)).as(name).isEqualTo(zone.getOffset(time));
      }
    }
  }
}
