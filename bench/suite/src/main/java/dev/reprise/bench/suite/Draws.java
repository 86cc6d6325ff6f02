package dev.reprise.bench.suite;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;

/** The random choices of one event, which depend only on the seed and the event's number. */
final class Draws {
  static final long START = 1_700_000_000_000L;
  static final int EVENTS_A_MILLI = 10;
  static final int DISORDER_MILLIS = 2000;

  /** How many users are active at once. A new one comes each millisecond. */
  static final int ACTIVE_USERS = 20_000;

  static final List<String> COUNTRIES =
      List.of("us", "us", "us", "gb", "de", "fr", "in", "br", "jp", "ca");

  final long time;
  final int user;
  private final RandomGenerator random;

  Draws(long seed, int event) {
    random = new SplittableRandom(mix(mix(seed) + event));
    time = START + event / EVENTS_A_MILLI - below(DISORDER_MILLIS);
    user = event / EVENTS_A_MILLI + below(ACTIVE_USERS);
  }

  static long mix(long number) {
    return new SplittableRandom(number).nextLong();
  }

  static String userId(int user) {
    return "u" + Long.toHexString((user * 0x9E3779B97F4A7C15L) >>> 20);
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  /** A number from 1 up to the bound, of which the small ones are far more common. */
  int skewed(int bound) {
    return (int) Math.pow(bound, random.nextDouble());
  }

  String oneOf(List<String> all) {
    return all.get(below(all.size()));
  }

  /** A random id, from which {@link #eventOf} gets the event's number back. */
  String id(int event) {
    long high = random.nextLong();
    return new UUID(high, mix(high) ^ event).toString();
  }

  static long eventOf(String id) {
    UUID uuid = UUID.fromString(id);
    return uuid.getLeastSignificantBits() ^ mix(uuid.getMostSignificantBits());
  }
}
