package dev.reprise.replay.verify;

import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.store.manifest.Plan;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Says whose results in a chain are those of a real run. Up to the first operator that other code
 * changes, each has production's input. One behind that has its real input only if the chain has
 * every event on the way there, and all start from the state of one epoch.
 */
final class ChangeReach {
  private final ChainParts chain;
  private final long firstEpoch;
  private final Set<String> changed = new HashSet<>();
  private final Set<String> unverified = new TreeSet<>();

  ChangeReach(ChainParts chain) {
    this.chain = chain;
    this.firstEpoch =
        chain.all().stream().mapToLong(it -> it.contents().firstEpoch()).min().orElseThrow();
  }

  /** Notes what the two versions did with some events. */
  void note(List<Pairing.Pair> pairs) {
    for (Pairing.Pair pair : pairs) {
      HandledEvent was = pair.was();
      HandledEvent is = pair.is();
      if (was == null
          || is == null
          || was.event().state().differsFrom(is.event().state())
          || pair.outputsDiffer(it -> it.consumer() != null)) {
        changed.add(pair.either().log().operator());
        return;
      }
    }
  }

  /**
   * Judges a part under one of its plans. All that feed it must have been noted.
   *
   * @param inDoubt whether an earlier part has shown a change that no chain can follow
   */
  void enter(Contents part, Plan plan, boolean inDoubt) {
    String operator = part.operator();
    if (!plan.isSource(operator)
        && (inDoubt
            || (isReached(plan, operator)
                && (part.firstEpoch() > firstEpoch || !hasAllInput(plan, operator))))) {
      unverified.add(operator);
    }
  }

  private boolean isReached(Plan plan, String operator) {
    return plan.feeding(operator).stream().anyMatch(it -> maySendOthers(plan, it.name()));
  }

  private boolean maySendOthers(Plan plan, String operator) {
    return changed.contains(operator) || isReached(plan, operator);
  }

  private boolean hasAllInput(Plan plan, String operator) {
    return plan.feeding(operator).stream()
        .map(Plan.Operator::name)
        .filter(it -> maySendOthers(plan, it))
        .allMatch(
            it -> !chain.lacksEventsOf(it) && !unverified.contains(it) && hasAllInput(plan, it));
  }

  Set<String> unverified() {
    return Collections.unmodifiableSet(unverified);
  }
}
