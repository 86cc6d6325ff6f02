package dev.reprise.bench.ordinary;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A page view. Like the other classes here it is mutable, as a Flink team would write it. */
@SuppressWarnings("NullAway.Init") // The decoder fills it in.
public class Click {
  public String eventId;
  public String userId;
  public String url;
  public @Nullable String referrer;
  public String device;
  public String country;
  public long ts;
  public int dwellMs;

  public Click clean() {
    country = country.toUpperCase(Locale.ROOT);
    return this;
  }
}
