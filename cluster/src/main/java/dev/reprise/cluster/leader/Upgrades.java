package dev.reprise.cluster.leader;

import dev.reprise.connect.ReadSince;
import dev.reprise.protocol.Request;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.util.List;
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
    if (after != null && after != history.lastEpoch()) {
      return RepairedState.outdated(upgrade.pipeline(), after, history.lastEpoch());
    }
    return upgrade.origin() != null || history.lastEpoch() == 0
        ? null
        : UpgradeCheck.refusal(
            history.committed(),
            history.snapshots(),
            upgrade.submission(),
            upgrade.plan(),
            upgrade.dropped());
  }

  /** What has happened that the client's plan and its trial of the state took no account of. */
  static @Nullable String news(Request.Upgrade upgrade, History history) {
    Request.Seen seen = upgrade.seen();
    Version current = history.version();
    if (made(upgrade.id(), history)) {
      return null;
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
    long epoch = history.lastEpoch() + 1;
    Plan written = origin.plan();
    // The old version has gone on reading since the client looked.
    List<TaskSnapshot> snapshots =
        history.snapshots().isEmpty()
            ? origin.snapshots()
            : ReadSince.addLast(origin.snapshots(), submission.inputs(), history);
    String reason = Epoch.RESTORED + origin.name();
    // Output with no token would count as that of an earlier release.
    String token =
        snapshots.stream().allMatch(it -> it.staged().isEmpty())
            ? null
            : RestoreGuard.token(request);
    return List.of(
        new Entry.Submitted(request, submission, written),
        new Entry.AttemptStarted(attempt, history.nodes(), reason, history.seats(), token),
        new Entry.EpochCommitted(attempt, epoch, nowMillis, snapshots),
        PendingCaptures.gap(
            new Version(attempt, request, submission, written), epoch, reason + Epoch.NO_EVENTS),
        new Entry.Upgraded(request, submission, plan));
  }
}
