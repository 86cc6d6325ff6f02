package dev.reprise.store.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.reprise.fixtures.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pipeline with epochs of 5 s logs much, beside one with short epochs and few records. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
class IdleNeighbourTest {
  private static final double ANSWER_TIME = 0.03;

  @Parameter boolean neighbourKeepsTime;

  /** The neighbour made its first commit on a quicker store. */
  private SimulatedLink link(double neighboursEpoch) {
    var link = new SimulatedLink(1, 5);
    link.stateBytesASecond = 400;
    link.neighbourKeepsTime = neighbourKeepsTime;
    link.addNeighbour(neighboursEpoch);
    link.run(1);
    link.logBytesASecond = 4.5e6;
    link.answerTime = ANSWER_TIME;
    return link;
  }

  /** How much longer its records waited than they can on such a link with no logs. */
  private double neighboursDelay(SimulatedLink link, double epoch) {
    var control = link(epoch);
    control.logBytesASecond = 0;
    control.bytesASecond = link.bytesASecond;
    double longest = 0;
    for (int record = 0; record < 10; record++) {
      control.wakeNeighbour();
      control.run(3.33 * epoch);
      longest = Math.max(longest, control.longestNeighboursWait);
    }
    return link.longestNeighboursWait - longest;
  }

  @ParameterizedTest
  @CsvSource({
    "0.1, 4.5e6, 0.03, 0",
    "0.1, 4.5e6, 0.3, 0",
    "0.02, 4.5e6, 0.03, 0",
    "0.05, 2e7, 0.02, 0.03",
    "0.1, 1e8, 0.02, 0.03",
    "0.1, 1e8, 0.05, 0.1"
  })
  void anIdleNeighbourHoldsBackNoLogs(
      double neighboursEpoch, double rate, double answerTime, double answerSpread) {
    var link = new SimulatedLink(1, 5);
    link.logBytesASecond = rate;
    link.answerTime = answerTime;
    link.answerSpread = answerSpread;
    link.neighbourKeepsTime = neighbourKeepsTime;
    link.addNeighbour(neighboursEpoch);

    link.run(40);

    assertThat(link.logsBehind()).isLessThan(1);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.03, 0.15, 0.3})
  void norDoesOneThatHasKnownAQuickerStore(double answerTime) {
    var link = link(0.1);
    link.answerTime = answerTime;

    link.run(60);

    assertThat(link.logsBehind()).isLessThan(2);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1, 3})
  void norDoesOneThatHasARecordNowAndThen(double secondsBetween) {
    var link = link(0.1);

    for (int record = 0; record < 40; record++) {
      link.wakeNeighbour();
      link.run(secondsBetween);
    }

    assertThat(link.logsBehind()).isLessThan(1);
  }

  @Test
  void aPauseEndsOnceTheNeighbourThatItWasForIsIdle() {
    var link = link(0.1);
    link.run(5);
    link.answerTime = 0.2;
    link.wakeNeighbour();
    link.run(0.5);

    link.answerTime = ANSWER_TIME;
    link.run(3);

    assertThat(link.logsBehind()).isLessThan(1);
  }

  static Stream<Arguments> epochsAndLinks() {
    List<Arguments> all = new ArrayList<>();
    for (double epoch : new double[] {0.1, 0.5}) {
      for (double narrowed : new double[] {2.25e5, 5e5, 1.5e6, 4e6}) {
        all.add(arguments(epoch, narrowed, true));
        all.add(arguments(epoch, narrowed, false));
      }
    }
    return all.stream();
  }

  @ParameterizedTest
  @MethodSource("epochsAndLinks")
  void aNeighbourThatWakesOnANarrowLinkIsNotDelayedByTwoEpochs(
      double epoch, double narrowed, boolean inOrder) {
    var link = link(epoch);
    link.inOrder = inOrder;
    link.run(10);
    link.bytesASecond = narrowed;
    link.run(15);

    for (int record = 0; record < 10; record++) {
      link.wakeNeighbour();
      link.run(3.33);

      assertThat(neighboursDelay(link, epoch)).isLessThan(2 * epoch);
    }
  }

  @ParameterizedTest
  @MethodSource("epochsAndLinks")
  void aNeighbourThatIsBusyAgainIsNotDelayedByTwoEpochsAsTheLinkNarrows(
      double epoch, double narrowed, boolean inOrder) {
    var link = link(epoch);
    link.inOrder = inOrder;
    link.run(10);

    for (int record = 0; record < 50; record++) {
      link.wakeNeighbour();
      link.bytesASecond = record > 0 ? narrowed : link.bytesASecond;
      link.run(epoch);

      assertThat(neighboursDelay(link, epoch)).isLessThan(2 * epoch);
    }
  }

  @Test
  void aNeighbourThatWakesJustAfterTheLinkNarrowsWaitsForTheLogsThatItHolds() {
    var link = link(0.1);
    link.run(10);
    link.bytesASecond = 2.25e5;
    link.run(0.1);

    link.wakeNeighbour();
    link.run(15);

    double delay = neighboursDelay(link, 0.1);
    KnownBug.breaks(() -> assertThat(delay).isLessThan(2 * 0.1));
  }
}
