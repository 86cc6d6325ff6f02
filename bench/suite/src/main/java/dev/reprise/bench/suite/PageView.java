package dev.reprise.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;

/**
 * An event of the topic of clicks. One in twenty repeats a recent one.
 *
 * @param original the number of the event that this is, or repeats
 */
record PageView(
    int original,
    String id,
    int user,
    long time,
    String url,
    String referrer,
    String device,
    String country,
    int dwellMillis) {
  static final String TOPIC = "clicks";

  private static final List<String> PAGES =
      List.of("product", "product", "product", "search", "category", "checkout");
  private static final List<String> DEVICES = List.of("android", "iphone", "desktop");
  private static final int RECENT = 4096;

  static PageView of(long seed, int event) {
    int earlier = mayRepeat(seed, event);
    int original = mayRepeat(seed, earlier) == earlier ? earlier : event;
    var draws = new Draws(seed, original);
    return new PageView(
        original,
        draws.id(original),
        draws.user,
        draws.time,
        "/" + draws.oneOf(PAGES) + "/" + Integer.toString(draws.skewed(50_000) * 7919, 36),
        draws.below(2) == 0 ? "null" : "\"https://site" + draws.skewed(500) + ".example/\"",
        draws.oneOf(DEVICES),
        draws.oneOf(Draws.COUNTRIES),
        draws.skewed(60_000));
  }

  private static int mayRepeat(long seed, int event) {
    var draws = new Draws(~seed, event);
    return event > RECENT && draws.below(19) == 0 ? event - 1 - draws.below(RECENT) : event;
  }

  byte[] json() {
    return (opening()
            + ",\"referrer\":"
            + referrer
            + ",\"device\":\""
            + device
            + "\",\"country\":\""
            + country
            + "\",\"ts\":"
            + time
            + ",\"dwellMs\":"
            + dwellMillis
            + "}")
        .getBytes(UTF_8);
  }

  private String opening() {
    return "{\"eventId\":\""
        + id
        + "\",\"userId\":\""
        + Draws.userId(user)
        + "\",\"url\":\""
        + url
        + "\"";
  }
}
