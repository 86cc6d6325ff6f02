package dev.reprise.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeParserTest {
  private static final Clock CLOCK =
      Clock.fixed(Instant.parse("2027-01-05T04:00:00Z"), ZoneId.of("Europe/Paris"));

  @ParameterizedTest
  @CsvSource({
    "now, 2027-01-05T04:00:00Z",
    "20m ago, 2027-01-05T03:40:00Z",
    "1h 20m ago, 2027-01-05T02:40:00Z",
    "20 minutes ago, 2027-01-05T03:40:00Z",
    "3am Europe/London, 2027-01-05T03:00:00Z",
    "12:30 am, 2027-01-04T23:30:00Z",
    "3:00 America/New_York, 2027-01-04T08:00:00Z",
    "yesterday 03:00, 2027-01-04T02:00:00Z",
    "05:02, 2027-01-05T04:02:00Z",
    "05:11, 2027-01-04T04:11:00Z",
    "00:01 -04:05, 2027-01-05T04:06:00Z",
    "2d ago, 2027-01-03T04:00:00Z",
    "3:00, 2027-01-05T02:00:00Z",
    "23:30:15, 2027-01-04T22:30:15Z",
    "03:00 Europe/London, 2027-01-05T03:00:00Z",
    "2027-01-02 03:00, 2027-01-02T02:00:00Z",
    "2027-01-02T03:00:00.250Z, 2027-01-02T03:00:00.250Z",
    "2027-01-02T03:00+05:30, 2027-01-01T21:30:00Z"
  })
  void readsTimesAsPeopleTypeThem(String typed, Instant meant) {
    assertThat(TimeParser.parse(typed, CLOCK)).isEqualTo(meant);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "yesterday",
        "25:00",
        "13pm",
        "3",
        "2 months ago",
        "03:00 Atlantis",
        "2027-13-01 03:00"
      })
  void refusesAnythingElseWithExamples(String typed) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TimeParser.parse(typed, CLOCK))
        .withMessageContaining("20m ago");
  }
}
