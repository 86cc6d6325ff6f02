package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.cli.terminal.Units;
import dev.reprise.replay.bundle.Plurals;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnitsTest {
  @Test
  void readsDurationsAndSizes() {
    assertThat(Units.duration("500ms")).isEqualTo(Duration.ofMillis(500));
    assertThat(Units.duration("1.5m")).isEqualTo(Duration.ofSeconds(90));
    assertThat(Units.duration("72h")).isEqualTo(Duration.ofDays(3));
    assertThat(Units.size("8GiB").bytes()).isEqualTo(8L << 30);
    assertThat(Units.size("512m").bytes()).isEqualTo(512 << 20);
    assertThat(Units.size("1099511627776").bytes()).isEqualTo(1L << 40);
  }

  @Test
  void writesSizes() {
    assertThat(Plurals.ofBytes(0)).isEqualTo("0 B");
    assertThat(Plurals.ofBytes(1536)).isEqualTo("1.5 KiB");
    assertThat(Plurals.ofBytes(3L << 40)).isEqualTo("3.0 TiB");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "30", "0s", "-1s", "1w", "s", "1e3s", "999999999999999d"})
  void refusesWhatIsNoDuration(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Units.duration(text))
        .withMessageContaining("such as");
  }
}
