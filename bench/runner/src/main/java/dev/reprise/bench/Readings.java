package dev.reprise.bench;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.IntUnaryOperator;

/** Appends input for the profiles pipeline, and knows what its output must be. */
final class Readings {
  private static final int HOT_SENSORS = 1000;
  private static final long DAY_MILLIS = 86_400_000;

  /** The sum of the first 128 odd numbers. */
  private static final long PROFILE_WEIGHT = 128 * 128;

  private final Path file;
  private final int[] counts;
  private final long[] sums;
  private final SplittableRandom random = new SplittableRandom(1);
  private volatile long lines;

  Readings(Path folder, int sensors) throws IOException {
    file = Files.createDirectories(folder).resolve("readings.jsonl");
    counts = new int[sensors];
    sums = new long[sensors];
  }

  long lines() {
    return lines;
  }

  void addOneForEachSensor() throws IOException {
    add(counts.length, i -> i);
  }

  /** Half go to a thousand sensors, by Zipf's law, and half to any sensor. */
  void addSkewed(int count) throws IOException {
    add(
        count,
        i ->
            i % 2 == 0
                ? (int) Math.pow(HOT_SENSORS, random.nextDouble()) - 1
                : random.nextInt(counts.length));
  }

  private synchronized void add(int count, IntUnaryOperator sensors) throws IOException {
    try (var out = Files.newBufferedWriter(file, CREATE, APPEND)) {
      for (int i = 0; i < count; i++) {
        int sensor = sensors.applyAsInt(i);
        long value = random.nextInt();
        counts[sensor]++;
        sums[sensor] += value;
        out.write("{\"sensor\":" + sensor + ",\"time\":0,\"value\":" + value + "}\n");
      }
    }
    lines += count;
  }

  synchronized void endTheDay() throws IOException {
    Files.writeString(
        file, "{\"sensor\":-1,\"time\":" + 2 * DAY_MILLIS + ",\"value\":0}\n", APPEND);
  }

  /** Checks one line of output, which must be its sensor's only one. */
  synchronized void check(String line) throws IOException {
    JsonNode day = Json.MAPPER.readTree(line);
    int sensor = day.path("sensor").asInt();
    if (day.path("readings").asLong() != counts[sensor]
        || day.path("sum").asLong() != sums[sensor] * PROFILE_WEIGHT) {
      throw new IOException("wrong or repeated output: " + line);
    }
    counts[sensor] = -1;
  }
}
