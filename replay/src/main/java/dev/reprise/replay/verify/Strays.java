package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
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

  /** The operators in which some key starts with state. */
  private final Set<String> withState = new HashSet<>();

  /** Of a whole task that may have had state before the chain, the keys whose state it has. */
  private final Map<String, Set<Bytes>> knownKeys = new HashMap<>();

  private @Nullable String missed;
  private @Nullable String doubt;

  Strays(ChainParts chain) throws IOException {
    this.chain = chain;
    for (Bundle part : chain.all()) {
      Contents own = part.contents();
      firstEpochs.merge(own.operator(), own.firstEpoch(), Math::min);
      if (ChainParts.startsWithState(part)) {
        withState.add(own.operator());
      }
    }
    for (Bundle part : ChainParts.keyed(chain.all())) {
      if (part.contents().wholeTask() && part.contents().firstEpoch() > 1) {
        addKeys(part, knownKeys.computeIfAbsent(part.contents().operator(), _ -> new HashSet<>()));
      }
    }
  }

  private static void addKeys(Bundle part, Set<Bytes> keys) throws IOException {
    try (Tape tape = part.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        Bytes inputs = frame instanceof Step step ? step.inputs() : Bytes.EMPTY;
        for (var all = new Records().reset(inputs.array(), inputs.from(), inputs.to());
            all.next(); ) {
          keys.add(Bytes.of(Event.key(all).toArray()));
        }
      }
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

  /** Compares the keys that an event gives its records, with the state that the chain has. */
  void compare(@Nullable HandledEvent was, HandledEvent is) {
    if (doubt != null
        || is.writes().operator().kind() == Plan.Kind.BROADCAST
        || (was != null && was.event().outputs().equals(is.event().outputs()))) {
      return;
    }
    Map<String, Set<Bytes>> before = was == null ? Map.of() : keysByTarget(was);
    keysByTarget(is)
        .forEach((target, keys) -> {
          Set<Bytes> old = before.getOrDefault(target, Set.of());
          if (withState.contains(target) && !old.containsAll(keys) && !keys.containsAll(old)) {
            doubt =
                "in epoch %s this code gives a record for %s another key, and the state that the chain starts from is under the old keys. Fetch more --epochs, with --wide"
                    .formatted(is.log().epoch(), target);
          } else if (!knownKeys.getOrDefault(target, keys).containsAll(keys)) {
            doubt =
                "in epoch %s this code sends %s a record for a key that had no event there, and whose state the chain therefore lacks. Fetch more --epochs, or judge this code with try"
                    .formatted(is.log().epoch(), target);
          }
        });
  }

  private static boolean ran(HandledEvent event, String operator) {
    return event.reads().plan().operators().stream().anyMatch(it -> it.name().equals(operator));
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
