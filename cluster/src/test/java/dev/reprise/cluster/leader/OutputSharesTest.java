package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutputSharesTest {
  /** Six tasks are on three nodes in turn, and the first has no output. */
  @ParameterizedTest
  @CsvSource({
    "kafka://broker/topic, 10000, 1000, 11111",
    "kafka://broker/topic, 500, 1000, 12312",
    "kafka://broker/topic, 10000, 1000000, 12345",
    "postgresql://server/table, 10000, 1000, 12345"
  })
  void aSmallEpochGoesToKafkaInFewShares(String url, long epochMillis, long bytes, String shares) {
    var object = new StoredObject("part", bytes, 0);
    var submission =
        new Submission("p", object, Map.of(), Map.of(), Map.of("out", url), epochMillis, List.of());
    var staged = List.of(new StagedPart("out", 0, object, 1));
    List<List<TaskSnapshot>> byNode =
        IntStream.range(0, 3)
            .mapToObj(node ->
                IntStream.of(node, node + 3)
                    .mapToObj(task ->
                        new TaskSnapshot(
                            "op",
                            task,
                            0,
                            List.of(),
                            List.of(),
                            task == 0 ? List.of() : staged,
                            0,
                            0,
                            false))
                    .toList())
            .toList();

    assertThat(
            OutputShares.divide(submission, byNode).stream()
                .sorted(Comparator.comparingInt(TaskSnapshot::index))
                .flatMap(task -> task.staged().stream())
                .map(part -> String.valueOf(part.share()))
                .collect(Collectors.joining()))
        .isEqualTo(shares);
  }
}
