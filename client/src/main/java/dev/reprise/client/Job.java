package dev.reprise.client;

import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline to submit.
 *
 * @param inputs each source's URL; a relative path is resolved here, not on the nodes
 * @param outputs each output's URL, likewise
 * @param parallelism the tasks of each operator, or 0 to suit the cluster
 * @param capture the operators to record, or {@link #EVERY_OPERATOR}. Null is the same
 * @param freshness how old output may be when it is published. It counts only if epochs end by work
 * @param script what the jar was compiled from, if it was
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
    Retention retention,
    Duration freshness,
    @Nullable CodeFile script) {

  public static final List<String> EVERY_OPERATOR = List.of("*");

  /** Leaves it to the leader, which goes by the freshness and by the work that an epoch holds. */
  public static final Duration EPOCH_BY_WORK = Duration.ofMillis(Submission.BY_WORK);

  public static final Duration DEFAULT_FRESHNESS = Duration.ofSeconds(10);

  private static final Duration LEAST_FRESHNESS = Duration.ofMillis(50);
  private static final Duration SHORTEST_EPOCH = Duration.ofMillis(10);
  private static final Duration LONGEST_EPOCH = Duration.ofDays(1);

  public Job {
    checkName(name);
    if (parallelism < 0) {
      throw new IllegalArgumentException("the parallelism can't be negative");
    }
    if (!epoch.equals(EPOCH_BY_WORK)
        && (epoch.compareTo(SHORTEST_EPOCH) < 0 || epoch.compareTo(LONGEST_EPOCH) > 0)) {
      throw new IllegalArgumentException("an epoch must last between 10 ms and 24 h");
    }
    if (freshness.compareTo(LEAST_FRESHNESS) < 0 || freshness.compareTo(LONGEST_EPOCH) > 0) {
      throw new IllegalArgumentException("the freshness must be between 50 ms and 24 h");
    }
    inputs = Urls.forNodes("input", inputs);
    outputs = Urls.forNodes("output", outputs);
  }

  /** A job that has no script. */
  public Job(
      String name,
      Path jar,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      int parallelism,
      Duration epoch,
      @Nullable List<String> capture,
      Retention retention,
      Duration freshness) {
    this(
        name,
        jar,
        parameters,
        inputs,
        outputs,
        parallelism,
        epoch,
        capture,
        retention,
        freshness,
        null);
  }

  /** A job with the default freshness. */
  public Job(
      String name,
      Path jar,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      int parallelism,
      Duration epoch,
      @Nullable List<String> capture,
      Retention retention) {
    this(
        name,
        jar,
        parameters,
        inputs,
        outputs,
        parallelism,
        epoch,
        capture,
        retention,
        DEFAULT_FRESHNESS);
  }

  /** The same, with the default retention. */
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

  CodeFile file() throws IOException {
    return script != null ? script : CodeFiles.ofJar(jar);
  }

  static void checkName(String name) {
    String refusal = Submission.refusalOfName(name);
    if (refusal != null) {
      throw new IllegalArgumentException(refusal);
    }
  }
}
