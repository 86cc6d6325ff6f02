package dev.reprise.client;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.InputRules;
import dev.reprise.connect.Connectors;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** Asks connectors whether a step back or a fork may have the inputs that it takes over. */
final class InputHandover {
  private interface Check {
    void of(InputRules rules, Address theirs, Address ours);
  }

  private InputHandover() {}

  static String inherited(String pipeline, String input, String url, boolean byAFork) {
    InputRules rules = Connectors.inputRules(url);
    return byAFork
        ? rules.inheritedByFork(url, new Connectors(pipeline).written(input, url))
        : rules.inherited(url, false);
  }

  static void check(ClusterClient client, Store store, History origin, StartingPoint start, Job job)
      throws IOException {
    Submission current = origin.version().submission();
    if (start.epoch() <= origin.lastEpoch()) {
      checkSharedInputs(current, job.name(), job.inputs(), InputRules::checkRewind);
      checkSharedInputs(
          start.version().submission(), job.name(), job.inputs(), InputRules::checkRewind);
    }
    Map<String, String> changed = new TreeMap<>(job.inputs());
    if (job.name().equals(current.name())) {
      changed.entrySet().removeAll(current.inputs().entrySet());
    }
    if (!changed.isEmpty()) {
      new Sharing(job.name(), changed).make(client, store);
    }
  }

  /** Refuses inputs that can't be shared with a pipeline that still needs them. */
  record Sharing(String pipeline, Map<String, String> inputs) implements FamilyCall {
    @Override
    public long run(Store store, MarkSurvey.Reader marks) throws IOException {
      for (History other : OutputPlaces.everyPipeline(store)) {
        if (!other.ended() && !other.version().submission().name().equals(pipeline)) {
          checkSharedInputs(
              other.version().submission(), pipeline, inputs, InputRules::checkSharing);
        }
      }
      return 0;
    }
  }

  private static void checkSharedInputs(
      Submission other, String pipeline, Map<String, String> inputs, Check check) {
    for (var theirs : other.inputs().entrySet()) {
      for (var ours : inputs.entrySet()) {
        if (UpgradeCheck.isSameInput(theirs.getValue(), ours.getValue())) {
          check.of(
              Connectors.inputRules(ours.getValue()),
              new Connectors(other.name()).written(theirs.getKey(), theirs.getValue()),
              new Connectors(pipeline).written(ours.getKey(), ours.getValue()));
        }
      }
    }
  }
}
