package dev.reprise.replay;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.WatermarkUse;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.runtime.planning.StateDifferences;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two versions before either runs. A bundle has production's records, watermarks and
 * starting state, so it can judge only code that would be fed as production was, and to which that
 * state means the same.
 */
public final class Comparability {
  private static final String TRY = "Judge this code with try";

  private final Dataflow was;
  private final Dataflow is;
  private final Plan before;
  private final Plan after;

  /** Production's name for each operator that has another in the code. */
  private final Map<String, String> renames;

  /** An older version's edges only decide what the chain lacks, which its replay allows for. */
  private final boolean isNewest;

  private Comparability(Dataflow was, Dataflow is, boolean isNewest) {
    this.isNewest = isNewest;
    this.was = was;
    this.is = is;
    this.before = was.plan(1, Map.of());
    this.renames = Renames.between(before, is.plan(1, Map.of()));
    is.rename(renames);
    this.after = is.plan(1, Map.of());
  }

  /**
   * Refuses code that the bundle can't judge. One without production's code is a kept test's, and
   * claims only what its own events give.
   *
   * @param jar null for production's
   */
  public static void check(Bundle bundle, @Nullable Path jar, Answers answers, Scratch scratch)
      throws IOException, CannotVerify {
    if (bundle.jars().isEmpty()) {
      return;
    }
    Contents contents = bundle.contents();
    if (contents.chain() != null && contents.chain().skipsEvents()) {
      throw new CannotVerify(
          "this chain skips some events of its own keys, so other code would meet states that"
              + " production never had. Fetch it again");
    }
    // These classes are not the replay's, whose static fields must be fresh.
    try (Code production = Code.of(bundle, scratch);
        Code code = Code.of(jar, bundle, scratch);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      Map<Long, @Nullable Comparability> byAttempt = new HashMap<>();
      long newest =
          ChainParts.openingsOfAttempts(parts.all().getLast()).getLast().header().attempt();
      for (Bundle part : parts.all()) {
        boolean first = true;
        for (Frame.Opening opening : ChainParts.openingsOfAttempts(part)) {
          Comparability versions =
              byAttempt.computeIfAbsent(
                  opening.header().attempt(),
                  _ ->
                      of(production, code, answers, opening, opening.header().attempt() >= newest));
          if (versions != null) {
            versions.check(part, contents, first);
          }
          first = false;
        }
      }
    }
  }

  /** Null if either can't be defined, which the replay reports. */
  private static @Nullable Comparability of(
      Code production, Code code, Answers answers, Frame.Opening opening, boolean isNewest) {
    try {
      Map<String, String> parameters = answers.parametersFor(opening);
      return new Comparability(
          Code.withDefaultsOf(opening.header(), () -> Code.define(production, opening)),
          Code.withDefaultsOf(opening.header(), () -> Code.define(code, opening, parameters)),
          isNewest);
    } catch (RuntimeException | LinkageError _) {
      return null;
    }
  }

  private void check(Bundle part, Contents whole, boolean atItsStart)
      throws IOException, CannotVerify {
    String operator = part.contents().operator();
    if (after.operators().stream().noneMatch(it -> it.name().equals(operator))) {
      return; // The replay names what the code lacks.
    }
    checkFeeders(operator, operator, new HashSet<>());
    if (!atItsStart || before.isSource(operator)) {
      return;
    }
    // What a function makes of its own state is the very thing that a fix may change.
    boolean described =
        is.script() != null
            || before.operator(operator).kind() != Plan.Kind.PROCESS
            || Stream.of(was, is).anyMatch(it -> it.stage(operator).state().hasHostedWindows());
    List<String> changes = described ? changesOf(operator) : List.of();
    if (changes.isEmpty()) {
      return;
    }
    String changed = operator + ": " + String.join("; ", changes);
    if (ChainParts.startsWithState(part) || mayMatchOlderRows(part.contents())) {
      throw new CannotVerify(
          "this code would misread the state that epoch %s starts from. %s. %s"
              .formatted(
                  part.contents().firstEpoch(),
                  changed,
                  NoChangeHint.toReachBack(whole, part.contents().firstEpoch())));
    } else if (is.script() != null && whole.chain() == null && whole.crash() == null) {
      throw new CannotVerify(
          "the bundle has only the input that production's script gave. %s. %s"
              .formatted(changed, NoChangeHint.toReachBack(whole, part.contents().firstEpoch())));
    }
  }

  /** A join's key may hold nothing just because its match is stored under an old key. */
  private boolean mayMatchOlderRows(Contents part) {
    Plan.Task task = before.tasks(part.operator()).getFirst();
    return is.script() != null
        && part.firstEpoch() > 1
        && task.operator().kind() != Plan.Kind.WINDOW
        && before.channels(task).size() > 1;
  }

  /** A script describes its operators by its own names for them. */
  private List<String> changesOf(String operator) {
    return is.script() != null && renames.containsValue(operator)
        ? List.of("this script has another operator in its place")
        : StateDifferences.of(operator, was, is);
  }

  /** Compares all that leads to an operator, back to the sources. */
  private void checkFeeders(String operator, String towards, Set<String> seen) throws CannotVerify {
    if (!seen.add(operator)) {
      return;
    } else if (before.isSource(operator)) {
      checkSource(operator, towards);
      return;
    }
    List<String> old = feeders(before, operator);
    List<String> now = feeders(after, operator);
    if (isNewest && !old.equals(now)) {
      throw new CannotVerify(
          "production fed %s from %s, and this code feeds it from %s. %s"
              .formatted(operator, String.join(" and ", old), String.join(" and ", now), TRY));
    }
    for (String feeder : old) {
      if (now.contains(feeder)) {
        checkFeeders(feeder, towards, seen);
      }
    }
  }

  private void checkSource(String source, String towards) throws CannotVerify {
    for (var rename : renames.entrySet()) {
      if (isNewest && rename.getValue().equals(source)) {
        throw new CannotVerify(
            "this code reads %s in place of %s, and nothing shows that the two have the same records. If they have, judge it under the old name"
                .formatted(rename.getKey(), source));
      }
    }
    if (!source.equals(towards)
        && delay(was, source) != delay(is, source)
        && is.goesByWatermark(after, towards, WatermarkUse.possibleIn(is.definedBy()))) {
      throw new CannotVerify(
          "this code gives %s another lag, but a bundle has only production's watermarks. %s"
              .formatted(source, TRY));
    }
  }

  private static long delay(Dataflow dataflow, String source) {
    return dataflow.stage(source).logic() instanceof Logic.Source<?> it && it.eventTime() != null
        ? it.eventTime().watermarkDelay()
        : 0;
  }

  /** The operator that adds up a window's spread keys is part of that window. */
  private static List<String> feeders(Plan plan, String operator) {
    return plan.feeding(operator).stream()
        .filter(it -> plan.spreadBy(it) == null)
        .map(Plan.Operator::name)
        .sorted()
        .toList();
  }
}
