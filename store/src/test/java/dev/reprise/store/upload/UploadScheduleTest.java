package dev.reprise.store.upload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.reprise.fixtures.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bugs that uploads have had, on a simulated link. Epochs last 2 s unless a test says not. */
class UploadScheduleTest {
  private static final double EPOCH = 2;

  private static SimulatedLink link(int nodes, double logBytesASecond, double answerTime) {
    var link = new SimulatedLink(nodes, EPOCH);
    link.logBytesASecond = logBytesASecond;
    link.answerTime = answerTime;
    return link;
  }

  /** How much longer a record waits than with no logs, whenever in an epoch the trouble begins. */
  private static double delay(Supplier<SimulatedLink> links, Consumer<SimulatedLink> trouble) {
    SimulatedLink control = links.get();
    control.logBytesASecond = 0;
    double longest = 0;
    for (double phase : new double[] {0.1, 0.7, 1.3, 1.9}) {
      longest = Math.max(longest, longestWait(links.get(), phase, trouble));
    }
    return longest - longestWait(control, 0, trouble);
  }

  private static double longestWait(
      SimulatedLink link, double phase, Consumer<SimulatedLink> trouble) {
    link.run(4 * EPOCH + phase);
    trouble.accept(link);
    link.run(15 * EPOCH);
    return link.longestWait;
  }

  @ParameterizedTest
  @CsvSource({"true, 0.004", "true, 0.04", "false, 0.004"})
  void logsThatASharedLinkHasAcceptedDelayNoRecordByTwoEpochs(boolean inOrder, double answerTime) {
    double delay =
        delay(
            () -> link(3, 1.5e6, answerTime),
            link -> {
              link.inOrder = inOrder;
              link.bytesASecond = 200_000;
            });

    assertThat(delay).isLessThan(2 * EPOCH);
  }

  @ParameterizedTest
  @CsvSource({"3, 0.5, 6e5", "4, 0.5, 6e5", "2, 0.2, 6e5", "3, 0.2, 6e5", "4, 0.5, 1.25e6"})
  void nodesThatPauseAtDifferentTimesDoNotTakeEachOthersLogsForASlowStore(
      int requests, double share, double bytesASecond) {
    var link = link(3, 2.5e6, 0.004);
    link.nextNodesShare = share;
    link.commitRequests = requests;
    link.run(10);
    link.bytesASecond = bytesASecond;
    link.run(20);

    link.run(30);

    assertThat(link.longestWait).isLessThan(2 * EPOCH);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.004, 0.1, 0.2, 0.3})
  void nearOrFarTheLogsOfAPipelineThatWritesLittleDelayNoRecordByTwoEpochs(double answerTime) {
    assertThat(delay(() -> link(1, 4.5e6, answerTime), link -> link.bytesASecond = 200_000))
        .isLessThan(2 * EPOCH);
  }

  static Stream<Arguments> epochsAndLinks() {
    List<Arguments> all = new ArrayList<>();
    for (double epoch : new double[] {0.1, 0.25, 0.5, 1, 2}) {
      for (double[] times : new double[][] {{0.004, 0.004}, {0.06, 0.06}, {0.3, 0.02}}) {
        for (double narrowed : new double[] {2e5, 5e5, 1.5e6}) {
          all.add(arguments(epoch, times[0], times[1], narrowed, true));
          all.add(arguments(epoch, times[0], times[1], narrowed, false));
        }
      }
    }
    return all.stream();
  }

  @ParameterizedTest
  @MethodSource("epochsAndLinks")
  void logsDelayNoRecordByTwoEpochsHoweverShortThoseAre(
      double epoch, double writeTime, double readTime, double narrowed, boolean inOrder) {
    Supplier<SimulatedLink> links =
        () -> {
          var link = new SimulatedLink(1, epoch);
          link.logBytesASecond = 4e6;
          link.answerTime = writeTime;
          link.readTime = readTime;
          link.inOrder = inOrder;
          link.barrierTime = 0.01;
          link.commitRequests = 2;
          return link;
        };

    Consumer<SimulatedLink> trouble = link -> link.bytesASecond = narrowed;
    SimulatedLink control = links.get();
    control.logBytesASecond = 0;

    // An epoch lasts until the one before it has committed, and its records wait for both.
    double lasts = Math.max(epoch, longestWait(control, 0, trouble) / 2);
    assertThat(delay(links, trouble)).isLessThan(2 * lasts);
  }

  @ParameterizedTest
  @CsvSource({"2, 6e6, 0.3, 0.02", "2, 2e7, 0.4, 0.02", "0.5, 2e7, 0.1, 0.02"})
  void heavyLogsKeepUpWithSlowWritesIfReadsAreQuick(
      double epoch, double rate, double writeTime, double readTime) {
    var link = new SimulatedLink(1, epoch);
    link.logBytesASecond = rate;
    link.answerTime = writeTime;
    link.readTime = readTime;

    link.run(40);

    assertThat(link.logsBehind()).isLessThan(1);
  }

  @Test
  void logsThatFitInTheWindowCostNoReads() {
    var link = link(1, 1e6, 0.1);

    link.run(20);

    assertThat(link.logsBehind()).isLessThan(1);
    assertThat(link.receipts).isZero();
  }

  @Test
  void aFastLinkMayBecomeThirtyTimesSlower() {
    assertThat(delay(() -> link(1, 3e8, 0.05), link -> link.bytesASecond = 1e7))
        .isLessThan(2 * EPOCH);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBacklogOfLogsGetsWhatCheckpointsLeaveAndNoMore(boolean inOrder) {
    var link = link(3, 1.5e6, 0.004);
    link.inOrder = inOrder;
    link.stateBytesASecond = 2.4e6;
    link.run(10);

    link.bytesASecond = 9.5e6;
    link.run(60);

    assertThat(link.longestWait).isLessThan(3 * EPOCH);
    assertThat(link.logBytesLanded / 60.0).isGreaterThan(0.8 * (9.5e6 - 3 * 2.4e6));
  }

  @ParameterizedTest
  @CsvSource({"0.004, 0.4", "0.004, 0.8", "0.004, 1.1", "1.1, 1.1"})
  void slowWritesAreNotTakenForANarrowLink(double before, double after) {
    var link = link(1, 750_000, before);
    link.readTime = 0.1;
    link.run(10);

    link.answerTime = after;
    link.run(40);

    assertThat(link.logsBehind()).isLessThan(2 * EPOCH);
  }

  @ParameterizedTest
  @CsvSource({
    "0.004, 0.4, 1, 750000",
    "0.004, 0.8, 1, 375000",
    "0.004, 0.8, 2, 375000",
    "0.004, 0.8, 3, 375000",
    "0.004, 1.1, 2, 375000",
    "1.1, 1.1, 3, 750000"
  })
  void slowAnswersAreNotTakenForANarrowLink(
      double before, double after, int commitRequests, double rate) {
    var link = link(1, rate, before);
    link.commitRequests = commitRequests;
    link.run(10);

    link.answerTime = after;
    link.run(40);

    assertThat(link.logsBehind()).isLessThan(2 * EPOCH);
  }

  @ParameterizedTest
  @CsvSource({"0.4, NaN", "0.4, 0.1", "0.8, 0.1"})
  void aNeighboursOldCommitDoesNotKeepSlowAnswersFromBeingLearnt(
      double answerTime, double readTime) {
    assertThat(logsBehindBesideAnOldCommit(answerTime, readTime)).isLessThan(2 * EPOCH);
  }

  private static double logsBehindBesideAnOldCommit(double answerTime, double readTime) {
    var link = link(1, 750_000, 0.004);
    link.readTime = readTime;
    link.addIdleNeighbour(0.05);
    link.run(10);

    link.answerTime = answerTime;
    link.run(40);

    return link.logsBehind();
  }

  @ParameterizedTest
  @CsvSource({"1e6, 1.5e6, false", "1e4, 1.5e6, false", "1e4, 3e8, false", "1e4, 1.5e6, true"})
  void aNeighbourThatIsStuckAtABarrierDoesNotKeepLogsFromTheStore(
      double stateBytesASecond, double logBytesASecond, boolean inputEnds) {
    var link = link(1, logBytesASecond, 0.03);
    link.stateBytesASecond = stateBytesASecond;
    link.run(10);
    link.addBlockedNeighbour();
    link.run(5);
    link.bytesASecond = 1_000;
    link.run(6);

    link.bytesASecond = 1e9;
    link.idle = inputEnds;
    link.run(60);

    assertThat(link.logsBehind()).isLessThan(EPOCH);
  }

  @Test
  void heavyLogsFallBehindIfEveryRequestTakesAFifthOfAnEpoch() {
    var link = link(1, 2e7, EPOCH / 5);

    link.run(60);

    KnownBug.breaks(() -> assertThat(link.logsBehind()).isLessThan(2 * EPOCH));
  }

  /** Release 0.7.0 kept up in each of these, with more in the link than the promise allows. */
  @ParameterizedTest
  @CsvSource({"0.05, 2e7, 0.02, 0.03", "0.5, 2e7, 0.02, 0.03", "1, 2e7, 0.05, 0.1"})
  void heavyLogsOfShortEpochsFallBehindIfReadsAreAsSlowAsWrites(
      double epoch, double rate, double answerTime, double answerSpread) {
    var link = new SimulatedLink(1, epoch);
    link.logBytesASecond = rate;
    link.answerTime = answerTime;
    link.answerSpread = answerSpread;
    link.connectionBytesASecond = 8e7;

    link.run(60);

    KnownBug.breaks(() -> assertThat(link.logsBehind()).isLessThan(1));
  }

  /** So it did in these. */
  @ParameterizedTest
  @CsvSource({"0.004, 0.8", "0.004, 1.1", "1.1, 1.1"})
  void lighterLogsFallBehindIfEveryRequestTakesHalfAnEpoch(double before, double after) {
    var link = link(1, 750_000, before);
    link.run(10);

    link.answerTime = after;
    link.run(40);

    KnownBug.breaks(() -> assertThat(link.logsBehind()).isLessThan(2 * EPOCH));
  }

  /** And in these two. */
  @Test
  void theyAlsoDoBesideANeighboursOldCommit() {
    double behind = logsBehindBesideAnOldCommit(0.8, Double.NaN);

    KnownBug.breaks(() -> assertThat(behind).isLessThan(2 * EPOCH));
  }

  @Test
  void theyAlsoDoIfCommitsWaitBehindAnotherSlowWrite() {
    double behind = logsBehindIfCommitsWait(1.1);

    KnownBug.breaks(() -> assertThat(behind).isLessThan(2 * EPOCH));
  }

  @Test
  void commitsThatWaitBehindAnotherSlowWriteAreNotLate() {
    assertThat(logsBehindIfCommitsWait(0.1)).isLessThan(2 * EPOCH);
  }

  private static double logsBehindIfCommitsWait(double readTime) {
    var link = link(1, 750_000, 1.1);
    link.readTime = readTime;

    for (int turn = 0; turn < 8; turn++) {
      link.barrierTime = turn % 2 * 1.1;
      link.run(5);
    }

    return link.logsBehind();
  }

  @ParameterizedTest
  @CsvSource({"1.5e6, 0.03", "2e7, 0.05", "3e8, 0.004", "3e8, 0.1"})
  void logsKeepUpInFewObjectsAndWithNoMoreInFlightThanTheyNeed(double rate, double answerTime) {
    var link = link(1, rate, answerTime);
    link.run(20);

    link.run(10);

    assertThat(link.logsBehind()).isLessThan(1);
    assertThat(link.logObjects).isLessThan(600);
    assertThat((double) link.mostLogBytesInFlight).isLessThan(3 * rate * (answerTime + 0.02));
  }

  @Test
  void aLongerEpochLetsLogsKeepUpWithAStoreThatIsFarAway() {
    var link = new SimulatedLink(1, 10);
    link.logBytesASecond = 1e8;
    link.answerTime = 0.3;

    link.run(60);

    assertThat(link.logsBehind()).isLessThan(1);
  }

  @Test
  void logsThatAreSmallerThanStateMakeOneObjectAnEpoch() {
    var link = link(1, 1e6, 0.05);
    link.stateBytesASecond = 2e6;
    link.run(9);

    link.run(10 * EPOCH);

    assertThat(link.logObjects).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(doubles = {2.5, 60})
  void commitsThatAreLateForReasonsOfTheirOwnCostNoLogs(double barrierTime) {
    var link = link(1, 5e6, 0.01);
    link.run(10);

    link.barrierTime = barrierTime;
    link.run(40);

    assertThat(link.logsBehind()).isLessThan(1);
    assertThat(link.aborts).isZero();
  }

  @Test
  void logsCatchUpSoonAfterAStall() {
    var link = link(3, 1.5e6, 0.02);
    link.run(10);
    link.bytesASecond = 0;
    link.run(20);

    link.bytesASecond = 1e9;
    link.run(2 * EPOCH);

    assertThat(link.logsBehind()).isLessThan(1);
  }

  @ParameterizedTest
  @CsvSource({"true, 1e4", "true, 2e5", "true, 2e6", "false, 2e5", "false, 2e6"})
  void writesThatStillHangAfterACutHoldBackNoLogsOfTheNextAttempt(
      boolean logsWithdrawn, double stateBytesASecond) {
    var link = link(1, 150_000, 0.02);
    link.stateBytesASecond = stateBytesASecond;
    link.run(11);
    link.bytesASecond = 0;
    link.run(6);
    link.hangAndRestart(logsWithdrawn);

    link.bytesASecond = 1e9;
    link.run(1.5 * EPOCH);

    assertThat(link.logsBehind()).isZero();
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 1.6, 2, 2.4})
  void aLinkThatNarrowsWhileLogsCatchUpDelaysNoRecordByTwoEpochs(double secondsOfRoom) {
    var link = link(1, 4e6, 0.035);
    link.run(10);
    link.bytesASecond = 0;
    link.run(10);
    link.bytesASecond = 1e9;
    link.run(secondsOfRoom);

    link.bytesASecond = link.logBytesASecond / 20;
    link.run(15 * EPOCH);

    assertThat(link.longestWait).isLessThan(3 * EPOCH);
  }

  @Test
  void aBacklogDrainsAtFullSpeedThoughNoMoreIsLogged() {
    var link = link(1, 2e7, 0.05);
    link.run(10);
    link.bytesASecond = 0;
    link.run(20);

    link.bytesASecond = 1e9;
    link.stopTasks();
    link.run(15);

    assertThat(link.logsBehind()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "0.05, 5e5, 0.02, 0.03, 0.02",
    "0.25, 2e7, 0.02, 0.03, 0.008",
    "0.5, 2e7, 0.02, 0.03, 0.02",
    "1, 2e7, 0.05, 0.1, 0.05",
    "1, 2e7, 0.02, 0.03, NaN",
    "1, 1e8, 0.02, 0.03, NaN",
    "2, 1e8, 0.05, 0.1, NaN"
  })
  void logsKeepUpWithAStoreWhoseAnswersVaryAndWhoseConnectionsAreSlow(
      double epoch, double rate, double answerTime, double answerSpread, double readTime) {
    var link = new SimulatedLink(1, epoch);
    link.logBytesASecond = rate;
    link.answerTime = answerTime;
    link.answerSpread = answerSpread;
    link.readTime = readTime;
    link.connectionBytesASecond = 8e7;

    link.run(60);

    assertThat(link.logsBehind()).isLessThan(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPauseEndsThoughNoCommitComes(boolean tasksStop) {
    var link = link(1, 1.5e6, 0.1);
    link.run(10);
    link.bytesASecond = 0;
    link.run(10);

    link.bytesASecond = 1e9;
    link.idle = true;
    if (tasksStop) {
      link.stopTasks();
    }
    link.run(tasksStop ? 2 * EPOCH : 3 * EPOCH);

    assertThat(link.logsBehind()).isZero();
  }

  @Test
  void logsBeyondTheSafeBytesAreAbortedWhereThatClearsTheLink() {
    var link = link(1, 1e8, 0.1);
    link.inOrder = false;
    link.stateBytesASecond = 400_000;
    link.run(15);

    link.bytesASecond = 1e6;
    link.run(20);

    assertThat(link.aborts).isPositive();
    assertThat(link.longestWait).isLessThan(3 * EPOCH);
  }
}
