package dev.reprise.client;

import static java.util.Objects.requireNonNullElse;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.UrlParts;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Retention;
import dev.reprise.store.manifest.Scaling;
import dev.reprise.store.manifest.ScreenedManifest;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a pipeline differs from its {@link Declaration}. Finding out neither runs nor compiles any
 * code.
 */
public final class DeclarationDiff {
  /** What it takes to remove a difference. */
  public enum Remedy {
    NEW_CODE,
    NEW_PARAMETERS,
    UPGRADE,
    RESCALE,
    SWITCH
  }

  /** A value is null where the setting is absent. */
  public record Difference(
      String setting, @Nullable String is, @Nullable String wanted, Remedy remedy) {
    @Override
    public String toString() {
      return "%s: %s -> %s"
          .formatted(
              setting, requireNonNullElse(is, "(none)"), requireNonNullElse(wanted, "(none)"));
    }
  }

  private final List<Difference> found = new ArrayList<>();

  private DeclarationDiff() {}

  /** {@code file} describes the declaration's code. */
  public static List<Difference> between(History history, Declaration wanted, CodeFile file)
      throws IOException {
    var diff = new DeclarationDiff();
    diff.compareCode(history.version().submission(), wanted, file);
    diff.compareSettings(history, wanted);
    diff.compareOperation(history, wanted);
    return diff.found;
  }

  /** Refuses a declaration that still has the code, or a parameter, that a repair has replaced. */
  public static void refuseRelapse(Submission running, Declaration wanted, CodeFile file) {
    CodeFile fix = running.file();
    if (fix != null && fix.mended() != null) {
      fix.mended().forEach(bug -> refuseRelapse(running, fix, bug, wanted, file));
    }
  }

  private static void refuseRelapse(
      Submission running, CodeFile fix, CodeFile.Mended bug, Declaration wanted, CodeFile file) {
    Set<String> back = new TreeSet<>();
    if (!file.sourceDigest().equals(fix.sourceDigest())
        && file.sourceDigest().equals(bug.sourceDigest())) {
      back.add("the code");
    }
    for (String key :
        Stream.concat(wanted.parameters().keySet().stream(), wanted.unsetIn(running).stream())
            .toList()) {
      String value = wanted.parameters().get(key);
      if (ScreenedManifest.has(bug.parameters().get(key), value)
          && !ScreenedManifest.has(bug.fixed().get(key), value)
          && !ScreenedManifest.has(running.parameters().get(key), value)) {
        back.add("the parameter " + key);
      }
    }
    if (!back.isEmpty()) {
      throw new IllegalArgumentException(
          "a repair has changed %s, and the file would bring the bug back. Put the fix in the file, or go back with `reprise upgrade %s`"
              .formatted(String.join(" and ", back), wanted.name()));
    }
  }

  private void compareCode(Submission running, Declaration wanted, CodeFile file)
      throws IOException {
    CodeFile is =
        requireNonNullElse(
            running.file(), new CodeFile("a jar", Layout.hashOfCode(running.code().name())));
    String digest =
        running.file() != null
            ? file.sourceDigest()
            : CodeFiles.sha256(Files.readAllBytes(wanted.code()));
    if (!is.sourceDigest().equals(digest)) {
      found.add(new Difference("code", describe(is), describe(file), Remedy.NEW_CODE));
    }
  }

  private static String describe(CodeFile file) {
    return "%s (%.12s)".formatted(file.name(), file.digest());
  }

  private void compareSettings(History history, Declaration wanted) {
    Version version = history.version();
    Submission running = version.submission();
    var shapes = TableShapes.of(running.file(), running);
    GivenUrls urls = Urls.given(shapes.inputs(wanted.inputs()), shapes.outputs(wanted.outputs()));
    urls.inputs()
        .forEach((name, url) -> {
          if (!hasInput(history, name, url)) {
            compare("input " + name, running.inputs().get(name), url);
          }
        });
    urls.outputs()
        .forEach((name, url) -> compare("output " + name, running.outputs().get(name), url));
    wanted.parameters().forEach((key, value) -> compareParameter(key, running, value));
    wanted.unsetIn(running).forEach(key -> compareParameter(key, running, null));
    if (wanted.epoch() != null) {
      compare("epoch", length(running.epochMillis()), length(wanted.epoch().toMillis()));
    }
    if (wanted.freshness() != null) {
      compare(
          "freshness", length(running.longestEpochMillis()), length(wanted.freshness().toMillis()));
    }
    if (wanted.capture() != null) {
      List<String> all = version.plan().operators().stream().map(Plan.Operator::name).toList();
      compare(
          "capture",
          new TreeSet<>(running.capture()).toString(),
          new TreeSet<>(wanted.capture().equals(Job.EVERY_OPERATOR) ? all : wanted.capture())
              .toString());
    }
    Retention retention = wanted.retentionAfter(running.retention());
    compare("retention", length(running.retention().millis()), length(retention.millis()));
    compare("capture-budget", budget(running.retention()), budget(retention));
  }

  /**
   * Some options lapse once a version has had them, and {@code reprise answer} adds one of its own.
   */
  private static boolean hasInput(History history, String name, String url) {
    String is =
        UrlParts.of(history.version().submission().inputs().getOrDefault(name, ""))
            .only(option -> !option.equals("answered"))
            .toString();
    return is.equals(url)
        || (is.equals(Connectors.inputRules(url).inherited(url, false))
            && history.versions().stream()
                .anyMatch(it -> url.equals(it.submission().inputs().get(name))));
  }

  private void compareOperation(History history, Declaration wanted) {
    String is = parallelism(history.version().width(), history.scaling());
    String parallelism = parallelism(wanted.parallelism(), wanted.scaling());
    if ((wanted.parallelism() != 0 || wanted.scaling() != null) && !is.equals(parallelism)) {
      found.add(new Difference("parallelism", is, parallelism, Remedy.RESCALE));
    }
    if (wanted.stopped() != null && wanted.stopped() != history.stopped()) {
      found.add(
          new Difference(
              "state", state(history.stopped()), state(wanted.stopped()), Remedy.SWITCH));
    }
  }

  private void compareParameter(String key, Submission running, @Nullable String wanted) {
    String is = running.parameters().get(key);
    if (!ScreenedManifest.has(is, wanted)) {
      found.add(new Difference("parameter " + key, is, wanted, Remedy.NEW_PARAMETERS));
    }
  }

  private void compare(String setting, @Nullable String is, @Nullable String wanted) {
    if (!Objects.equals(is, wanted)) {
      found.add(new Difference(setting, is, wanted, Remedy.UPGRADE));
    }
  }

  private static String state(boolean stopped) {
    return stopped ? "stopped" : "running";
  }

  private static String parallelism(int tasks, @Nullable Scaling bounds) {
    return bounds == null
        ? Integer.toString(tasks)
        : "auto:"
            + bounds.least()
            + "-"
            + (bounds.most() == Scaling.UNBOUNDED ? "" : bounds.most());
  }

  private static String length(long millis) {
    return millis == Submission.BY_WORK
        ? "auto"
        : Duration.ofMillis(millis).toString().substring("PT".length()).toLowerCase(Locale.ROOT);
  }

  private static @Nullable String budget(Retention retention) {
    return retention.budgetBytes() == Retention.NO_BUDGET
        ? null
        : retention.budgetBytes() + " bytes";
  }
}
