package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Watches the records that only changed code sends, and that no part of a chain takes. Most lead
 * away from the chain. Once one would have come back into it, the later parts are fed wrongly.
 */
final class Strays {
  private static final String WIDER = "Fetch the chain with --wide, or judge this code with try";

  private final ChainParts chain;

  /** By operator, the first epoch that the chain has of it. */
  private final Map<String, Long> firstEpochs = new HashMap<>();

  private @Nullable String missed;
  private @Nullable String doubt;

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
    if (!firstEpochs.containsKey(target) && !ran(sender, target)) {
      if (leadsBack(sender.writes().plan(), target, epoch)) {
        missed =
            "%s is new in this code and feeds operators of the chain, whose replay runs only those that production had. Judge this code with try"
                .formatted(target);
      }
    } else if (chain.lacksKeysOf(target) && firstEpochs.getOrDefault(target, epoch) <= epoch) {
      missed =
          "in epoch %s this code sends %s a record for a key whose state the chain lacks, since it crosses a rescale, an upgrade or a gap. Fetch fewer --epochs, or judge this code with try"
              .formatted(epoch, target);
    } else if (doubt == null
        && ran(sender, target)
        && leadsBack(sender.writes().plan(), target, epoch)) {
      doubt =
          "in epoch %s this code sends %s a record for a key that the chain lacks, and whose results could come back into it. %s"
              .formatted(epoch, target, WIDER);
    }
  }

  /**
   * Compares where an event sends its records. If a part has only some of its operator's events, a
   * change that it shows may also be true of the others, whose records would then enter the chain.
   */
  void compare(HandledEvent was, HandledEvent is) {
    String sender = was.log().operator();
    if (doubt != null || was.event().outputs().equals(is.event().outputs())) {
      return;
    }
    Map<String, Set<Bytes>> before = keysByTarget(was);
    keysByTarget(is)
        .forEach((target, keys) -> {
          Set<Bytes> old = before.get(target);
          if (old == null && chain.lacksDroppedLines(sender, target)) {
            doubt =
                "this code sends %s a record for a line of %s that sent it none, and the chain has only some such lines. %s"
                    .formatted(target, sender, WIDER);
          } else if (old == null && chain.lacksSilentKeys(sender, target)) {
            doubt =
                "this code sends %s a record for an event of %s that sent it none, and the chain lacks the other keys with such events. %s"
                    .formatted(target, sender, WIDER);
          } else if (old != null && !old.containsAll(keys) && !hasAllEventsOf(sender)) {
            doubt =
                "in epoch %s this code gives a record for %s another key, so events of %s that the chain lacks could reach its keys. %s"
                    .formatted(was.log().epoch(), target, sender, WIDER);
          }
        });
  }

  private static boolean ran(HandledEvent event, String operator) {
    return event.reads().plan().operators().stream().anyMatch(it -> it.name().equals(operator));
  }

  private boolean hasAllEventsOf(String operator) {
    return chain.hasWholeTasksOf(operator) || chain.lacksKeysOf(operator);
  }

  /** The keys of an event's records for each operator of the chain. */
  private Map<String, Set<Bytes>> keysByTarget(HandledEvent event) {
    Map<String, Set<Bytes>> keys = new TreeMap<>();
    for (LogEntry.Output output : event.event().outputs()) {
      Plan.Route route = event.route(output);
      if (route.consumer() != null && firstEpochs.containsKey(route.target())) {
        keys.computeIfAbsent(route.target(), _ -> new HashSet<>())
            .add(Event.key(Event.first(output.records())));
      }
    }
    return keys;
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

  /** Why events that only a wide chain has could change what this one shows, or null. */
  @Nullable String doubt() {
    return doubt;
  }
}
