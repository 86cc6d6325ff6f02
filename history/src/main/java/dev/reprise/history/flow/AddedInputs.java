package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The code's inputs that production got only in a later upgrade. The epochs before that run as if
 * such an input had been empty. No log can vouch for that if it fills a table which other records
 * read, or if it then brings a record whose time its consumers had passed without it.
 */
final class AddedInputs {
  /** By input, the last epoch that ran without it, and the consumers that went on meanwhile. */
  private final Map<String, Long> lackedUpTo = new HashMap<>();

  private final Map<String, Set<String>> consumers = new HashMap<>();
  private final Map<String, Long> passed = new ConcurrentHashMap<>();
  private final Set<String> missed = ConcurrentHashMap.newKeySet();

  /** An epoch with events runs by this wiring. */
  void noteEpoch(long epoch, Wiring wiring, Dataflow dataflow) {
    for (Plan.Operator source : wiring.is.operators()) {
      if (source.kind() == Plan.Kind.SOURCE && wiring.isUnfed(source)) {
        lackedUpTo.put(source.name(), epoch);
        follow(source.name(), source, wiring, dataflow);
      }
    }
  }

  private void follow(String input, Plan.Operator sender, Wiring wiring, Dataflow dataflow) {
    for (Plan.Port port : sender.ports()) {
      if (port.sink()) {
        continue;
      }
      Plan.Operator consumer = wiring.is.operator(port.target());
      if (wiring.isUnfed(consumer)) {
        follow(input, consumer, wiring, dataflow);
      } else if (sender.kind() == Plan.Kind.BROADCAST || consumer.kind() == Plan.Kind.BROADCAST) {
        missed.add(input);
      } else if (dataflow.goesByWatermark(wiring.is, consumer.name(), false)) {
        consumers.computeIfAbsent(input, _ -> new HashSet<>()).add(consumer.name());
      }
    }
  }

  /** An attempt ends with these snapshots. */
  void noteEnd(List<TaskSnapshot> snapshots) {
    consumers.forEach((input, names) ->
        snapshots.stream()
            .filter(it -> names.contains(it.operator()))
            .forEach(it -> passed.merge(input, EndOfInput.last(it.watermark()), Math::max)));
    consumers.clear();
  }

  /** Looks at what a source's task has sent. Any thread may call it. */
  void noteSent(Plan plan, Plan.Task source, Step played) {
    Long watermark = passed.get(source.operator().name());
    if (watermark == null) {
      return;
    }
    List<Plan.Route> routes = plan.routes(source);
    for (LogEntry.Output output : played.outputs()) {
      if (routes.get(output.route()).consumer() != null && reaches(output.records(), watermark)) {
        missed.add(source.operator().name());
      }
    }
  }

  private static boolean reaches(Bytes records, long watermark) {
    for (var all = new Records().reset(records.array(), records.from(), records.to());
        all.next(); ) {
      if (all.time() <= watermark) {
        return true;
      }
    }
    return false;
  }

  /** Those that earlier epochs would have needed, each with the last epoch that lacked it. */
  Map<String, Long> missed() {
    var found = new TreeMap<>(lackedUpTo);
    found.keySet().retainAll(missed);
    return found;
  }
}
