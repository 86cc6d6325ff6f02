package dev.reprise.cluster.client;

import dev.reprise.store.manifest.Retention;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline to submit.
 *
 * @param inputs each source's URL; a relative path is resolved here, not on the nodes
 * @param outputs each output's URL, likewise
 * @param parallelism the tasks of each operator, or 0 to suit the cluster
 * @param capture the operators to record, or null for all
 */
public record Job(
    String name,
    Path jar,
    Map<String, String> parameters,
    Map<String, String> inputs,
    Map<String, String> outputs,
    int parallelism,
    Duration epoch,
    @Nullable List<String> capture,
    Retention retention) {

  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");
  private static final Duration SHORTEST_EPOCH = Duration.ofMillis(10);
  private static final Duration LONGEST_EPOCH = Duration.ofDays(1);

  public Job {
    checkName(name);
    if (parallelism < 0) {
      throw new IllegalArgumentException("the parallelism can't be negative");
    }
    if (epoch.compareTo(SHORTEST_EPOCH) < 0 || epoch.compareTo(LONGEST_EPOCH) > 0) {
      throw new IllegalArgumentException("an epoch must last between 10 ms and 24 h");
    }
    inputs = Urls.forNodes("input", inputs);
    outputs = Urls.forNodes("output", outputs);
  }

  /** A job with the default retention. */
  public Job(
      String name,
      Path jar,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      int parallelism,
      Duration epoch,
      @Nullable List<String> capture) {
    this(name, jar, parameters, inputs, outputs, parallelism, epoch, capture, Retention.DEFAULT);
  }

  static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' can't name a pipeline: use up to 64 letters, digits, '.', '_' and '-', starting with a letter or digit"
              .formatted(name));
    }
  }
}
