package dev.reprise.runtime.planning;

import dev.reprise.connect.Connectors;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.PipelineChoice;
import dev.reprise.engine.graph.ZoneHistory;
import dev.reprise.engine.upgrade.Lifetimes;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.runtime.exchange.Holding;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides whether a version can start from another's snapshots. */
public final class UpgradeCheck {
  private UpgradeCheck() {}

  /**
   * Why it can't, or null if it can.
   *
   * @param dropped the operators whose state may be lost
   */
  public static @Nullable String refusal(
      Version was,
      List<TaskSnapshot> snapshots,
      Submission submission,
      Plan plan,
      List<String> dropped) {
    return refusal(
        was.plan(),
        snapshots,
        was.submission().inputs(),
        plan,
        submission.inputs(),
        dropped,
        isSameProgram(was.submission(), submission));
  }

  /**
   * Held records belong to the program that sent them, since they have passed its steps. Why other
   * code or parameters can't take them over, or null.
   *
   * @param kept whether the user has vouched for an operator, as one must whose held record crashes
   */
  public static @Nullable String refusalOfHeld(
      Submission was, List<TaskSnapshot> snapshots, Submission is, Predicate<String> kept) {
    List<String> holders =
        snapshots.stream()
            .filter(TaskSnapshot::holdsRecords)
            .map(TaskSnapshot::operator)
            .distinct()
            .filter(kept.negate())
            .toList();
    return holders.isEmpty() || isSameProgram(was, is)
        ? null
        : "%s holds records that wait for its timers, and they have already passed the old code before it. Let it run until those timers have fired, and try again, or start from an epoch before them. If the new code may handle those records as they are, add --keep-state %s"
            .formatted(String.join(" and ", holders), String.join(" --keep-state ", holders));
  }

  /** A fork, or an upgrade that names the same jar, stores it under a name of its own. */
  private static boolean isSameProgram(Submission was, Submission is) {
    return Layout.hashOfCode(was.code().name()).equals(Layout.hashOfCode(is.code().name()))
        && meanTheSame(was.parameters(), is.parameters());
  }

  /** The same, by each version's plan and the URLs of its inputs. */
  public static @Nullable String refusal(
      Plan was,
      List<TaskSnapshot> snapshots,
      Map<String, String> read,
      Plan plan,
      Map<String, String> reads,
      List<String> dropped) {
    return refusal(was, snapshots, read, plan, reads, dropped, false);
  }

  /** In a trial, only the operators that have state must fit, but in the whole graph. */
  public static @Nullable String refusalOfTrial(
      Plan whole, List<TaskSnapshot> snapshots, Plan plan) {
    Set<String> stateful = withState(snapshots);
    List<Plan.Operator> before = new ArrayList<>();
    for (Plan.Operator was : whole.operators()) {
      Plan.Operator is =
          stateful.contains(was.name())
              ? was
              : plan.operators().stream()
                  .filter(it -> it.name().equals(was.name()))
                  .findAny()
                  .orElse(was);
      before.add(
          new Plan.Operator(
              is.name(),
              is.kind(),
              is.parallelism(),
              is.inputSchema(),
              is.keySchema(),
              is.stateSchema(),
              was.ports(),
              is.partitions(),
              is.encoding(),
              is.rules()));
    }
    List<String> all = before.stream().map(Plan.Operator::name).toList();
    return refusal(new Plan(whole.keyGroups(), before), List.of(), Map.of(), plan, Map.of(), all);
  }

  /**
   * A trial may lack an operator that has state, or have a new one. Both at once may be a renaming,
   * after which the empty operator would correct right lines.
   *
   * @param kept the new operators that may start empty all the same
   */
  public static @Nullable String refusalOfRenaming(
      Plan was, List<TaskSnapshot> snapshots, Plan plan, List<String> kept) {
    List<String> lost = onlyIn(was, plan).filter(withState(snapshots)::contains).toList();
    List<String> empty = onlyIn(plan, was).filter(it -> !kept.contains(it)).toList();
    return lost.isEmpty() || empty.isEmpty()
        ? null
        : "the new code lacks %s, whose state would be lost, and %s would start empty. If an operator was renamed, keep its name; to go on all the same, add --keep-state %s"
            .formatted(
                String.join(", ", lost),
                String.join(", ", empty),
                String.join(" --keep-state ", empty));
  }

  private static Stream<String> onlyIn(Plan one, Plan other) {
    List<String> others = other.operators().stream().map(Plan.Operator::name).toList();
    return one.operators().stream()
        .filter(it -> it.kind() != Plan.Kind.SOURCE && !others.contains(it.name()))
        .map(Plan.Operator::name);
  }

  private static Set<String> withState(List<TaskSnapshot> snapshots) {
    return snapshots.stream()
        .filter(it -> !it.runs().isEmpty())
        .map(TaskSnapshot::operator)
        .collect(Collectors.toSet());
  }

  private static @Nullable String refusal(
      Plan was,
      List<TaskSnapshot> snapshots,
      Map<String, String> read,
      Plan plan,
      Map<String, String> reads,
      List<String> dropped,
      boolean sameProgram) {
    for (Plan.Operator before : was.operators()) {
      String name = before.name();
      Plan.Operator after =
          plan.operators().stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
      if (after == null && !dropped.contains(name)) {
        return "the new code has no operator called '%s', so its %s would be lost. If it was renamed, keep its name; if it is to go, add --drop %s"
            .formatted(name, before.kind() == Plan.Kind.SOURCE ? "position" : "state", name);
      }
      if (after != null && beginsSpreadingNewInput(name, was, plan)) {
        return "%s can't begin spreading in the upgrade that gives it another input, since late records of its hot keys could be lost. Add the input first, and spreading in a later upgrade"
            .formatted(name);
      }
      if (snapshots.stream().anyMatch(it -> it.operator().equals(name) && it.holdsRecords())
          && (after == null || !Holding.fits(was, before, plan, reads))) {
        return "%s holds records that wait for its timers, so it can't be dropped now, its input's type and any state that expires can't change, its results can't go to a new output or gain keys, nor can the pipeline gain a table, an order of inputs or another kind of input. Let it run until those timers have fired, and try again"
            .formatted(name);
      }
      try {
        if (after != null) {
          check(before, after);
          checkInput(read.get(name), reads.get(name));
          checkTime(after, plan, snapshots);
          if (!Objects.equals(before.stateSchema(), after.stateSchema())) {
            checkEarlyDays(before, after, snapshots);
          }
          // An earlier release's plan may leave out a lifetime that the program has always had.
          if (!sameProgram) {
            Lifetimes.checkAsNew(before, after, snapshots);
          }
        }
      } catch (IllegalArgumentException e) {
        return "%s can't carry on from its snapshot: %s. To start it afresh instead, give it a new name and add --drop %s"
            .formatted(name, String.valueOf(e.getMessage()).replaceFirst("\\.$", ""), name);
      }
    }
    return null;
  }

  /**
   * The operator that adds up hot keys starts with no watermark. An input that is behind would keep
   * it behind the window's own, so it would add late records to totals that are then dropped.
   */
  private static boolean beginsSpreadingNewInput(String window, Plan was, Plan plan) {
    String adder = window + "-hot";
    List<String> before = upstream(was, window).toList();
    return !before.contains(adder)
        && upstream(plan, window).anyMatch(adder::equals)
        && !upstream(plan, adder).allMatch(before::contains);
  }

  private static Stream<String> upstream(Plan plan, String operator) {
    return plan.feeding(operator).stream()
        .flatMap(it -> Stream.concat(Stream.of(it.name()), upstream(plan, it.name())));
  }

  /** Event time never goes back, so an operator whose input has ended can take no more. */
  private static void checkTime(Plan.Operator operator, Plan plan, List<TaskSnapshot> snapshots) {
    if (operator.kind() != Plan.Kind.SOURCE
        && operator.kind() != Plan.Kind.BROADCAST
        && watermarks(operator, snapshots).anyMatch(EndOfInput::is)
        && goesOn(operator, plan, snapshots)) {
      throw new IllegalArgumentException(
          "its input had ended, so every new record would be late. Go back to before that with"
              + " --from-epoch");
    }
  }

  private static void checkEarlyDays(
      Plan.Operator was, Plan.Operator is, List<TaskSnapshot> snapshots) {
    if (!Objects.equals(was.stateSchema(), is.stateSchema())
        && watermarks(was, snapshots).anyMatch(it -> it > Long.MIN_VALUE && it < 0)
        && ZoneHistory.differBefore1970(
            StateUpgrade.parse(was.stateSchema()), StateUpgrade.parse(is.stateSchema()))) {
      throw new IllegalArgumentException(
          "its open windows are from before 1970, and were cut by other rules for their zone");
    }
  }

  /** Whether records can still reach it. A table's changes are never late. */
  private static boolean goesOn(Plan.Operator operator, Plan plan, List<TaskSnapshot> snapshots) {
    if (operator.kind() == Plan.Kind.SOURCE) {
      return watermarks(operator, snapshots).min().orElse(Long.MIN_VALUE) != Long.MAX_VALUE;
    }
    return plan.feeding(operator.name()).stream()
        .anyMatch(it -> it.kind() != Plan.Kind.BROADCAST && goesOn(it, plan, snapshots));
  }

  private static LongStream watermarks(Plan.Operator operator, List<TaskSnapshot> snapshots) {
    return snapshots.stream()
        .filter(task -> task.operator().equals(operator.name()))
        .mapToLong(TaskSnapshot::watermark);
  }

  private static void check(Plan.Operator before, Plan.Operator after) {
    StateUpgrade upgrade = StateUpgrade.between(before, after, 0);
    if (upgrade != null) {
      upgrade.refuseRenames();
    }
    if (!Objects.equals(before.stateSchema(), after.stateSchema())) {
      String was = StateUpgrade.parse(before.stateSchema()).getDoc();
      String is = StateUpgrade.parse(after.stateSchema()).getDoc();
      if (was != null && !was.equals(is)) {
        throw new IllegalArgumentException("it has state for " + was + ", not for " + is);
      }
      if (!Objects.equals(
          ZoneHistory.notedOn(StateUpgrade.parse(before.stateSchema())),
          ZoneHistory.notedOn(StateUpgrade.parse(after.stateSchema())))) {
        throw new IllegalArgumentException(
            "it has state for "
                + was
                + " under other rules for that zone than this JDK has; to keep those, upgrade with"
                + " the JDK that submitted it");
      }
    }
    if (!layout(before).equals(layout(after))) {
      throw new IllegalArgumentException("its files would be cut into records in another way");
    }
  }

  private static Class<?> layout(Plan.Operator source) {
    return source.encoding() == null ? Void.class : source.encoding().getClass();
  }

  /** Positions mean nothing in another input, though options such as a rate may change. */
  private static void checkInput(@Nullable String was, @Nullable String is) {
    if (was == null && is != null) {
      throw new IllegalArgumentException(
          "it has a position from before it was dropped, until the pipeline commits an epoch");
    }
    if (was != null && is != null && !isSameInput(was, is)) {
      throw new IllegalArgumentException("its position is in " + was + ", not in " + is);
    }
  }

  /** Whether two sets of parameters differ only in the records that they set aside. */
  public static boolean meanTheSame(Map<String, String> was, Map<String, String> is) {
    return Stream.concat(was.keySet().stream(), is.keySet().stream())
        .filter(key -> !key.startsWith("reprise.") || key.equals(PipelineChoice.PARAMETER))
        .allMatch(key -> Objects.equals(was.get(key), is.get(key)));
  }

  public static boolean isSameCode(Submission was, Submission is) {
    return was.code().equals(is.code()) && meanTheSame(was.parameters(), is.parameters());
  }

  public static boolean isSameInput(String was, String is) {
    return was.equals(is)
        || Connectors.inputRules(was).identity(was).equals(Connectors.inputRules(is).identity(is));
  }
}
