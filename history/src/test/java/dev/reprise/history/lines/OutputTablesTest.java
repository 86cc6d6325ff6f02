package dev.reprise.history.lines;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputTablesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "kafka://k1/t|kafka://k2,k1/t?compression.type=zstd|true",
        "kafka://k1/t|kafka://k1/u|false",
        "kafka://k1/t|kafka://k2/t|false",
        "db://host?table=t|db://host?table=t|true",
        "db://host?table=t|db://host?table=u|false"
      })
  void outputsSideBySideAreOneTableOnlyInOnePlace(String one, String other, boolean shared) {
    var tables = new OutputTables();
    tables.learn(Map.of("one", one, "other", other));
    assertThat(tables.of("one").equals(tables.of("other"))).isEqualTo(shared);
  }
}
