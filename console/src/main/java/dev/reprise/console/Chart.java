package dev.reprise.console;

import static java.util.Objects.requireNonNull;

import dev.reprise.protocol.Reply;
import dev.reprise.replay.bundle.Plurals;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.DoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * One quantity of a pipeline over time, as a line in a box of 360 by 100.
 *
 * @param points in the form that SVG's polyline takes
 */
record Chart(String title, String latest, String top, String points, String from, String to) {
  private static final int WIDTH = 360;
  private static final int HEIGHT = 100;

  /** Of the rate, the backlog and the freshness, as far as each is known. */
  static List<Chart> of(List<Reply.Trend.Point> trend, boolean ageOmitsBacklog) {
    return Stream.of(
            of("Input", trend, Reply.Trend.Point::inputPerSecond, QuantityText::rate),
            of(
                "Backlog",
                trend.stream().filter(it -> it.backlogRecords() != null).toList(),
                it -> requireNonNull(it.backlogRecords()),
                records -> Plurals.of((long) records, "record")),
            of(
                ageOmitsBacklog ? "Age of output, without the backlog" : "Age of output",
                trend,
                Reply.Trend.Point::outputAgeMillis,
                Chart::age))
        .flatMap(Optional::stream)
        .toList();
  }

  private static Optional<Chart> of(
      String title,
      List<Reply.Trend.Point> trend,
      ToDoubleFunction<Reply.Trend.Point> value,
      DoubleFunction<String> words) {
    if (trend.isEmpty()) {
      return Optional.empty();
    }
    long from = trend.getFirst().atMillis();
    long to = trend.getLast().atMillis();
    double top = trend.stream().mapToDouble(value).max().orElseThrow();
    var points = new StringJoiner(" ");
    for (Reply.Trend.Point point : trend) {
      long x = WIDTH * (point.atMillis() - from) / Math.max(1, to - from);
      long y = HEIGHT - (top == 0 ? 0 : Math.round(HEIGHT * value.applyAsDouble(point) / top));
      points.add(x + "," + y);
    }
    return Optional.of(
        new Chart(
            title,
            words.apply(value.applyAsDouble(trend.getLast())),
            words.apply(top),
            points.toString(),
            QuantityText.time(from),
            QuantityText.time(to)));
  }

  private static String age(double millis) {
    return millis < 2_000 ? (long) millis + " ms" : QuantityText.length((long) millis);
  }
}
