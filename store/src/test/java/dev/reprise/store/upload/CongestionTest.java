package dev.reprise.store.upload;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionTest {
  private static final long MILLI = 1_000_000;
  private static final long BYTES = 8 << 20;

  private final Congestion congestion = new Congestion(0);
  private long now;

  @Test
  void aStoreThatHasAlwaysBeenSlowIsNotCongested() {
    upload(10, 2000);
    assertThat(congestion.captures()).isEqualTo(Congestion.FIRST_CAPTURES);
  }

  @Test
  void aLargeUploadMayTakeLong() {
    upload(1, 100);
    assertThat(congestion.slow(BYTES, 1100 * MILLI)).isTrue();
    assertThat(congestion.slow(50 * BYTES, 6000 * MILLI)).isFalse();
  }

  @Test
  void captureBacksOffWhenUploadsSlowDownAndReturnsWhenTheyRecover() {
    upload(1, 20);
    upload(3, 1100);
    assertThat(congestion.captures()).isOne();
    upload(40, 20);
    assertThat(congestion.captures()).isEqualTo(Congestion.FIRST_CAPTURES);
  }

  @Test
  void slowSyncsAreNotCongestion() {
    upload(1, 5);
    upload(10, 600);
    assertThat(congestion.captures()).isEqualTo(Congestion.FIRST_CAPTURES);
  }

  @Test
  void oneStallCountsOnceHoweverManyUploadsItHits() {
    upload(1, 20);
    for (int i = 0; i < 8; i++) {
      congestion.landed(BYTES, now, now + 2000 * MILLI, 0);
    }
    assertThat(congestion.captures()).isEqualTo(Congestion.FIRST_CAPTURES / 2);
  }

  @Test
  void aStoreThatStaysSlowIsRelearnt() {
    upload(1, 20);
    upload(70, 1100);
    assertThat(congestion.captures()).isEqualTo(Congestion.FIRST_CAPTURES);
  }

  @Test
  void theWindowWidensWhileItIsFullAndUploadsArePrompt() {
    for (int i = 0; i < 200; i++) {
      congestion.landed(BYTES, now, now + 100 * MILLI, congestion.captures());
    }
    assertThat(congestion.captures()).isEqualTo(Congestion.MOST_CAPTURES);
    upload(1_000, 100);
    assertThat(congestion.captures()).isEqualTo(Congestion.FIRST_CAPTURES);
  }

  @Test
  void capturesThatWereHeldBackStartOneByOneAndAreSmallOnASlowLink() {
    congestion.restartCaptures();
    assertThat(congestion.captures()).isOne();
    congestion.captureLanded();
    assertThat(congestion.captures()).isEqualTo(2);
    upload(20, 1000);
    assertThat(congestion.briefBytes()).isBetween(BYTES / 5, BYTES / 3);
  }

  private void upload(int count, long millis) {
    for (int i = 0; i < count; i++) {
      congestion.landed(BYTES, now, now + millis * MILLI, 0);
      now += millis * MILLI;
    }
  }

  @Test
  void anAbortedLogIsNotTriedAgainWhileCheckpointsShowThatItCannotLand() {
    congestion.capturesAborted(BYTES, 0, 0);
    congestion.landed(40_000, 0, 800 * MILLI, 0);
    assertThat(congestion.holdsCaptures(5_000 * MILLI)).isTrue();
    assertThat(congestion.holdsCaptures(32_000 * MILLI)).isFalse();

    congestion.landed(40_000, 6_000 * MILLI, 6_020 * MILLI, 0);
    assertThat(congestion.holdsCaptures(6_020 * MILLI)).isFalse();
  }

  @Test
  void aCheckpointThatLandedBesideTheLogBeforeItsAbortShowsThatToo() {
    congestion.landed(40_000, 0, 900 * MILLI, 1);
    congestion.capturesAborted(BYTES, 0, 1_100 * MILLI);
    assertThat(congestion.holdsCaptures(5_000 * MILLI)).isTrue();

    congestion.landed(40_000, 6_000 * MILLI, 6_020 * MILLI, 0);
    assertThat(congestion.holdsCaptures(6_020 * MILLI)).isFalse();
  }

  @Test
  void aSmallLogIsNotSentAgainBeforeItsFirstTryCanHaveDrained() {
    congestion.landed(40_000, 0, 800 * MILLI, 1);
    congestion.capturesAborted(120_000, 0, 1_100 * MILLI);

    assertThat(congestion.holdsCaptures(4_000 * MILLI)).isTrue();
    assertThat(congestion.holdsCaptures(10_000 * MILLI)).isFalse();
  }

  @Test
  void aLongHoldEndsOnceACheckpointShowsThatTheLinkHasRoomAgain() {
    for (int abort = 0; abort < 4; abort++) {
      congestion.capturesAborted(120_000, 0, 0);
    }
    assertThat(congestion.holdsCaptures(2_000 * MILLI)).isTrue();

    congestion.landed(40_000, 2_000 * MILLI, 2_020 * MILLI, 0);

    assertThat(congestion.holdsCaptures(2_020 * MILLI)).isFalse();
  }

  @Test
  void logsThatCrawlLeaveMostOfTheLinkAlone() {
    congestion.captureCrawled(120_000, 0, 2_000 * MILLI);

    assertThat(congestion.holdsCaptures(7_000 * MILLI)).isTrue();
    assertThat(congestion.holdsCaptures(8_000 * MILLI)).isFalse();
  }

  @Test
  void aNodeThatIsLeavingHoldsItsLogsOnlyBriefly() {
    congestion.capturesAborted(BYTES, 0, 0);
    congestion.landed(40_000, 0, 800 * MILLI, 0);
    congestion.leaving();
    assertThat(congestion.holdsCaptures(900 * MILLI)).isTrue();
    assertThat(congestion.holdsCaptures(1_000 * MILLI)).isFalse();

    congestion.capturesAborted(BYTES, 1_000 * MILLI, 3_000 * MILLI);
    assertThat(congestion.holdsCaptures(4_000 * MILLI)).isFalse();
  }

  @Test
  void oneThatLandedBeforeTheLogBeganShowsNothing() {
    congestion.landed(40_000, 0, 900 * MILLI, 0);
    congestion.capturesAborted(BYTES, 1_000 * MILLI, 2_100 * MILLI);
    assertThat(congestion.holdsCaptures(3_200 * MILLI)).isFalse();
  }
}
