package dev.reprise.cluster.simulation;

import dev.reprise.store.manifest.Plan;
import java.util.Set;

/** How much capture the store can take. */
enum Bottleneck {
  NONE,
  /** Keyed operators' logs fit, but with sources' beside them, all are lost. */
  SOURCES,
  ALL;

  boolean loses(Set<String> captured, Plan plan) {
    return this == ALL
        || (this == SOURCES
            && captured.stream().anyMatch(name -> plan.operator(name).kind() == Plan.Kind.SOURCE));
  }
}
