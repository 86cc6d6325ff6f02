package dev.reprise.connect.send;

import dev.reprise.api.connect.Address;
import dev.reprise.host.Durations;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The options of a {@code send://} URL.
 *
 * @param batch the most records in one call
 * @param timeout for each call, with the opening of its client
 * @param retries tries of a batch after the first, before the output reports the failure
 * @param pause before the first of those, which then doubles
 * @param refusedTo the folder in which refused records are set aside, if they are
 * @param forClient all other options
 */
record SendOptions(
    int batch,
    Duration timeout,
    int retries,
    Duration pause,
    @Nullable String refusedTo,
    Map<String, String> forClient) {

  static SendOptions of(Address address) {
    Map<String, String> rest = new LinkedHashMap<>(address.options());
    String time = "a time such as 200ms or 5s";
    String batch = take(rest, "batch", "[1-9]\\d{0,5}", "a number from 1 to 999999");
    String timeout = take(rest, "timeout", Durations.POSITIVE, time);
    String retries = take(rest, "retries", "\\d{1,2}", "a number from 0 to 99");
    String pause = take(rest, "pause", Durations.POSITIVE, time);
    return new SendOptions(
        Integer.parseInt(Objects.requireNonNullElse(batch, "500")),
        Durations.parse(Objects.requireNonNullElse(timeout, "10s")),
        Integer.parseInt(Objects.requireNonNullElse(retries, "3")),
        Durations.parse(Objects.requireNonNullElse(pause, "200ms")),
        take(
            rest,
            SendConnector.REFUSED_TO,
            "(/|file:|s3://).+",
            "an absolute path or s3://BUCKET/PREFIX"),
        rest);
  }

  private static @Nullable String take(
      Map<String, String> options, String name, String form, String takes) {
    String value = options.remove(name);
    if (value != null && !value.matches(form)) {
      throw new IllegalArgumentException(
          "%s=%s is a bad option: %s takes %s".formatted(name, value, name, takes));
    }
    return value;
  }
}
