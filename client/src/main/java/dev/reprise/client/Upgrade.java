package dev.reprise.client;

import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Retention;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What to change in a pipeline. Whatever is null, 0 or left out of a map stays as it is.
 *
 * @param capture given the operators that are recorded, as in a {@link Job}, gives the same for the
 *     new version
 * @param dropped the operators whose state may be lost
 * @param kept the operators whose state stays, though their keys or aggregates have changed
 * @param fromEpoch the first epoch to run again
 * @param republish whether output that was committed may be published again
 * @param redirected the outputs whose unpublished epochs go where the new version publishes
 * @param unset the parameters to remove
 * @param script what the jar was compiled from, if it was
 */
public record Upgrade(
    @Nullable Path jar,
    Map<String, String> parameters,
    Map<String, String> inputs,
    Map<String, String> outputs,
    int parallelism,
    @Nullable Duration epoch,
    UnaryOperator<@Nullable List<String>> capture,
    List<String> dropped,
    long fromEpoch,
    boolean republish,
    List<String> redirected,
    List<String> kept,
    @Nullable Duration freshness,
    List<String> unset,
    @Nullable Retention retention,
    @Nullable CodeFile script) {

  /** One that keeps the freshness, the retention and every parameter. */
  public Upgrade(
      @Nullable Path jar,
      Map<String, String> parameters,
      Map<String, String> inputs,
      Map<String, String> outputs,
      int parallelism,
      @Nullable Duration epoch,
      UnaryOperator<@Nullable List<String>> capture,
      List<String> dropped,
      long fromEpoch,
      boolean republish,
      List<String> redirected,
      List<String> kept) {
    this(
        jar,
        parameters,
        inputs,
        outputs,
        parallelism,
        epoch,
        capture,
        dropped,
        fromEpoch,
        republish,
        redirected,
        kept,
        null,
        List.of(),
        null,
        null);
  }

  /** Changes only these, and carries on from the last committed epoch. */
  public static Upgrade of(
      @Nullable Path jar, Map<String, String> parameters, Map<String, String> outputs) {
    return new Upgrade(
        jar,
        parameters,
        Map.of(),
        outputs,
        0,
        null,
        it -> it,
        List.of(),
        0,
        false,
        List.of(),
        List.of());
  }

  /** Changes only the options of these inputs. */
  static Upgrade ofInputs(Map<String, String> inputs) {
    return new Upgrade(
        null, Map.of(), inputs, Map.of(), 0, null, it -> it, List.of(), 0, false, List.of(),
        List.of());
  }

  /** Gives these outputs other URLs, also for their waiting epochs, and changes nothing else. */
  Upgrade onlyRedirecting(Map<String, String> urls) {
    return new Upgrade(
        null,
        Map.of(),
        Map.of(),
        urls,
        0,
        null,
        it -> it,
        List.of(),
        0,
        republish,
        List.copyOf(urls.keySet()),
        List.of());
  }

  public Upgrade redirecting(List<String> names) {
    return new Upgrade(
        jar,
        parameters,
        inputs,
        outputs,
        parallelism,
        epoch,
        capture,
        dropped,
        fromEpoch,
        republish,
        names,
        kept,
        freshness,
        unset,
        retention,
        script);
  }
}
