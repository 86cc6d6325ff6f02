package dev.reprise.sql.compile;

import dev.reprise.sql.plan.catalog.ScriptSettings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A script's jar, and what the script says of how to run it. The jar holds no credential, and no
 * address but those of lookups.
 *
 * @param inputs each input's URL by its name, which is its table's
 * @param outputs each output's, likewise
 * @param keyedChanges the inputs in which each key's changes must stay in order
 */
public record CompiledScript(
    Path jar,
    Map<String, String> inputs,
    Map<String, String> outputs,
    Set<String> keyedChanges,
    List<Filter> filters,
    ScriptSettings settings) {
  /**
   * An INSERT that copies some rows of a change stream to an output with a key.
   *
   * @param choice a digest of which rows those are
   * @param answered whether the output has {@code sink.shared}
   */
  public record Filter(String input, String output, String choice, boolean answered) {}
}
