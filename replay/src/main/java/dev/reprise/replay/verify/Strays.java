package dev.reprise.replay.verify;

import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Watches the records that only changed code sends, and that no part of a chain takes. Most lead
 * away from the chain. Once one would have come back into it, the later parts are fed wrongly.
 */
final class Strays {
  private final ChainParts chain;

  /** By operator, the first epoch that the chain has of it. */
  private final Map<String, Long> firstEpochs = new HashMap<>();

  private @Nullable String missed;

  Strays(ChainParts chain) {
    this.chain = chain;
    for (Bundle part : chain.all()) {
      firstEpochs.merge(part.contents().operator(), part.contents().firstEpoch(), Math::min);
    }
  }

  void note(HandledEvent sender, String target) {
    // A chain takes one copy of a change to a table, so the other copies are not missed.
    if (missed != null || sender.writes().operator().kind() == Plan.Kind.BROADCAST) {
      return;
    }
    long epoch = sender.log().epoch();
    if (!firstEpochs.containsKey(target)
        && sender.reads().plan().operators().stream().noneMatch(it -> it.name().equals(target))) {
      if (leadsBack(sender.writes().plan(), target, epoch)) {
        missed =
            "%s is new in this code and feeds operators of the chain, whose replay runs only those that production had. Judge this code with try"
                .formatted(target);
      }
    } else if (chain.lacksKeysOf(target) && firstEpochs.getOrDefault(target, epoch) <= epoch) {
      missed =
          "in epoch %s this code sends %s a record for a key whose state the chain lacks, since it crosses a rescale, an upgrade or a gap. Fetch fewer --epochs, or judge this code with try"
              .formatted(epoch, target);
    }
  }

  private boolean leadsBack(Plan plan, String operator, long epoch) {
    return plan.operator(operator).ports().stream()
        .filter(port -> !port.sink())
        .anyMatch(port ->
            firstEpochs.getOrDefault(port.target(), Long.MAX_VALUE) <= epoch
                || leadsBack(plan, port.target(), epoch));
  }

  /** Why the chain's later parts lack records that the code would send them, or null. */
  @Nullable String missed() {
    return missed;
  }
}
