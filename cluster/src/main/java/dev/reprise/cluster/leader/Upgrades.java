package dev.reprise.cluster.leader;

import dev.reprise.connect.ReadSince;
import dev.reprise.protocol.Request;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Judges an upgrade against a history, and writes the entries that start a version. */
final class Upgrades {
  private Upgrades() {}

  static boolean made(String request, History history) {
    return history.versions().stream().anyMatch(version -> version.request().equals(request));
  }

  /** The client has checked too, but another epoch may since have committed, under other code. */
  static @Nullable String refusal(Request.Upgrade upgrade, History history) {
    if (made(upgrade.id(), history)) {
      return null;
    }
    boolean redirects =
        upgrade.submission().redirected() != null
            && upgrade.origin() == null
            && history.published() < history.lastEpoch();
    if ((history.ended() || history.drained()) && !redirects) {
      return upgrade.pipeline() + " has ended; `reprise fork` starts another from its epochs";
    }
    if (!history.version().request().equals(upgrade.seen().version())) {
      return upgrade.pipeline() + " was upgraded by someone else meanwhile; look, and try again";
    }
    Plan written = upgrade.origin() == null ? history.committed().plan() : upgrade.origin().plan();
    if (upgrade.plan().keyGroups() != written.keyGroups()) {
      return "the state of %s has %d key groups, but the new plan has %d; look, and try again"
          .formatted(upgrade.pipeline(), written.keyGroups(), upgrade.plan().keyGroups());
    }
    Long after = upgrade.origin() == null ? null : upgrade.origin().afterEpoch();
    if (after != null && after != history.lastEpoch() && !hasGoneOn(upgrade.origin(), history)) {
      return RepairedState.outdated(upgrade.pipeline(), after, history.lastEpoch());
    }
    if (upgrade.origin() != null || history.lastEpoch() == 0) {
      return null;
    }
    String unfit =
        UpgradeCheck.refusal(
            history.committed(),
            history.snapshots(),
            upgrade.submission(),
            upgrade.plan(),
            upgrade.dropped());
    // A version that has yet to commit was allowed these same records.
    return unfit != null
            || UpgradeCheck.isSameCode(history.version().submission(), upgrade.submission())
        ? unfit
        : UpgradeCheck.refusalOfHeld(
            history.committed().submission(),
            history.snapshots(),
            upgrade.submission(),
            upgrade.seen()::keeps);
  }

  /** Whether a pipeline that had to stay stopped has not. A command then prepares it again. */
  private static boolean hasGoneOn(Request.@Nullable Origin origin, History history) {
    return origin != null
        && origin.whileStopped() != null
        && !origin.equals(origin.onlyWhile(history));
  }

  /** What has happened that the client's plan and its trial of the state took no account of. */
  static @Nullable String news(Request.Upgrade upgrade, History history) {
    Request.Seen seen = upgrade.seen();
    Version current = history.version();

    if (made(upgrade.id(), history)) {
      return null;
    } else if (hasGoneOn(upgrade.origin(), history)) {
      return "it went on after its places were read";
    } else if (current.width() != seen.width()) {
      return "it was rescaled";
    } else if (seen.attempt() < current.firstAttempt()
        && current.firstAttempt() <= history.attempt()
        && upgrade.submission().redirected() != null) {
      return "a version has started whose output it would not redirect";
    } else if (upgrade.origin() != null
        || history.snapshots().isEmpty()
        || UpgradeCheck.isSameCode(history.committed().submission(), upgrade.submission())) {
      return null;
    } else if (!history.committed().request().equals(seen.committed())) {
      return "another version has committed";
    }
    return Request.Seen.withState(history)
        .filter(name -> !seen.judged().contains(name))
        .map(name -> name + " has gained state")
        .findFirst()
        .orElse(null);
  }

  /**
   * A version that starts from other snapshots than the last commits them first, as an epoch with
   * no events. It is then like any other upgrade, to replay and to the collector.
   */
  static List<Entry> from(
      Request.Origin origin,
      String request,
      Submission submission,
      Plan plan,
      long attempt,
      History history,
      long nowMillis) {

    // The old version has gone on reading since the client looked.
    List<TaskSnapshot> snapshots =
        history.snapshots().isEmpty()
            ? origin.snapshots()
            : ReadSince.addLast(origin.snapshots(), submission.inputs(), history);
    var next = new Version(attempt, request, submission, plan);
    return withNoEvents(origin, snapshots, next, request, history, nowMillis);
  }

  /** The epoch by which a restore puts places back. It leaves the state and the version as is. */
  static List<Entry> afterRestore(
      Pedigree.Restore restore, Amendment amendment, History history, long nowMillis) {
    Version same = history.version();
    List<TaskSnapshot> snapshots =
        history.snapshots().stream().map(TaskSnapshot::unchanged).toList();
    String name = Epoch.startOf(history.lastEpoch() + 1, same.submission().name());
    var origin = new Request.Origin(name, history.committed().plan(), snapshots).amended(amendment);
    long attempt = Math.max(history.attempt(), restore.afterAttempt()) + 1;
    var next = new Version(attempt, same.request(), same.submission(), same.plan());
    return withNoEvents(origin, snapshots, next, restore.timeline(), history, nowMillis);
  }

  /** The epoch has {@code next}'s first attempt, and {@code unique} sets its token apart. */
  private static List<Entry> withNoEvents(
      Request.Origin origin,
      List<TaskSnapshot> snapshots,
      Version next,
      String unique,
      History history,
      long nowMillis) {
    long epoch = history.lastEpoch() + 1;
    long attempt = next.firstAttempt();
    String reason = Epoch.RESTORED + origin.name();
    Amendment amendment = origin.amendment();
    // Output with no token would count as that of an earlier release.
    boolean publishes =
        snapshots.stream().anyMatch(it -> !it.staged().isEmpty())
            || (amendment != null
                && next.submission().outputs().keySet().stream().anyMatch(amendment::anchors));
    String token = publishes ? RestoreGuard.token(unique) : null;
    // Only these reasons say what the epoch is, so even an operator that is not recorded has one.
    Map<String, String> gaps = new TreeMap<>();
    origin.plan().operators().forEach(it -> gaps.put(it.name(), reason + Epoch.NO_EVENTS));
    List<Entry> entries = new ArrayList<>();
    entries.add(new Entry.Submitted(next.request(), next.submission(), origin.plan()));
    entries.add(new Entry.AttemptStarted(attempt, history.nodes(), reason, history.seats(), token));
    entries.add(new Entry.EpochCommitted(attempt, epoch, nowMillis, snapshots));
    entries.add(new Entry.Gap(epoch, gaps));
    if (amendment != null) {
      entries.add(new Entry.Amended(epoch, amendment));
    }
    entries.add(new Entry.Upgraded(next.request(), next.submission(), next.plan()));
    return entries;
  }
}
