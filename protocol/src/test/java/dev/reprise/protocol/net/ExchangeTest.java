package dev.reprise.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeTest {
  private static final long MILLI = 1_000_000;

  @ParameterizedTest
  @CsvSource({
    "2, 0, 2",
    "2, 100, 8",
    "16, 35, 32",
    "32, 142, 64",
    "64, 0, 32",
    "64, 35, 32",
    "64, 100, 64",
    "64, 142, 128",
    "500, 142, 128"
  })
  void aTickGrowsWithTheNodesAndWithinTheRecordsPatience(int nodes, long patience, long tick) {
    assertThat(Exchange.tickNanos(nodes - 1, patience * MILLI)).isEqualTo(tick * MILLI);
  }
}
