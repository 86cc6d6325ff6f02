package dev.reprise.runtime.planning;

import dev.reprise.api.internal.Scripted;
import dev.reprise.engine.graph.Dataflow;
import java.util.ArrayList;
import java.util.List;

/** Compares what two programs say that an operator's state means. It needs no record or store. */
public final class StateDifferences {
  private StateDifferences() {}

  /**
   * Every reason why the later program might misread what the earlier one stored, in words that
   * follow the operator's name and a colon. Both must have the operator. Java's key functions,
   * totals and orders are not among them, since only a {@link StateMeaningCheck} can try those.
   */
  public static List<String> of(String operator, Dataflow was, Dataflow is) {
    Scripted old = was.script();
    Scripted now = is.script();
    if (old != null && now != null) {
      return ScriptMeanings.changesOf(operator, old, now);
    }
    List<String> changes =
        new ArrayList<>(was.stage(operator).state().changesIn(is.stage(operator).state()));
    if (old != null || now != null) {
      changes.add("only one of the versions is a script");
    }
    return changes;
  }
}
