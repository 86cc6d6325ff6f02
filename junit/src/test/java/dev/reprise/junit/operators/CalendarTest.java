package dev.reprise.junit.operators;

import static java.time.temporal.ChronoUnit.DAYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Windows that are the days of a time zone. */
class CalendarTest {
  private static final ZoneId PARIS = ZoneId.of("Europe/Paris");
  private static final Instant NEW_YEAR = Instant.parse("2026-12-31T23:00:00Z");

  record Day(LocalDate date, long hours) {}

  private static LocalDate dateOf(long millis) {
    return LocalDate.ofInstant(Instant.ofEpochMilli(millis), PARIS);
  }

  private static PipelineDefinition days(ZoneId zone) {
    return pipeline -> {
      Flow<Instant> hours =
          pipeline.read("in", Instant.class).eventTime(Instant::toEpochMilli, Duration.ofDays(400));
      hours
          .keyBy(_ -> "all")
          .window(Windows.calendar(DAYS, zone))
          .allowLateness(Duration.ofHours(30))
          .aggregate(
              "days",
              Day.class,
              Aggregate.count(),
              (_, window, count) -> new Day(dateOf(window.start()), count))
          .writeTo("days");
      hours
          .keyBy(_ -> "all")
          .join(
              hours.filter(it -> it.atZone(PARIS).getHour() == 12).keyBy(_ -> "all"),
              Windows.calendar(DAYS, zone))
          .inner(
              "noons",
              Boolean.class,
              (hour, noon) -> dateOf(hour.toEpochMilli()).equals(dateOf(noon.toEpochMilli())))
          .writeTo("sameDay");
    };
  }

  private static List<Instant> hours(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(hour -> NEW_YEAR.plus(Duration.ofHours(hour)))
        .toList();
  }

  @Test
  void aDayHasTheHoursThatItsClocksGiveIt() {
    int first = 70 * 24;
    try (var test = TestPipeline.of(() -> days(PARIS))) {
      // So many days are open at once that they move to a tree.
      test.send("in", 0, hours(first, first + 40 * 24 - 1))
          .send("in", 0, hours(303 * 24 - 1, 304 * 24))
          .finish();

      assertThat(test.output("days", Day.class))
          .hasSize(41)
          .filteredOn(day -> day.hours != 24)
          .containsExactlyInAnyOrder(
              new Day(LocalDate.of(2027, 3, 28), 23), new Day(LocalDate.of(2027, 10, 31), 25));
      assertThat(test.output("sameDay", Boolean.class))
          .hasSize(40 * 24 - 1 + 25)
          .containsOnly(true);
    }
  }

  @Test
  void aDayTakesLateRecordsForAsLongAsIsAllowed() {
    try (var test = TestPipeline.of(() -> days(PARIS))) {
      test.send("in", 0, hours(0, 1))
          .advanceWatermark("in", hours(53, 54).getFirst().toEpochMilli())
          .run();
      test.send("in", 0, hours(1, 2))
          .advanceWatermark("in", hours(54, 55).getFirst().toEpochMilli())
          .run();
      test.send("in", 0, hours(2, 3)).finish();

      assertThat(test.output("days", Day.class)).extracting(Day::hours).containsExactly(1L, 2L);
    }
  }

  @Test
  void stateIsNotCarriedToAnotherZone() {
    try (var test = TestPipeline.of(() -> days(PARIS))) {
      test.send("in", 0, hours(0, 1)).upgrade(() -> days(PARIS));

      assertThatThrownBy(() -> test.upgrade(() -> days(ZoneId.of("UTC"))))
          .hasMessageContaining("DAYS in Europe/Paris");
    }
  }

  @Test
  void daysBefore1970StartAtMidnightToo() {
    ZoneId zone = ZoneId.of("America/New_York");
    PipelineDefinition starts =
        pipeline ->
            pipeline
                .read("in", Instant.class)
                .eventTime(Instant::toEpochMilli, Duration.ZERO)
                .keyBy(_ -> "all")
                .window(Windows.calendar(DAYS, zone))
                .aggregate("days", Long.class, Aggregate.count(), (_, window, _) -> window.start())
                .writeTo("out");
    List<Instant> midnights =
        Stream.of("1850-03-01", "1944-01-10", "1969-07-20", "1969-12-31", "1970-07-01")
            .map(day -> LocalDate.parse(day).atStartOfDay(zone).toInstant())
            .toList();
    try (var test = TestPipeline.of(() -> starts)) {
      test.send("in", 0, midnights.stream().map(it -> it.plusSeconds(60)).toList());
      assertThat(test.finish().output("out", Long.class))
          .isEqualTo(midnights.stream().map(Instant::toEpochMilli).toList());
    }
  }
}
