package dev.reprise.cluster.leader;

import dev.reprise.connect.FolderUrl;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import java.util.Set;

/**
 * Ends an attempt if a node that has joined left a note for the next one. It does so for the
 * followed files that it saw read before the store was restored.
 */
final class LateReminders {
  private final Context context;
  private final BlockingJob job;
  private long rosterVersion;
  private Set<Member> heard = Set.of();

  LateReminders(Context context, Runnable wake) {
    this.context = context;
    job = new BlockingJob(context, "look for notes of a restore", wake);
  }

  void step(Attempt attempt, History history) {
    long version = context.roster().version();
    if (version == rosterVersion || !job.idle() || attempt.phase() == Attempt.Phase.OVER) {
      return;
    }
    var submission = history.version().submission();
    Set<Member> members = Set.copyOf(context.roster().members());
    if (heard.containsAll(members) || FolderUrl.followed(submission.inputs()).isEmpty()) {
      rosterVersion = version;
      return;
    }
    String next = Layout.data(submission.name(), attempt.number() + 1, 0);
    job.run(
        () -> context.env.store().list(Layout.data(submission.name()), next),
        notes -> {
          heard = members;
          if (!notes.isEmpty()) {
            attempt.close(Attempt.Outcome.ended("a node remembers input from before a restore"));
          }
        });
  }
}
