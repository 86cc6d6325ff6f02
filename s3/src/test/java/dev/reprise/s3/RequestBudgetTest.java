package dev.reprise.s3;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.Urgency;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Callers that repeat their requests at once, in simulated time. */
class RequestBudgetTest {
  private static final long ROUND_TRIP_NANOS = 10_000_000;

  private final RequestBudget budget = new RequestBudget();
  private final Deque<Urgency> underWay = new ArrayDeque<>();
  private long now = -77;
  private int sent;

  private void ask(Urgency urgency, int count) {
    for (int i = 0; i < count; i++) {
      budget.ask(
          urgency,
          () -> {
            underWay.add(urgency);
            sent++;
          },
          now);
    }
  }

  /** Returns how many were sent. */
  private int run(long millis, BooleanSupplier serves) {
    int before = sent;
    for (long end = now + millis * 1_000_000; now < end; ) {
      now += ROUND_TRIP_NANOS;
      for (int i = underWay.size(); i > 0; i--) {
        Urgency urgency = underWay.remove();
        if (serves.getAsBoolean()) {
          budget.answered(now);
        } else {
          budget.failed(now);
        }
        ask(urgency, 1);
      }
      budget.advance(now);
    }
    return sent - before;
  }

  @Test
  void aHealthyServerHasNoLimit() {
    ask(Urgency.BACKGROUND, 5_000);
    assertThat(underWay).hasSize(5_000);
  }

  @Test
  void aServerThatRefusesAllGetsOneRequestInTwoSecondsAndIsSoonInFullUseAgain() {
    ask(Urgency.USUAL, 500);
    assertThat(run(20_000, () -> false)).isLessThan(50);
    assertThat(run(60_000, () -> false)).isEqualTo(30);

    run(2_200, () -> true);
    assertThat(underWay).hasSize(500);
  }

  @Test
  void anOverloadedServerGetsAboutTwiceWhatItServes() {
    ask(Urgency.USUAL, 500);
    long[] servedAt = {now};
    BooleanSupplier oneInEachRound =
        () -> {
          boolean serves = servedAt[0] != now;
          servedAt[0] = now;
          return serves;
        };

    assertThat(run(10_000, oneInEachRound)).isBetween(1_000, 2_600);
  }

  @Test
  void requestsThatHangHoldUpNoOthers() {
    budget.failed(now);
    ask(Urgency.USUAL, 16);
    underWay.clear();

    ask(Urgency.USUAL, 100);
    run(200, () -> true);

    assertThat(underWay).hasSize(100);
  }

  @Test
  void commitsGoFirstAndBackgroundWorkThatFailsLeavesThemCredit() {
    ask(Urgency.BACKGROUND, 100);
    run(60_000, () -> false);
    List<String> gone = new ArrayList<>();

    budget.ask(Urgency.USUAL, () -> gone.add("commit"), now);

    assertThat(gone).containsExactly("commit");
  }

  @Test
  void aRequestThatIsWithdrawnGetsNoTurn() {
    ask(Urgency.USUAL, 100);
    run(60_000, () -> false);
    List<String> gone = new ArrayList<>();
    Runnable go = () -> gone.add("late");
    budget.ask(Urgency.USUAL, go, now);

    assertThat(budget.withdraw(go)).isTrue();
    run(5_000, () -> true);

    assertThat(gone).isEmpty();
  }
}
