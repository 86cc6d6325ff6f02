package dev.reprise.connect.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpeltKeysTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7})
  void theKeysThatShareARowAreFoundInAnyNumberOfRanges(int ranges) throws IOException {
    var random = new Random(ranges);
    Map<Long, Long> rows = new HashMap<>();
    while (rows.size() < 500) {
      rows.put(random.nextLong(), random.nextLong(-300, 300));
    }
    Map<Long, Long> shared = new HashMap<>(rows);
    shared.values().removeIf(row -> Collections.frequency(rows.values(), row) == 1);

    assertThat(SpeltKeys.sharingARow(taker -> rows.forEach(taker::take), ranges))
        .isNotEmpty()
        .isEqualTo(shared);
  }
}
