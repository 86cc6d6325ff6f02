package dev.reprise.client;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.Submission;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline should be. A setting that is null or 0, and an address that is left out, keeps
 * its present value, or for a new pipeline takes the script's or the default.
 *
 * @param code a jar or a script
 * @param parameters all of them, but for Reprise's own
 * @param scaling the bounds within which it chooses its own parallelism
 * @param dropped the operators whose state may be lost
 */
public record Declaration(
    String name,
    Path code,
    Map<String, String> parameters,
    Map<String, String> inputs,
    Map<String, String> outputs,
    int parallelism,
    @Nullable Scaling scaling,
    @Nullable Duration epoch,
    @Nullable Duration freshness,
    @Nullable List<String> capture,
    @Nullable Duration retention,
    @Nullable Long captureBudget,
    List<String> dropped,
    @Nullable Boolean stopped) {
  public Declaration {
    Job.checkName(name);
    Urls.refuseCredentials(parameters);
    inputs = Urls.forNodes("input", inputs);
    outputs = Urls.forNodes("output", outputs);
  }

  public Retention retentionAfter(Retention present) {
    return new Retention(
        retention == null ? present.millis() : retention.toMillis(),
        requireNonNullElse(captureBudget, present.budgetBytes()));
  }

  /** Commands such as {@code dead-letter} set Reprise's own parameters, so those stay. */
  public List<String> unsetIn(Submission running) {
    return running.parameters().keySet().stream()
        .filter(key -> !parameters.containsKey(key) && !key.startsWith("reprise."))
        .sorted()
        .toList();
  }
}
