package dev.reprise.sql.compile;

import static dev.reprise.sql.compile.code.JavaSource.quote;

import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.compile.code.JavaSource;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.syntax.Place;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Notes the inputs, operators and outputs that a script becomes, for EXPLAIN and for upgrades.
 * Those compare the text with what earlier releases gave, so its form is fixed.
 */
final class PipelineOutline {
  /**
   * How a flow's rows come about.
   *
   * @param text the operators that send them, and the steps on their way
   * @param updatedBy those of the operators that may retract them
   */
  record Feed(String text, List<String> updatedBy) {}

  final Map<String, String> inputs = new TreeMap<>();
  final Map<String, List<String>> expectedColumns = new TreeMap<>();
  final Set<String> keyedChanges = new TreeSet<>();
  final List<CompiledScript.Filter> filters = new ArrayList<>();
  final Map<String, String> outputs = new TreeMap<>();
  private final Map<String, Scripted.Part> parts = new LinkedHashMap<>();
  private final Map<String, Scripted.Basis> bases = new LinkedHashMap<>();
  private final Map<String, Meaning> written = new TreeMap<>();
  private final Map<String, String> exactMeanings = new TreeMap<>();
  private final StringBuilder text = new StringBuilder();

  private final Function<String, List<String>> functions;

  /** {@code functions} gives the classes of the user's functions that a meaning depends on. */
  PipelineOutline(Function<String, List<String>> functions) {
    this.functions = functions;
  }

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
      Meaning meaning,
      Meaning updates) {
    addOperator(name, place, work, state, feeds, meaning, updates, false);
  }

  void addMerge(
      String name,
      Place place,
      List<Feed> feeds,
      Meaning meaning,
      Meaning updates,
      boolean mayStartEmpty) {
    addOperator(
        name,
        place,
        "merge the INSERTs' upserts",
        "each key's row of each INSERT",
        feeds,
        meaning,
        updates,
        mayStartEmpty);
  }

  private void addOperator(
      String name,
      Place place,
      String work,
      String state,
      List<Feed> feeds,
      Meaning meaning,
      Meaning updates,
      boolean byKey) {
    parts.put(
        name,
        new Scripted.Part(
            name,
            false,
            work + ", at " + place,
            Meanings.digest(meaning.whole() + updates.whole()),
            updaters(feeds),
            Meanings.digest(updates.whole())));
    addBases(name, meaning, updates, byKey);
    exactMeanings.put(name, meaning.exact() + " " + updates.exact());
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
      @Nullable Meaning meaning,
      boolean byKey) {
    if (url != null) {
      outputs.put(name, url);
    }
    if (meaning != null) {
      addBases(
          "output " + name,
          Meaning.NONE,
          written.merge(name, meaning.and(" "), Meaning::and),
          byKey);
      parts.merge(
          "output " + name,
          new Scripted.Part(
              name,
              true,
              "the INSERT at " + place,
              "",
              feed.updatedBy(),
              Meanings.digest(meaning.whole())),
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

  private void addBases(String id, Meaning meaning, Meaning updates, boolean byKey) {
    Scripted.Basis basis = basis(meaning.needed(), updates.needed(), byKey);
    bases.put(id, basis);
    bases.put(
        Scripted.EXACTLY + id,
        new Scripted.Basis(
            Meanings.digest(meaning.exact() + " " + updates.exact()),
            Meanings.digest(updates.exact()),
            List.of(),
            List.of(),
            byKey));
  }

  /** Notes the user's functions and the columns that a join's rows have passed, in filters too. */
  void addRowsOf(String join, Meaning rows) {
    exactMeanings.merge(join, " " + rows.exact(), String::concat);
    bases.put(Scripted.EXACTLY + Scripted.ROWS_OF + join, basis(rows.exact(), "", false));
    if (!functions.apply(rows.whole()).isEmpty()) {
      bases.put(Scripted.ROWS_OF + join, basis(rows.whole(), "", false));
    }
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

  private Scripted.Basis basis(String meaning, String updates, boolean byKey) {
    String both = meaning + " " + updates;
    return new Scripted.Basis(
        Meanings.digest(both),
        Meanings.digest(updates),
        functions.apply(both),
        functions.apply(updates),
        byKey);
  }

  /** The code of each of {@link Scripted#parts}, with commas between them. */
  String partsCode() {
    return parts.values().stream().map(PipelineOutline::code).collect(Collectors.joining(","));
  }

  /** The same for the entries of {@link Scripted#bases}. */
  String basesCode() {
    return bases.entrySet().stream()
        .map(it -> code(it.getKey(), it.getValue()))
        .collect(Collectors.joining(","));
  }

  /** The code of the entries of {@link Scripted#details}. */
  String detailsCode(Function<String, List<Scripted.Detail>> details) {
    List<String> entries = new ArrayList<>();
    exactMeanings.forEach((operator, meaning) -> {
      List<String> all =
          details.apply(meaning).stream().map(it -> "Scripted.Detail." + it).toList();
      if (!all.isEmpty()) {
        entries.add("Map.entry(%s, Set.of(%s))".formatted(quote(operator), JavaSource.list(all)));
      }
    });
    return JavaSource.list(entries);
  }

  private static String code(Scripted.Part part) {
    return "\n        new Scripted.Part(%s, %s, %s, %s, %s, %s)"
        .formatted(
            quote(part.name()),
            part.output(),
            quote(part.description()),
            quote(part.meaning()),
            code(part.updatedBy()),
            quote(part.updates()));
  }

  private static String code(String part, Scripted.Basis basis) {
    return "\n        Map.<String, Scripted.Basis>entry(%s, new Scripted.Basis(%s, %s, %s, %s, %s))"
        .formatted(
            quote(part),
            quote(basis.meaning()),
            quote(basis.updates()),
            code(basis.functions()),
            code(basis.updateFunctions()),
            basis.byKey());
  }

  private static String code(List<String> texts) {
    return "List.of(" + JavaSource.list(texts.stream().map(JavaSource::quote).toList()) + ")";
  }

  @Override
  public String toString() {
    return text.toString().stripTrailing();
  }
}
