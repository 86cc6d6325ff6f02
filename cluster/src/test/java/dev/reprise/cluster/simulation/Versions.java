package dev.reprise.cluster.simulation;

import dev.reprise.cluster.control.Request;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.util.ArrayList;
import java.util.List;

/** Other versions of the simulated pipeline. */
final class Versions {
  static final String EXTRA = "extra";

  private Versions() {}

  /** An upgrade to a new jar, which has a third operator if {@code extra}. */
  static Request.Upgrade next(History seen, String id, boolean extra, Request.Origin origin) {
    Submission was = seen.version().submission();
    Plan plan = seen.version().plan();
    var operators = new ArrayList<>(plan.operators().subList(0, 2));
    if (extra) {
      int tasks = seen.version().width();
      operators.add(
          new Plan.Operator(EXTRA, Plan.Kind.PROCESS, tasks, "", "", "", List.of(), List.of()));
    }
    var submission =
        new Submission(
            was.name(),
            new StoredObject(Layout.code(was.name(), id), 0, 0),
            was.parameters(),
            was.inputs(),
            was.outputs(),
            was.epochMillis(),
            was.capture(),
            was.retention());
    return new Request.Upgrade(
        id,
        seen.version().request(),
        submission,
        new Plan(plan.keyGroups(), operators),
        List.of(EXTRA),
        origin);
  }
}
