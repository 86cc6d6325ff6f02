package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.connect.sink.SpellingRounds.Line;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpellingRoundsTest {
  /** Leaders with other heaps must agree. Many lines share their position. */
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 49})
  void theRoundsAreTheSameForAnyNumberOfRowsAtOnce(int atOnce) throws IOException {
    var random = new Random(atOnce);
    List<Line> lines = new ArrayList<>();
    for (int writer = 0; writer < 3; writer++) {
      for (int turn = 0; turn < 100; turn++) {
        int row = random.nextInt(50);
        lines.add(new Line(row, writer, turn, random.nextInt(30), writer, turn, 1 << 20));
      }
    }
    var whole = SpellingRounds.of(lines::forEach, 50, 2, 50);
    assertThat(whole).hasSizeGreaterThan(5);
    assertThat(SpellingRounds.of(lines::forEach, 50, 2, atOnce)).isEqualTo(whole);
  }

  @Test
  void aMillionLinesAreOrderedInASmallHeap() throws Exception {
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx80m",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                MillionLines.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(java.getInputStream().readAllBytes(), UTF_8)).contains("ranked 1000000");
    assertThat(java.waitFor()).isZero();
  }

  static final class MillionLines {
    private MillionLines() {}

    static void main() throws IOException {
      int rows = 500_000;
      List<Map<Integer, ChosenLines>> rounds =
          SpellingRounds.of(
              taker -> {
                for (int writer = 0; writer < 2; writer++) {
                  for (int row = 0; row < rows; row++) {
                    taker.accept(new Line(row, writer, row, 2L * row + writer, writer, row, 30));
                  }
                }
              },
              rows,
              2);
      int ranked =
          rounds.stream()
              .flatMap(it -> it.values().stream())
              .mapToInt(it -> it.toBits().cardinality())
              .sum();
      System.out.println("ranked " + ranked);
    }
  }
}
