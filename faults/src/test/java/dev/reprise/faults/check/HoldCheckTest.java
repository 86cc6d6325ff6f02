package dev.reprise.faults.check;

import static dev.reprise.store.manifest.Epoch.Status.EXPIRED;
import static dev.reprise.store.manifest.Epoch.Status.GAP;
import static dev.reprise.store.manifest.Epoch.Status.LISTED;
import static dev.reprise.store.manifest.Epoch.Status.PENDING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.faults.rig.Cli;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Hold;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HoldCheckTest {
  /** Covers the second and third epochs. */
  private static final Hold ASKED = new Hold(1_500, 2_500, 90_000);

  private static final Cli.Result HELD = new Cli.Result("hold", 0, "", "");
  private static final Cli.Result REFUSED = new Cli.Result("hold", 3, "", "nothing to hold");
  private static final Cli.Result LATE = new Cli.Result("hold", 3, "", "Already expired");
  private static final Cli.Result FAILED = new Cli.Result("hold", 2, "", "no cluster");

  @Test
  void aRangeWithCapturesMustBeHeld() {
    assertThat(accepted(List.of(ASKED), EXPIRED, LISTED, GAP, LISTED)).containsExactly(HELD);
    assertThat(accepted(List.of(ASKED), LISTED, GAP, PENDING, LISTED)).containsExactly(HELD);
    assertThat(accepted(List.of(), LISTED, LISTED, LISTED, LISTED)).isEmpty();
  }

  @Test
  void aRangeThatHasPartlyExpiredMustSaySo() {
    assertThat(accepted(List.of(ASKED), LISTED, EXPIRED, LISTED, LISTED)).containsExactly(LATE);
    assertThat(accepted(List.of(), LISTED, EXPIRED, LISTED, LISTED)).isEmpty();
  }

  @Test
  void onlyARangeThatWillNeverHaveACaptureMayBeRefused() {
    assertThat(accepted(List.of(), LISTED, GAP, EXPIRED, LISTED)).containsExactly(REFUSED);
    assertThat(accepted(List.of(), LISTED, GAP)).isEmpty();
  }

  private static Stream<Cli.Result> accepted(List<Hold> holds, Epoch.Status... statuses) {
    List<Epoch> epochs =
        IntStream.range(0, statuses.length).mapToObj(i -> epoch(i + 1, statuses[i])).toList();
    var check = new HoldCheck(ASKED, epochs, epochs, holds);
    return Stream.of(HELD, REFUSED, LATE, FAILED).filter(it -> check.flaw(it).isEmpty());
  }

  private static Epoch epoch(long number, Epoch.Status status) {
    var sizes = new Epoch.Sizes(0, 0, 0, 0, 0);
    long end = number * 1_000;
    return new Epoch(number, 1, end - 1_000, end, status, List.of(), Map.of(), sizes, 0, 0, 0);
  }
}
