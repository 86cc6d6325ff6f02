package dev.reprise.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.task.ClockLeaps.Finding;
import dev.reprise.store.manifest.SourceNotes;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockLeapsTest {
  private static final long MINUTE = 60_000;

  private long now = 1_800_000_000_000L;
  private long reached = Long.MIN_VALUE;
  private final ClockLeaps leaps = new ClockLeaps(() -> now, List::of, 0);

  private Finding read(long time) {
    leaps.begin(reached);
    Finding found = leaps.looksAt(time, reached) ? leaps.judge(time, reached) : Finding.NOTHING;
    if (time > reached) {
      reached = time;
      leaps.rose(time);
    }
    return found;
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, WRONG_LEAP",
    "1, 4, WRONG_LEAP",
    "1, -4, WRONG_LEAP",
    "1, 40, NOTHING",
    "1, -9000, DOUBTFUL_LEAP",
    "20, 0, DOUBTFUL_LEAP"
  })
  void aLeapIsWrongAtOnceOnlyIfTimesKeptPaceWithTheClock(
      int speed, int minutesAhead, Finding expected) {
    long time = now + minutesAhead * MINUTE;
    for (int i = 0; i < 30; i++) {
      now += 200;
      time += 200L * speed;
      assertThat(read(time)).isIn(Finding.NOTHING, Finding.DOUBTFUL_LEAP);
    }
    assertThat(read(now + 60 * MINUTE)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"15, MADE_LATE", "200, MADE_LATE", "540, NOTHING"})
  void aLeapStaysInDoubtWhileTimesGoOnInSmallerSteps(int step, Finding expected) {
    read(now - 30 * MINUTE);
    assertThat(read(now + 510 * MINUTE)).isEqualTo(Finding.DOUBTFUL_LEAP);
    assertThat(read(now + (510 + step) * MINUTE)).isEqualTo(Finding.NOTHING);
    assertThat(read(now - 29 * MINUTE)).isEqualTo(expected);
  }

  private static TaskSnapshot live() {
    return new TaskSnapshot(
        "in",
        0,
        0,
        List.of(),
        List.of(),
        List.of(),
        0,
        0,
        false,
        null,
        null,
        null,
        0,
        null,
        null,
        null,
        null,
        null,
        null,
        false,
        new SourceNotes(false, true, null));
  }

  @Test
  void aSoundRecordMayHaveTheTimeOfOneThatWasSetAside() {
    long time = now - MINUTE;
    var crash = new AtomicReference<>(FutureTimes.refusal(time).toString());
    leaps.restore(List.of(live()), crash::get);
    assertThat(read(time - 200 * MINUTE)).isEqualTo(Finding.NOTHING);
    assertThat(read(time - 60 * MINUTE)).isEqualTo(Finding.NOTHING);

    crash.set("");
    assertThat(read(time)).isEqualTo(Finding.NOTHING);
  }

  @Test
  void aRefusedRecordStaysSoOnceTheClockHasPassedIt() {
    long wrong = now - 60 * MINUTE;
    leaps.restore(List.of(live()), FutureTimes.refusal(wrong)::toString);

    assertThat(read(wrong - 200 * MINUTE)).isEqualTo(Finding.NOTHING);
    assertThat(read(wrong - 60 * MINUTE)).as("a gap").isEqualTo(Finding.NOTHING);
    assertThat(read(wrong)).isEqualTo(Finding.WRONG_LEAP);
  }
}
