package dev.reprise.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.bench.Driver.EpochRow;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that the figures claim no more than their runs did. */
class FiguresTest {
  private final ComparisonTable table = new ComparisonTable(List.of("", "--capture none"), 3);

  private void add(int variant, int round, int thousands, String more) {
    table.add(
        variant,
        round,
        "scans=9000000 input_bytes_per_event=200 epochs=7 wall_s=61 peak_rss_mib=2048 gaps=0\nrecorded_events_per_s=%d000 %s\n  gaps=9\n"
            .formatted(thousands, more));
  }

  @Test
  void ratiosAreTakenRoundByRound() {
    int[][] rates = {{90, 200, 380}, {100, 200, 400}};
    for (int round = 0; round < 3; round++) {
      add(0, round, rates[0][round], "check=pass timers_prompt=90% log_bytes_per_event=50");
      add(1, round, rates[1][round], "check=pass timers_prompt=91% log_bytes_per_event=0");
    }
    assertThat(table.isSound()).isTrue();
    assertThat(table)
        .hasToString(
            """
            A [] 90 200 380; median 200 (90-380)
              9M in 61-61 s, 2.0 GiB, right, timers 90%, 0 gaps, log 50.0 B (25%)
            B [--capture none] 100 200 400; median 200 (100-400)
              9M in 61-61 s, 2.0 GiB, right, timers 91%
              A/B median 0.950 (0.900-1.000), 95% interval 0.833-1.082
            """);
  }

  @Test
  void whateverWeakensAFigureIsBesideIt() {
    add(0, 0, 100, "check=skipped log_bytes_per_event=50");
    add(0, 2, 120, "check=skipped gaps=2 wall_s=59");
    assertThat(table.isSound()).isFalse();
    assertThat(table.toString())
        .contains("100 FAILED 120*", "(SHORT)", "UNCHECKED", "*2 GAPS in 14 epochs")
        .doesNotContain("log");
  }

  @Test
  void oneRunWithOtherResultsSpoilsAll() {
    for (int run = 0; run < 6; run++) {
      add(run % 2, run / 2, 100, run == 4 ? "results=5:bad" : "results=5:f00d");
    }
    assertThat(table.isSound()).isFalse();
    assertThat(table.toString()).contains("RESULTS DIFFER").doesNotContain("same lines");
  }

  @Test
  void anEpochIsWholeOnlyIfItWasSeenListedWithEveryOperator() {
    var tally = new EpochTally("all");
    tally.add(List.of(epoch(1, "listed"), epoch(2, "pending"), epoch(3, "listed", "scans=shed")));
    assertThat(tally.settledUntil()).contains(Instant.ofEpochSecond(1));
    tally.add(
        List.of(
            epoch(1, "expired"),
            epoch(2, "listed"),
            epoch(4, "expired"),
            epoch(6, "listed"),
            epoch(7, "pending")));
    assertThat(tally.gaps()).as("epochs 3, 4, 5 and 7").isEqualTo(4);
  }

  private static EpochRow epoch(long number, String status, String... gaps) {
    var start = Instant.ofEpochSecond(number);
    return new EpochRow(
        number, 1, start, start.plusMillis(1500), status, List.of("track"), List.of(gaps), 0);
  }
}
