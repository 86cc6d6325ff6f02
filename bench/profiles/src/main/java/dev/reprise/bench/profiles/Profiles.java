package dev.reprise.bench.profiles;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Keeps a kilobyte for each sensor and day. Word {@code i} of it is the sum of the day's readings
 * times {@code 2i + 1}, so the sum of all words follows from the input, and shows any lost byte.
 */
public final class Profiles implements PipelineDefinition {
  private static final int WORDS = 128;

  record Reading(long sensor, long time, long value) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Profile(byte[] words) {
    static Profile of(Reading reading) {
      var words = ByteBuffer.allocate(8 * WORDS);
      for (long i = 0; i < WORDS; i++) {
        words.putLong(reading.value * (2 * i + 1));
      }
      return new Profile(words.array());
    }

    Profile plus(Profile other) {
      var sums = ByteBuffer.allocate(8 * WORDS);
      var mine = ByteBuffer.wrap(words);
      var theirs = ByteBuffer.wrap(other.words);
      while (sums.hasRemaining()) {
        sums.putLong(mine.getLong() + theirs.getLong());
      }
      return new Profile(sums.array());
    }

    long sum() {
      long sum = 0;
      for (var all = ByteBuffer.wrap(words); all.hasRemaining(); ) {
        sum += all.getLong();
      }
      return sum;
    }
  }

  record Day(long sensor, long readings, long sum) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("readings", Reading.class)
        .eventTime(Reading::time, Duration.ofSeconds(1))
        .keyBy(Long.class, Reading::sensor)
        .window(Windows.tumbling(Duration.ofDays(1)))
        .aggregate(
            "profiles",
            Day.class,
            Aggregate.count(),
            new Aggregate<>(Profile.class, Profile::of, Profile::plus),
            (sensor, _, count, profile) -> new Day(sensor, count, profile.sum()))
        .writeTo("days");
  }
}
