package dev.reprise.engine.graph;

/**
 * Keeps results that replace earlier ones away from operators that would take them for more.
 *
 * <p>A window with an allowed lateness gives its result again for each late record. A window,
 * session or join further on can't tell that from another record, and can't take the first back.
 */
final class RevisionCheck {
  private RevisionCheck() {}

  static void check(Dataflow dataflow) {
    for (Stage stage : dataflow.stages()) {
      if ((stage.logic() instanceof Logic.Windowed<?, ?, ?> it && it.latenessMillis() > 0)
          || (stage.logic() instanceof Sessions<?, ?, ?> its && its.latenessMillis() > 0)) {
        follow(dataflow, stage.name(), stage);
      }
    }
  }

  private static void follow(Dataflow dataflow, String origin, Stage stage) {
    for (FusedStep step : FusedStep.leaves(stage.steps())) {
      if (step instanceof FusedStep.ToEdge it) {
        arrive(dataflow, origin, dataflow.stage(stage.target(it.port())));
      } else if (step instanceof FusedStep.Forwarded<?> it) {
        arrive(dataflow, origin, dataflow.stage(stage.target(it.port())));
      }
    }
  }

  private static void arrive(Dataflow dataflow, String origin, Stage stage) {
    if (stage.logic() instanceof Logic.Processed<?, ?, ?, ?> process) {
      if (process.onlyPasses()) {
        follow(dataflow, origin, stage);
      }
    } else if (!(stage.logic() instanceof BroadcastTable<?, ?, ?>)) {
      throw new IllegalArgumentException(
          "%s allows lateness, so it may give a window's result several times, and %s would count each of them. Put the lateness into the input's lag instead, so that each result comes once, or turn results into differences with a process step between the two"
              .formatted(origin, stage.name()));
    }
  }
}
