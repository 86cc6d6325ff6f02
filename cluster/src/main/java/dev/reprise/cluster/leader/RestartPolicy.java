package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.Attempt.Outcome;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Gate;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Why a pipeline's last attempt ended, and when its next may start. */
final class RestartPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  private final Context context;
  private final String pipeline;
  private final Runnable wake;

  /** How the last attempt ended, until another commits an epoch, and gets past any crash. */
  private @Nullable Outcome outcome;

  private @Nullable Crash unrecorded;
  private long mourned;
  private int failuresInARow;
  private long restartAt;

  /** The nodes of an attempt that failed from overload, and until when the next waits for them. */
  private List<Member> awaited = List.of();

  private long awaitedUntil;

  RestartPolicy(Context context, String pipeline, Runnable wake) {
    this.context = context;
    this.pipeline = pipeline;
    this.wake = wake;
    restartAt = context.env.monotonicMillis();
  }

  /** Forgets the failures that a newer history has left behind. */
  void adopt(@Nullable History before, History after, @Nullable Attempt attempt) {
    if (before == null) {
      outcome = after.stopped() ? Outcome.ended("it was stopped") : outcome;
      return;
    }
    if (after.lastEpoch() > before.lastEpoch() && (attempt == null || attempt.outcome() == null)) {
      // An attempt may well commit on its way to the event that the last one failed on.
      boolean stuck = !after.crashes().isEmpty() && after.crashes().getLast().ahead() != null;
      outcome = stuck && outcome != null && outcome.crash() != null ? outcome : null;
      failuresInARow = stuck ? failuresInARow : 0;
    }
    boolean switched = after.switches() > before.switches();
    if (before.state() == History.State.ACTIVE
        && (switched || !after.version().request().equals(before.version().request()))) {
      outcome = Outcome.ended(switched ? "it was stopped" : "it was upgraded");
      failuresInARow = 0;
      restartAt = context.env.monotonicMillis();
    }
  }

  /** Takes note if the attempt has just ended. */
  void observe(Attempt attempt) {
    Outcome ended = attempt.outcome();
    if (ended == null || mourned == attempt.number()) {
      return;
    }
    mourned = attempt.number();
    outcome = ended;
    unrecorded = ended.crash();
    if (ended.failed()) {
      LOG.warn("Attempt {} of {} failed: {}", attempt.number(), pipeline, ended.forLog());
      // A lost node costs no wait. A task that keeps throwing would only burn CPU.
      long pause =
          ended.crash() != null
              ? Context.backOff(500, failuresInARow, 30_000)
              : failuresInARow < 2 ? 0 : Context.backOff(25, failuresInARow, 10_000);
      awaited = List.of();
      if (attempt.wasOverloaded()) {
        // The nodes get a short silence to come to rest, and the controller a full one to hear
        // them.
        pause = Math.max(pause, Context.SHORT_SILENCE_MILLIS);
        awaited = attempt.members();
        awaitedUntil = context.now() + Context.SHORT_SILENCE_MILLIS + Context.SILENCE_MILLIS;
      }
      failuresInARow++;
      restartAt = context.env.monotonicMillis() + pause;
      context.env.schedule(pause, wake);
    } else {
      LOG.info("Attempt {} of {} ended: {}", attempt.number(), pipeline, ended.forLog());
    }
  }

  /** A busy node keeps its connections, so the attempt failed for this one and not for overload. */
  void disconnected(Member peer) {
    if (context.now() < awaitedUntil && awaited.contains(peer)) {
      context.placement.suspect(peer, context.now());
      awaited = List.of();
      restartAt = context.env.monotonicMillis();
    }
  }

  /** Whether the change may say how the last attempt ended, which can quote a record. */
  boolean mayReportIn(ChangeDraft draft) {
    return !draft.staysWithAnEpoch()
        || (unrecorded == null && (outcome == null || !outcome.mayQuoteARecord()));
  }

  void proposeCrash(ChangeDraft draft, History durable) {
    if (unrecorded == null) {
      return;
    }
    // Once its attempt is over in the manifest, the collector may have taken the evidence.
    if (durable.crashes().contains(unrecorded)
        || !durable.mayCommit(unrecorded.attempt())
        || draft.history().ended()) {
      unrecorded = null;
    } else if (mayReportIn(draft)) {
      OptionalLong since = durable.stuckSince();
      if (since.isPresent() && Gate.CRASH_DETAILS.isOpenAt(context.level.get())) {
        unrecorded = unrecorded.inLoopSince(since.getAsLong());
      }
      draft.add(new Entry.Crashed(unrecorded));
    }
  }

  /** Notes that the attempt before the next ended by choice, if it did. */
  void proposeIfPlanned(ChangeDraft draft) {
    if (outcome != null) {
      proposeLeaving(draft);
    }
  }

  /** Tells the next leader that this one left by choice, unless its attempt has failed. */
  void proposeLeaving(ChangeDraft draft) {
    History next = draft.history();
    if (failure() == null && !next.ended() && !next.setbacks().planned()) {
      draft.add(new Entry.RestartPlanned());
    }
  }

  boolean due() {
    return context.env.monotonicMillis() >= restartAt
        && (context.now() >= awaitedUntil
            || Set.copyOf(context.roster().members()).containsAll(awaited));
  }

  /** Why the attempt after the history's starts. */
  String reason(History history) {
    if (outcome != null) {
      return outcome.why();
    }
    if (history.nodes().isEmpty()) {
      return "submitted";
    }
    if (history.setbacks().planned()) {
      return "its leader changed at a planned restart, as for a drain or to spread the load";
    }
    List<String> lost = new ArrayList<>(history.nodes());
    context.roster().members().forEach(member -> lost.remove(member.address()));
    return "its leader changed"
        + (lost.isEmpty() ? "" : ", after the loss of " + String.join(", ", lost));
  }

  boolean crashed() {
    return outcome != null && outcome.crash() != null;
  }

  /** Why the last attempt failed, if it did and none has got further since. */
  @Nullable String failure() {
    return outcome != null && outcome.failed() ? outcome.why() : null;
  }
}
