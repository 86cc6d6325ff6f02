package dev.reprise.runtime;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.ListState;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.store.manifest.Plan;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A raised feature level does not change the answers of a program that is already running. */
class EarlierPlanTest {
  static final class Amount {
    long cents;
  }

  private static final StateField<ListState<Amount>> ALL = StateField.list("all", Amount.class);

  private static final PipelineDefinition CHANGING =
      pipeline ->
          pipeline
              .read("in", Long.class)
              .untimed()
              .keyBy(_ -> "key")
              .keeping(ALL)
              .process(
                  "op",
                  Long.class,
                  Long.class,
                  (cents, state, out) -> {
                    state.get(ALL).add(new Amount());
                    out.emit(requireNonNull(state.get(ALL).first()).cents += cents);
                  })
              .writeTo("out");

  @ParameterizedTest
  @CsvSource({"7, 5", "8, 10"})
  void aChangeToAListsObjectIsStoredOnceThePipelineIsUpgraded(
      int rules, String last, @TempDir Path in) throws Exception {
    Files.writeString(in.resolve("a.jsonl"), "5\n5\n");
    try (var run = new LocalPipeline(CHANGING, in.toString())) {
      run.oncePlanned = () -> run.plan = plannedBy(rules, run.plan);
      assertThat(run.start(1).finish().committed.get("out")).containsExactly("5", last);
    }
  }

  private static Plan plannedBy(int rules, Plan plan) {
    return new Plan(
        plan.keyGroups(),
        plan.operators().stream()
            .map(it ->
                new Plan.Operator(
                    it.name(),
                    it.kind(),
                    it.parallelism(),
                    it.inputSchema(),
                    it.keySchema(),
                    it.stateSchema(),
                    it.ports(),
                    it.partitions(),
                    it.encoding(),
                    rules))
            .toList());
  }
}
