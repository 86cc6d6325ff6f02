package dev.reprise.client;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.InputRules;
import dev.reprise.connect.Connectors;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;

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

  static void check(Store store, History origin, StartingPoint start, Job job) throws IOException {
    Submission current = origin.version().submission();
    if (start.epoch() <= origin.lastEpoch()) {
      checkSharedInputs(current, job, InputRules::checkRewind);
      checkSharedInputs(start.version().submission(), job, InputRules::checkRewind);
    }
    if (!job.name().equals(current.name())) {
      for (History other : OutputPlaces.everyPipeline(store)) {
        if (!other.ended()) {
          checkSharedInputs(other.version().submission(), job, InputRules::checkSharing);
        }
      }
    }
  }

  private static void checkSharedInputs(Submission other, Job job, Check check) {
    for (var theirs : other.inputs().entrySet()) {
      for (var ours : job.inputs().entrySet()) {
        if (UpgradeCheck.isSameInput(theirs.getValue(), ours.getValue())) {
          check.of(
              Connectors.inputRules(ours.getValue()),
              new Connectors(other.name()).written(theirs.getKey(), theirs.getValue()),
              new Connectors(job.name()).written(ours.getKey(), ours.getValue()));
        }
      }
    }
  }
}
