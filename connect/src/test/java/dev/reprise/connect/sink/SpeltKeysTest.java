package dev.reprise.connect.sink;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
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

    SpeltRows found = SpeltKeys.sharingARow(taker -> rows.forEach(taker::take), ranges);
    var byNumber =
        rows.keySet().stream()
            .filter(key -> found.rowOf(key) >= 0)
            .collect(groupingBy(found::rowOf, toSet()));
    assertThat(byNumber).isNotEmpty().hasSize(found.count);
    assertThat(byNumber.keySet()).allMatch(row -> row < found.count);
    assertThat(byNumber.values())
        .containsExactlyInAnyOrderElementsOf(
            shared.keySet().stream().collect(groupingBy(shared::get, toSet())).values());
  }
}
