package dev.reprise.sql.plan.query;

import dev.reprise.sql.plan.steps.StepOrigin;
import dev.reprise.sql.plan.syntax.Place;
import java.util.List;
import org.apache.calcite.rel.RelNode;
import org.apache.calcite.rel.hint.HintPredicates;
import org.apache.calcite.rel.hint.HintStrategyTable;
import org.apache.calcite.rel.hint.Hintable;
import org.apache.calcite.rel.hint.RelHint;
import org.jspecify.annotations.Nullable;

/** Carries each node's {@link StepOrigin} through Calcite's rules, as a hint. */
final class OriginHints {
  private static final String NAME = "ORIGIN";

  /** Keeps Calcite from passing the hint on to other nodes, and lets a table have OPTIONS. */
  static final HintStrategyTable STRATEGIES =
      HintStrategyTable.builder()
          .hintStrategy(NAME, (_, _) -> false)
          .hintStrategy("OPTIONS", HintPredicates.TABLE_SCAN)
          .build();

  private OriginHints() {}

  /** Gives the origin to each node in the tree that has none yet. */
  static RelNode mark(RelNode node, StepOrigin origin) {
    if (read(node) != null) {
      return node;
    }
    for (int i = 0; i < node.getInputs().size(); i++) {
      node.replaceInput(i, mark(node.getInput(i), origin));
    }
    List<String> parts =
        List.of(
            String.valueOf(origin.place().line()),
            String.valueOf(origin.place().column()),
            origin.owner());
    return node instanceof Hintable hintable
        ? hintable.withHints(List.of(RelHint.builder(NAME).hintOptions(parts).build()))
        : node;
  }

  static @Nullable StepOrigin read(RelNode node) {
    if (!(node instanceof Hintable hintable) || hintable.getHints().isEmpty()) {
      return null;
    }
    List<String> parts = hintable.getHints().getFirst().listOptions;
    return new StepOrigin(
        new Place(Integer.parseInt(parts.get(0)), Integer.parseInt(parts.get(1))), parts.get(2));
  }
}
