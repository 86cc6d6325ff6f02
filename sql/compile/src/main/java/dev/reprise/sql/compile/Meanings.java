package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.reprise.sql.plan.steps.Field;
import dev.reprise.sql.plan.steps.PlanStep;
import dev.reprise.sql.plan.steps.Rex;
import dev.reprise.sql.plan.steps.StepText;
import dev.reprise.sql.plan.types.SqlTypes;
import java.util.ArrayList;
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
import org.apache.calcite.rel.type.RelDataType;
import org.apache.calcite.rex.RexCall;
import org.apache.calcite.rex.RexNode;

/**
 * Says what steps and their columns mean in terms of the tables' own columns, whatever a script
 * calls them. Upgrades compare these with what earlier releases gave, so their form is fixed.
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

  /** {@code isCut} says whether a table's times of a type are cut as they are read. */
  Meanings(Predicate<PlanStep> onlyAppends, Predicate<RelDataType> isCut) {
    this.onlyAppends = onlyAppends;
    this.isCut = isCut;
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
    return new StepText(inputs::get).of(step);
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
                      "." + field.name());
          case PlanStep.Calc it ->
              Rex.text(it.values().get(index), inputs::get) + revision(it.values().get(index));
          case PlanStep.Union it ->
              it.inputs().stream()
                  .map(in -> columns(in).get(index))
                  .distinct()
                  .sorted()
                  .toList()
                  .toString();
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
  Meaning rows(PlanStep step) {
    Meaning known = rows.get(step);
    if (known == null) {
      known =
          switch (step) {
            case PlanStep.Scan it -> Meaning.of(it.table().name());
            case PlanStep.Normalize it when it.onlyCorrects() -> rows(it.input());
            case PlanStep.Shared it -> rows(it.input());
            case PlanStep.Calc it when it.condition().isAlwaysTrue() -> rows(it.input());
            case PlanStep.Calc it when onlyAppends.test(it) ->
                new Meaning(rows(it, Meaning::whole), rows(it.input()).needed());
            default -> new Meaning(rows(step, Meaning::whole), rows(step, Meaning::needed));
          };
      rows.put(step, known);
    }
    return known;
  }

  private String rows(PlanStep step, Function<Meaning, String> form) {
    return abridged(work(step) + step.inputs().stream().map(this::rows).map(form).toList());
  }
}
