package dev.reprise.incident.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTermsTest {
  @ParameterizedTest
  @CsvSource({
    "2026-01-04T10:17:00, 2026-01-04 10:17:00, true",
    "2026-01-04T10:17, 2026-01-04 10:17:00.000, true",
    "2026-01-04 10:17:00.25, 2026-01-04T10:17:00.250, true",
    "2026-01-04T23:17:00Z, 2026-01-05 01:17:00+02, true",
    "2026-01-04T10:17:00.5, 2026-01-04 10:17:00, false",
    "2026-01-04T10:17:00Z, 2026-01-04 10:17:00+02, false",
  })
  void aTimeIsFoundHoweverItIsSpelt(String stored, String typed, boolean found) {
    var terms = new SearchTerms("", Map.of("ts", typed));
    String line = "{\"ts\":\"" + stored + "\"}";
    assertThat(terms.indexOf(line.getBytes(UTF_8), 0, line.length()) >= 0 && terms.matches(line))
        .isEqualTo(found);
  }
}
