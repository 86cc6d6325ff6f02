package dev.reprise.bench.traffic;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * How fast scans arrive. Its file has lines of a time of day in epoch milliseconds and a speed,
 * which holds from then on: at 1, event time passes as fast as real time. Until the first, no scan
 * arrives.
 */
public record Pace(List<Step> steps) {
  public record Step(long fromMillis, double speed) {}

  public static Pace read(Path file) throws IOException {
    return new Pace(
        (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
            .stream()
                .map(line -> line.split(" ", 2))
                .map(words -> new Step(Long.parseLong(words[0]), Double.parseDouble(words[1])))
                .toList());
  }

  /** The scans before this event time have arrived by that time of day. */
  public long arrived(long wallMillis) {
    double millis = 0;
    long until = wallMillis;
    for (Step step : steps.reversed()) {
      millis += step.speed * Math.max(0, until - step.fromMillis);
      until = Math.min(until, step.fromMillis);
    }
    return Traffic.START_MILLIS + (long) millis;
  }
}
