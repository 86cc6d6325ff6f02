package dev.reprise.runtime.connect;

/**
 * Where an output goes, and the option that holds for any kind of sink.
 *
 * @param url without the option
 * @param atOnce {@code delivery=at-least-once}: tasks send records as they make them
 */
public record OutputUrl(String url, boolean atOnce) {
  public static OutputUrl parse(String url) {
    var options = new Options(url);
    String delivery =
        options.take("delivery", "exactly-once|at-least-once", "exactly-once or at-least-once");
    return new OutputUrl(options.rest(), "at-least-once".equals(delivery));
  }
}
