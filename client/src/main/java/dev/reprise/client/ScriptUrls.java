package dev.reprise.client;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.UrlParts;
import dev.reprise.connect.rolling.RollingOptions;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Submission;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The URLs with which a script takes over from a version. What its author has edited changes, and
 * what commands have changed since the last script stays.
 */
public final class ScriptUrls {
  /** Where the last script is unknown, these options are taken to have come from it. */
  private static final Set<String> FROM_A_TABLES_SHAPE =
      Set.of(
          "follow",
          "format",
          "idle",
          "isolation.level",
          "partitions",
          "place",
          "snapshot",
          "start");

  /** These follow from a table's columns and format, so only its script can have changed them. */
  private static final Set<String> ONLY_FROM_A_SCRIPT =
      Set.of(
          "columns",
          "compression",
          "follow",
          "format",
          "partition-by",
          "partitions",
          "place",
          "serial",
          "snapshot",
          "start");

  private final Submission running;
  private final boolean forks;

  /** What the running script said. Release 0.5.0 did not note it. */
  private final GivenUrls said;

  private final boolean isSameText;

  private ScriptUrls(Submission running, CodeFile script, boolean forks) {
    this.running = running;
    this.forks = forks;
    CodeFile ran = running.file();
    said = ran == null ? GivenUrls.NONE : Objects.requireNonNullElse(ran.urls(), GivenUrls.NONE);
    isSameText = ran != null && ran.sourceDigest().equals(script.sourceDigest());
  }

  /** Leaves out those that can't be stored, since a command must overrule them. */
  public static GivenUrls storable(Map<String, String> inputs, Map<String, String> outputs) {
    return new GivenUrls(storable("input", inputs), storable("output", outputs));
  }

  private static Map<String, String> storable(String role, Map<String, String> urls) {
    Map<String, String> fit = new TreeMap<>();
    urls.forEach((name, url) -> {
      try {
        fit.putAll(Urls.forNodes(role, Map.of(name, url)));
      } catch (IllegalArgumentException _) {
        // It is refused again if it is used.
      }
    });
    return fit;
  }

  /**
   * Refuses to let an edited script drop or change an option, if nothing says whether the last
   * script or a command gave it.
   *
   * @param given what the command gives, which settles the matter
   */
  public static void refuseGuesses(
      Submission running, @Nullable CodeFile script, boolean forks, GivenUrls given) {
    CodeFile ran = running.file();
    if (script == null
        || ran == null
        || ran.urls() != null
        || !ran.name().endsWith(".sql")
        || ran.sourceDigest().equals(script.sourceDigest())) {
      return;
    }
    GivenUrls next = after(running, script, forks);
    running
        .inputs()
        .forEach((name, url) -> {
          if (!given.inputs().containsKey(name)) {
            refuseGuess(
                "--in",
                name,
                InputHandover.inherited(running.name(), name, url, forks),
                next.inputs().get(name));
          }
        });
    running
        .outputs()
        .forEach((name, url) -> {
          if (!given.outputs().containsKey(name)) {
            refuseGuess("--out", name, url, next.outputs().get(name));
          }
        });
  }

  private static void refuseGuess(String flag, String name, String inUse, @Nullable String next) {
    var has = UrlParts.of(inUse);
    var gets = UrlParts.of(Objects.requireNonNullElse(next, ""));
    Set<String> doubted =
        has.only(it ->
                !ONLY_FROM_A_SCRIPT.contains(it)
                    && !Objects.equals(has.options().get(it), gets.options().get(it)))
            .options()
            .keySet();
    if (has.place().equals(gets.place()) && !doubted.isEmpty()) {
      throw new IllegalArgumentException(
          "%1$s has the URL %2$s, and the script would make that %3$s. Release 0.5.0 did not note whether a command gave %4$s, so choose this once with %5$s '%1$s=URL', or in the pipeline's file"
              .formatted(name, inUse, next, doubted, flag));
    }
  }

  public static GivenUrls after(Submission running, CodeFile script, boolean forks) {
    var merger = new ScriptUrls(running, script, forks);
    GivenUrls says = Objects.requireNonNull(script.urls());
    var merged = new GivenUrls(new TreeMap<>(says.inputs()), new TreeMap<>(says.outputs()));
    merged.inputs().replaceAll(merger::input);
    merged.outputs().replaceAll(merger::output);
    return merged;
  }

  private String input(String name, String url) {
    String inUse = running.inputs().get(name);
    if (inUse == null) {
      return url;
    }
    var has = UrlParts.of(InputHandover.inherited(running.name(), name, inUse, forks));
    String before = said.inputs().get(name);
    var says =
        before != null && InputHandover.changesOwnOptions(before, url)
            ? UrlParts.of(url)
            : asThisPipelines(url);
    UrlParts last =
        before == null
            ? guess(has, says)
            : InputHandover.changesOwnOptions(before, url)
                ? UrlParts.of(before)
                : asThisPipelines(before);
    if (!says.place().equals(last.place()) && !says.place().equals(has.place())) {
      // Other brokers may lead to the same topic.
      return UpgradeCheck.isSameInput(inUse, url)
          ? new UrlParts(says.place(), has.edited(last, says).options()).toString()
          : says.toString();
    }
    return (connectorOf(url).equals(connectorOf(inUse)) ? has.edited(last, says) : has).toString();
  }

  static String connectorOf(String url) {
    return Connectors.isFolder(RollingOptions.folderIn(url))
        ? ""
        : url.substring(0, url.indexOf(':'));
  }

  /**
   * A script's consumer group is that of the pipeline which was submitted, until the script changes
   * it.
   */
  private UrlParts asThisPipelines(String url) {
    boolean isFork = forks || running.ancestry() != null;
    return UrlParts.of(isFork ? Connectors.inputRules(url).inherited(url, true) : url);
  }

  private UrlParts guess(UrlParts has, UrlParts says) {
    UrlParts scripts = has.only(option -> !isSameText && FROM_A_TABLES_SHAPE.contains(option));
    return forks || isSameText ? new UrlParts(says.place(), scripts.options()) : scripts;
  }

  private String output(String name, String url) {
    var says = UrlParts.of(url);
    var has = UrlParts.of(running.outputs().getOrDefault(name, url));
    String before = said.outputs().get(name);
    boolean unedited = before != null && UrlParts.of(before).place().equals(says.place());
    // A fork of a trial must not fall back to the script's place, which may be production's.
    boolean stays =
        has.place().equals(says.place())
            || (forks && unedited)
            || OutputPlaces.locate(has.toString()).isSurely(OutputPlaces.locate(url));
    if (!stays || (before == null && !isSameText)) {
      return url;
    }
    UrlParts kept = has.edited(UrlParts.of(before == null ? says.place() : before), says);
    boolean respelt = !unedited && !isSameText && !has.place().equals(says.place());
    return (respelt ? new UrlParts(says.place(), kept.options()) : kept).toString();
  }
}
