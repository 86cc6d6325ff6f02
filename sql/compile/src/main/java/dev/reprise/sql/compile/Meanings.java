package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.hash.Hashing;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.plan.catalog.Table;
import dev.reprise.sql.plan.catalog.TableOptions;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepText;
import dev.reprise.sql.plan.syntax.Statement;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;

/**
 * Says what steps and their columns mean in terms of the tables' own columns, whatever a script
 * calls them. Upgrades compare these with what earlier releases gave, so their form is fixed. The
 * {@link #exact} ones also tell apart what that form takes for equal.
 */
final class Meanings {
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{32}");

  private final IdentityHashMap<PlanStep, List<String>> columns = new IdentityHashMap<>();
  private final IdentityHashMap<PlanStep, Meaning> rows = new IdentityHashMap<>();
  private final Map<String, String> digested = new HashMap<>();
  private final Predicate<PlanStep> onlyAppends;

  private final Predicate<RelDataType> isCut;

  /** For each table's column whose times are cut as they are read, its meaning if they are not. */
  private final Map<String, String> uncut = new HashMap<>();

  /** These same meanings, if they are the exact ones. */
  private final Meanings exact;

  /** {@code isCut} says whether a table's times of a type are cut as they are read. */
  Meanings(Predicate<PlanStep> onlyAppends, Predicate<RelDataType> isCut) {
    this(onlyAppends, isCut, false);
  }

  private Meanings(Predicate<PlanStep> onlyAppends, Predicate<RelDataType> isCut, boolean isExact) {
    this.onlyAppends = onlyAppends;
    this.isCut = isCut;
    this.exact = isExact ? this : new Meanings(onlyAppends, isCut, true);
  }

  /** Each form of a text that is made of columns' meanings. */
  Meaning of(Function<Meanings, String> text) {
    String stored = text.apply(this);
    return new Meaning(stored, stored, text.apply(exact));
  }

  /** Which rows a step has. Its exact form has every filter if {@code withAllFilters}. */
  Meaning rows(PlanStep step, boolean withAllFilters) {
    Meaning precise = exact.ownRows(step);
    return new Meaning(
        ownRows(step).whole(),
        ownRows(step).needed(),
        withAllFilters ? precise.whole() : precise.needed());
  }

  static String digest(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32);
  }

  private String abridged(String text) {
    String digest = digest(text);
    digested.put(digest, text);
    return digest;
  }

  /** Whether a meaning, or any that it is made of, calls the function of this name. */
  boolean calls(String meaning, String function) {
    return mentions(
        meaning, Pattern.compile("(?<!\\w)" + Pattern.quote(function + "(")), new HashSet<>());
  }

  /** What an exact meaning has that its other forms lack. */
  List<Scripted.Detail> details(String exactMeaning) {
    return Stream.of(Scripted.Detail.values())
        .filter(it -> exact.mentions(exactMeaning, signOf(it), new HashSet<>()))
        .toList();
  }

  private static Pattern signOf(Scripted.Detail detail) {
    return Pattern.compile(
        switch (detail) {
          case PLACES -> " at [0-9]+ as ";
          case BRANCHES -> " " + DIGEST + " in ";
          case RETURNING -> " returning [A-Z]";
        });
  }

  private boolean mentions(String text, Pattern wanted, Set<String> seen) {
    return wanted.matcher(text).find()
        || DIGEST
            .matcher(text)
            .results()
            .map(MatchResult::group)
            .anyMatch(it -> seen.add(it) && mentions(digested.getOrDefault(it, ""), wanted, seen));
  }

  /** What a step does to its input's columns. It is the same whichever rows reach the step. */
  String work(PlanStep step) {
    List<String> inputs = inputColumns(step);
    String text = new StepText(inputs::get).of(step);
    return switch (step) {
      case PlanStep.Calc it -> text + types(it.condition());
      case PlanStep.Join it -> text + types(it.condition());
      case PlanStep.TemporalJoin it -> text + types(it.condition());
      default -> text;
    };
  }

  /** The types that follow RETURNING, which an expression's text lacks. */
  private String types(RexNode value) {
    return Rex.parts(value)
        .filter(it ->
            exact == this
                && it instanceof RexCall call
                && call.getOperator().getName().equals("JSON_VALUE"))
        .map(it -> " returning " + SqlTypes.text(it.getType()))
        .collect(joining());
  }

  /** Where a column is among those that its format tells apart by their places alone. */
  private String place(Table table, int column) {
    TableOptions options = table.options();
    String format = options.get("format", options.get("value.format", ""));
    boolean inFiles = options.get("connector", "").equalsIgnoreCase("filesystem");
    boolean byPlace =
        format.equalsIgnoreCase("csv") || (format.equalsIgnoreCase("avro") && !inFiles);
    List<Statement.Stored> cells =
        table.stored().stream()
            .filter(it -> it.metadataKey() == null)
            .filter(it -> !table.partitionColumns().contains(it.name().text()))
            .toList();
    return exact == this && byPlace ? " at " + cells.indexOf(table.stored().get(column)) : "";
  }

  /** Which branch gives which value. Only the script's order tells those of one table apart. */
  private String branches(PlanStep.Union union, int index) {
    return exact != this
            || union.inputs().stream().map(it -> columns(it).get(index)).distinct().count() == 1
        ? ""
        : union.inputs().stream()
            .sorted(Comparator.comparing(it -> ownRows(it).needed()))
            .map(it -> " " + columns(it).get(index) + " in " + ownRows(it).needed())
            .collect(joining());
  }

  /**
   * A later input's columns are marked, since both sides of a join may be one table. The time that
   * only chooses a row's window does so alike whether or not it was cut.
   */
  List<String> inputColumns(PlanStep step) {
    List<String> inputs = new ArrayList<>(received(step));
    int time =
        switch (step) {
          case PlanStep.Window it -> it.time();
          case PlanStep.WindowAggregate it -> it.time();
          default -> -1;
        };
    if (time >= 0) {
      inputs.set(time, uncut.getOrDefault(inputs.get(time), inputs.get(time)));
    }
    return inputs;
  }

  private List<String> received(PlanStep step) {
    return Rex.range(0, step.inputs().size()).stream()
        .flatMap(i -> columns(step.inputs().get(i)).stream().map(it -> it + "'".repeat(i)))
        .toList();
  }

  /** What each of a step's columns holds. */
  List<String> columns(PlanStep step) {
    List<String> known = columns.get(step);
    if (known == null) {
      List<Field> fields = step.fields();
      List<String> inputs = received(step);
      known =
          IntStream.range(0, fields.size())
              .mapToObj(i -> column(step, i, fields.get(i), inputs))
              .toList();
      columns.put(step, known);
    }
    return known;
  }

  private String column(PlanStep step, int index, Field field, List<String> inputs) {
    if (step instanceof PlanStep.Shared) {
      return inputs.get(index);
    } else if (step instanceof PlanStep.Calc calc && Rex.column(calc.values().get(index)) >= 0) {
      return inputs.get(Rex.column(calc.values().get(index)));
    }
    if (step instanceof PlanStep.Normalize it && it.onlyCorrects()) {
      return inputs.get(index);
    }
    String meaning =
        switch (step) {
          case PlanStep.Scan it ->
              it.table().name()
                  + "."
                  + Objects.requireNonNullElse(
                      it.table().stored().get(it.columns().get(index)).metadataKey(),
                      "." + field.name())
                  + place(it.table(), it.columns().get(index));
          case PlanStep.Calc it ->
              Rex.text(it.values().get(index), inputs::get)
                  + revision(it.values().get(index))
                  + types(it.values().get(index));
          case PlanStep.Union it ->
              it.inputs().stream()
                      .map(in -> columns(in).get(index))
                      .distinct()
                      .sorted()
                      .toList()
                      .toString()
                  + branches(it, index);
          case PlanStep.Values _, PlanStep.Aggregate _, PlanStep.WindowAggregate _ ->
              index + " of " + work(step);
          default ->
              (index < inputs.size() ? inputs.get(index) : index - inputs.size())
                  + " of "
                  + work(step);
        };
    String plain = abridged(meaning + " as " + SqlTypes.text(field.type()));
    if (!(step instanceof PlanStep.Scan) || !hasCutTimes(field.type())) {
      return plain;
    }
    String cut = abridged(plain + ", cut to its digits");
    uncut.put(cut, plain);
    return cut;
  }

  private boolean hasCutTimes(RelDataType type) {
    return isCut.test(type) || SqlTypes.parts(type).stream().anyMatch(this::hasCutTimes);
  }

  /** Marks an expression that gave other values in an earlier release. */
  private static String revision(RexNode value) {
    boolean namesZone =
        Rex.parts(value)
            .anyMatch(part ->
                part instanceof RexCall call
                    && call.getOperator().getName().equals("FROM_UNIXTIME")
                    && call.getOperands().size() > 1
                    && Rex.text(call.getOperands().get(1), _ -> "z").contains("z"));
    return namesZone ? " with the names of zones" : "";
  }

  /** Which rows a step has: every filter, join and grouping on their way. */
  private Meaning ownRows(PlanStep step) {
    Meaning known = rows.get(step);
    if (known == null) {
      known =
          switch (step) {
            case PlanStep.Scan it -> Meaning.of(it.table().name());
            case PlanStep.Normalize it when it.onlyCorrects() -> ownRows(it.input());
            case PlanStep.Shared it -> ownRows(it.input());
            case PlanStep.Calc it when it.condition().isAlwaysTrue() -> ownRows(it.input());
            case PlanStep.Calc it when onlyAppends.test(it) ->
                new Meaning(rows(it, Meaning::whole), ownRows(it.input()).needed(), "");
            default -> new Meaning(rows(step, Meaning::whole), rows(step, Meaning::needed), "");
          };
      rows.put(step, known);
    }
    return known;
  }

  private String rows(PlanStep step, Function<Meaning, String> form) {
    return abridged(work(step) + step.inputs().stream().map(this::ownRows).map(form).toList());
  }
}
