package dev.reprise.client;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.InputRules;
import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.UrlParts;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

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

  /** The options that are one pipeline's alone, such as a consumer group. */
  static Map<String, String> ownOptions(String url) {
    InputRules rules = Connectors.inputRules(url);
    var inherited = UrlParts.of(rules.inherited(url, true)).options();
    return UrlParts.of(rules.inherited(url, false))
        .only(it -> !inherited.containsKey(it))
        .options();
  }

  static boolean changesOwnOptions(String was, String is) {
    return !ownOptions(was).equals(ownOptions(is));
  }

  /** Whether two pipelines of one name can read at this URL side by side. */
  static boolean canBeShared(String pipeline, String input, String url) {
    try {
      Address address = new Connectors(pipeline).written(input, url);
      Connectors.inputRules(url).checkSharing(address, address);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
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
      new Sharing(job.name(), changed, regrouped(current.file(), job.script())).make(client, store);
    }
    // A pipeline that runs on may move its own server beyond these cursors.
    if (job.name().equals(current.name()) && !origin.stopped()) {
      return;
    }
    for (var input : changed.entrySet()) {
      Map<String, Source.Cursor> cursors =
          Connectors.isFolder(input.getValue())
              ? Map.of()
              : CursorSurvey.cursorsOf(input.getKey(), start.version().plan(), start.snapshots());
      if (!cursors.isEmpty()
          && UpgradeCheck.isSameInput(
              start.version().submission().inputs().getOrDefault(input.getKey(), input.getValue()),
              input.getValue())) {
        new CursorSurvey(job.name(), input.getKey(), input.getValue(), cursors, null, null)
            .check(client);
      }
    }
  }

  /** The inputs whose {@link #ownOptions} a script has just changed. */
  private static List<String> regrouped(@Nullable CodeFile was, @Nullable CodeFile is) {
    GivenUrls said = was == null ? null : was.urls();
    GivenUrls says = is == null ? null : is.urls();
    return said == null || says == null
        ? List.of()
        : says.inputs().entrySet().stream()
            .filter(it ->
                changesOwnOptions(
                    said.inputs().getOrDefault(it.getKey(), it.getValue()), it.getValue()))
            .map(Map.Entry::getKey)
            .toList();
  }

  /**
   * Refuses inputs that can't be shared with a pipeline that still needs them.
   *
   * @param regrouped those that have a new group from a script, which a relative may run too
   */
  record Sharing(String pipeline, Map<String, String> inputs, List<String> regrouped)
      implements FamilyCall {
    @Override
    public long run(Store store, MarkSurvey.Reader marks) throws IOException {
      for (History other : Manifest.everyPipeline(store)) {
        if (!other.ended() && !other.version().submission().name().equals(pipeline)) {
          checkSharing(other.version().submission(), pipeline, inputs);
          refuseSharedGroups(other.version().submission());
        }
      }
      return 0;
    }

    private void refuseSharedGroups(Submission other) {
      inputs.forEach((input, url) -> {
        Map<String, String> own = ownOptions(url);
        if (regrouped.contains(input)
            && !own.isEmpty()
            && other.inputs().values().stream()
                .anyMatch(it -> UpgradeCheck.isSameInput(it, url) && ownOptions(it).equals(own))) {
          throw new IllegalArgumentException(
              "the script gives input '%s' %s, which %s has. Give the script another, or give the input's URL without it in --in"
                  .formatted(input, own, other.name()));
        }
      });
    }
  }

  static void checkSharing(Submission other, String pipeline, Map<String, String> inputs) {
    checkSharedInputs(other, pipeline, inputs, InputRules::checkSharing);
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
