package dev.reprise.client;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.UrlParts;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Submission;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Completes the URLs that a command gives to a script's tables. The command says where a table is,
 * and the script still says what it is.
 *
 * @param says the script's own URLs
 * @param running the version that is to be changed, if there is one
 */
public record TableShapes(GivenUrls says, @Nullable Submission running) {
  /** The compiled code misreads an input without these. */
  private static final Set<String> NEEDED =
      Set.of("partitions", "place", "serial", "text", "bytes");

  private static final Set<String> OF_ANY_CONNECTOR = Set.of("idle", "after", "continues");
  private static final Set<String> OF_ITS_CONNECTOR =
      Set.of("format", "columns", "partition-by", "compression", "id-column");

  /** {@code script} is the next version's code, which may be a jar. */
  public static TableShapes of(@Nullable CodeFile script, Submission running) {
    return new TableShapes(urlsOf(script), running);
  }

  private static GivenUrls urlsOf(@Nullable CodeFile script) {
    return script == null ? GivenUrls.NONE : requireNonNullElse(script.urls(), GivenUrls.NONE);
  }

  public Map<String, String> inputs(Map<String, String> given) {
    Map<String, String> all = completed(given, true);
    // A script that names a topic does not say how a folder in its place is read.
    all.replaceAll((name, url) ->
        says.inputs().containsKey(name)
                && !Connectors.isFolder(says.inputs().get(name))
                && isReadInOrder(name)
            ? inOrder(url)
            : url);
    return all;
  }

  private boolean isReadInOrder(String name) {
    return running != null
        && "true"
            .equals(UrlParts.of(running.inputs().getOrDefault(name, "")).options().get("serial"));
  }

  /** Has a folder's files read one after another. Other inputs keep a key's order anyway. */
  public static String inOrder(String url) {
    var parts = UrlParts.of(url);
    if (Connectors.isFolder(url)) {
      parts.options().putIfAbsent("serial", "true");
    }
    return parts.toString();
  }

  public Map<String, String> outputs(Map<String, String> given) {
    return completed(given, false);
  }

  private static Map<String, String> side(GivenUrls urls, boolean input) {
    return input ? urls.inputs() : urls.outputs();
  }

  private Map<String, String> completed(Map<String, String> given, boolean input) {
    Map<String, String> all = new TreeMap<>(given);
    side(says, input)
        .forEach((name, own) ->
            all.computeIfPresent(name, (_, url) -> completed(name, url, own, input)));
    return all;
  }

  private String completed(String name, String url, String own, boolean input) {
    boolean sameConnector = ScriptUrls.connectorOf(own).equals(ScriptUrls.connectorOf(url));
    var parts = UrlParts.of(url);
    UrlParts.of(own)
        .only(it -> !parts.options().containsKey(it))
        .only(it -> (input && OF_ANY_CONNECTOR.contains(it)) || (sameConnector && isOfShape(it)))
        .options()
        .forEach((option, value) -> {
          if (NEEDED.contains(option) || !doesWithout(name, url, input, option, value)) {
            parts.options().put(option, value);
          }
        });
    return parts.toString();
  }

  private static boolean isOfShape(String option) {
    return NEEDED.contains(option)
        || OF_ITS_CONNECTOR.contains(option)
        || option.startsWith("table.");
  }

  /**
   * Release 0.5.0 took a command's URL as it was. Such a place keeps its form until the script
   * changes that, so that a folder of JSON gets no files of Parquet.
   */
  private boolean doesWithout(String name, String url, boolean input, String option, String value) {
    String inUse =
        running == null ? null : (input ? running.inputs() : running.outputs()).get(name);
    if (running == null || inUse == null || UrlParts.of(inUse).options().containsKey(option)) {
      return false;
    }
    String said = side(urlsOf(running.file()), input).get(name);
    var given = Map.of(name, url);
    var placed = input ? Urls.given(given, Map.of()) : Urls.given(Map.of(), given);
    return (said == null || value.equals(UrlParts.of(said).options().get(option)))
        && !side(Urls.withoutMoves(placed, running), input).isEmpty();
  }
}
