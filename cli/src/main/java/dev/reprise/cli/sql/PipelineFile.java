package dev.reprise.cli.sql;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.client.CodeFiles;
import dev.reprise.client.ScriptUrls;
import dev.reprise.client.TableShapes;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A jar that a command was given, or one that was compiled from the script that it was given.
 *
 * @param inputs the URLs that a script gives its tables
 * @param outputs likewise
 * @param keyedChanges the inputs in which each key's changes must stay in order
 * @param parallelism zero unless a script sets it
 * @param epoch null unless a script sets it
 * @param script null for a jar
 */
public record PipelineFile(
    Path jar,
    Map<String, String> inputs,
    Map<String, String> outputs,
    Set<String> keyedChanges,
    int parallelism,
    @Nullable Duration epoch,
    @Nullable CodeFile script) {
  public static boolean isScript(Path file) {
    return file.toString().endsWith(".sql");
  }

  /** A script is compiled as for a new pipeline, unless it sets a plan version. */
  public static PipelineFile of(Path file) throws IOException {
    return of(file, PlanRule.CURRENT);
  }

  /** A script is compiled by the rules of that plan version, unless it sets another. */
  public static PipelineFile of(Path file, int planVersion) throws IOException {
    return isScript(file)
        ? ScriptJars.compile(file, planVersion)
        : new PipelineFile(file, Map.of(), Map.of(), Set.of(), 0, null, null);
  }

  /** Describes a jar or a script without compiling it. */
  public static CodeFile digestOf(Path file) throws IOException {
    return isScript(file) ? ScriptJars.digest(file) : CodeFiles.ofJar(file);
  }

  /** With the URLs that it would have in an upgrade or a fork of that version. */
  public PipelineFile after(Submission running, boolean forks) {
    GivenUrls urls = script == null ? GivenUrls.NONE : ScriptUrls.after(running, script, forks);
    return new PipelineFile(
        jar,
        overridden(inputs, urls.inputs()),
        overridden(outputs, urls.outputs()),
        keyedChanges,
        parallelism,
        epoch,
        script);
  }

  /** Its inputs in a new pipeline, with those that a command gives in their place. */
  public Map<String, String> inputsWith(Map<String, String> given) {
    Map<String, String> completed = shapes().inputs(given);
    completed.replaceAll(
        (name, url) -> keyedChanges.contains(name) ? TableShapes.inOrder(url) : url);
    return overridden(inputs, completed);
  }

  /** The same for its outputs. */
  public Map<String, String> outputsWith(Map<String, String> given) {
    return overridden(outputs, shapes().outputs(given));
  }

  private TableShapes shapes() {
    return new TableShapes(new GivenUrls(inputs, outputs), null);
  }

  /** A script's URLs, with those from the command line in their place. */
  public static Map<String, String> overridden(
      Map<String, String> urls, Map<String, String> given) {
    Map<String, String> all = new TreeMap<>(urls);
    all.putAll(given);
    return all;
  }
}
