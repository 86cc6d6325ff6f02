package dev.reprise.formats.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForeignPartitionsTest {
  @ParameterizedTest
  @CsvSource({
    "S%C3%A3o%20Paulo, São Paulo",
    "%e6%9d%b1%2F%F0%9F%93%A6, 東/📦",
    "M%FCnchen, München",
    "%25C3%25BC, %C3%BC",
    "5%+x, 5%+x",
    "__DEFAULT_PARTITION__,",
    "%5F_DEFAULT_PARTITION__, __DEFAULT_PARTITION__"
  })
  void aFolderIsReadAsItsWriterMeantIt(String folder, String value) {
    assertThat(PartitionPath.valuesIn("c=" + folder + "/f")).containsEntry("c", value);
    String own = PartitionPath.of(List.of("c"), Collections.singletonList(value), "f");
    assertThat(PartitionPath.valuesIn(own)).containsEntry("c", value);
  }
}
