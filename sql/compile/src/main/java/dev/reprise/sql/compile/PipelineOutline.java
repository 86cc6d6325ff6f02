package dev.reprise.sql.compile;

import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Notes the inputs, operators and outputs that a script becomes, for EXPLAIN and for upgrades. */
final class PipelineOutline {
  /**
   * How a flow's rows come about.
   *
   * @param text the operators that send them, and the steps on their way
   * @param updatedBy those of the operators that may retract them
   */
  record Feed(String text, List<String> updatedBy) {}

  final Map<String, String> inputs = new TreeMap<>();
  final Map<String, String> outputs = new TreeMap<>();
  private final Map<String, Scripted.Part> parts = new LinkedHashMap<>();
  private final StringBuilder text = new StringBuilder();

  void addInput(String name, Place place, String url, String description) {
    inputs.put(name, url);
    describe("input " + name, place, List.of("reads  " + description));
  }

  void addOperator(
      String name,
      Place place,
      String work,
      String state,
      List<Feed> feeds,
      String meaning,
      String updates) {
    parts.put(
        name,
        new Scripted.Part(
            name,
            false,
            work + ", at " + place,
            Meanings.digest(meaning + updates),
            updaters(feeds),
            Meanings.digest(updates)));
    describe(
        "operator " + name,
        place,
        PlanStep.concat(takes(feeds), List.of("does   " + work, "keeps  " + state)));
  }

  /**
   * {@code meaning} is what must stay the same for the output's earlier rows to be replaced
   * rightly, if anything must.
   */
  void addOutput(
      String name,
      Place place,
      @Nullable String url,
      String changes,
      Feed feed,
      @Nullable String meaning) {
    if (url != null) {
      outputs.put(name, url);
    }
    if (meaning != null) {
      parts.merge(
          "output " + name,
          new Scripted.Part(
              name, true, "the INSERT at " + place, "", feed.updatedBy(), Meanings.digest(meaning)),
          (a, b) ->
              new Scripted.Part(
                  name,
                  true,
                  a.description(),
                  "",
                  PlanStep.concat(a.updatedBy(), b.updatedBy()),
                  Meanings.digest(a.updates() + b.updates())));
    }
    describe(
        "output " + name,
        place,
        PlanStep.concat(takes(List.of(feed)), List.of("writes " + changes)));
  }

  /** Such an operator changes no row, so its state has no meaning of its own. */
  void addOrdering(String name, Place place, String work, String state) {
    describe("operator " + name, place, List.of("does   " + work, "keeps  " + state));
  }

  static List<String> updaters(List<Feed> feeds) {
    return feeds.stream().flatMap(it -> it.updatedBy().stream()).distinct().toList();
  }

  private static List<String> takes(List<Feed> feeds) {
    return feeds.stream().map(it -> "takes  " + it.text().replace("\n", "\n         ")).toList();
  }

  private void describe(String title, Place place, List<String> lines) {
    text.append(title).append(" (").append(place).append(")\n");
    lines.forEach(it -> text.append("  ").append(it).append('\n'));
  }

  List<Scripted.Part> parts() {
    return List.copyOf(parts.values());
  }

  @Override
  public String toString() {
    return text.toString().stripTrailing();
  }
}
