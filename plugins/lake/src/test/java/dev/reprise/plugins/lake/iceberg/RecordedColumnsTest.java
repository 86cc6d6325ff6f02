package dev.reprise.plugins.lake.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordedColumnsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"|a|false", "a,b|b|false", "a|a,b|true", "a||true"})
  void aTrialNeedsOnlyThatItsColumnsWereRecorded(String recorded, String wanted, boolean changes) {
    assertThat(new IcebergConnector().inputRules().changesRecords("columns", recorded, wanted))
        .isEqualTo(changes);
  }
}
