package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.OpenRequest;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Version;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests that wait at a leader. Each is judged against the history alone: it is refused, or
 * holds already, or needs an entry. That makes repeating one harmless, even across a failover.
 */
final class WaitingRequests {
  private final Context context;
  private final Publisher publisher;
  private final LastCursors cursors;
  private final Housekeeper housekeeper;
  private final RestoreGuard guard;
  private final MovePolicy moves;
  private final Supplier<@Nullable Attempt> attempt;
  private final List<OpenRequest> waiting = new ArrayList<>();

  /**
   * By the change that was proposed for each. Until that is decided it may land, even if the hold
   * has meanwhile run out.
   */
  private final Map<Hold, Long> proposedHolds = new HashMap<>();

  WaitingRequests(
      Context context,
      Publisher publisher,
      LastCursors cursors,
      Housekeeper housekeeper,
      RestoreGuard guard,
      MovePolicy moves,
      Supplier<@Nullable Attempt> attempt) {
    this.attempt = attempt;
    this.context = context;
    this.publisher = publisher;
    this.cursors = cursors;
    this.housekeeper = housekeeper;
    this.guard = guard;
    this.moves = moves;
  }

  void add(OpenRequest question) {
    waiting.add(question);
  }

  boolean anyWait() {
    return !waiting.isEmpty();
  }

  void dismiss() {
    waiting.forEach(question -> question.answer(new Reply.Retry("the pipeline's leader changed")));
    waiting.clear();
  }

  /** Answers those that can't wait for the manifest, whose last read ended in {@code failure}. */
  void postpone(@Nullable Exception failure) {
    Reply reply =
        failure instanceof Damaged
            ? new Reply.Refused(failure.getMessage() + "; restore it from a copy of the store")
            : new Reply.Retry(failure == null ? "its manifest is being read" : failure.toString());
    waiting.removeIf(question -> {
      boolean due = question.overdue() || reply instanceof Reply.Refused;
      if (due) {
        question.answer(reply);
      }
      return due;
    });
  }

  /** Only one at a time gets an entry, so that two that conflict take effect in turn. */
  void propose(ChangeDraft draft) {
    History history = draft.history();
    proposedHolds.values().removeIf(change -> change <= history.change());
    for (OpenRequest question : waiting) {
      if (history.change() == 0
          && question.request() instanceof Request.Submit submit
          && submit.origin() != null) {
        continue; // A fork commits an epoch, which the manifest's first change may not.
      }
      List<Entry> entries =
          refusal(question, history) == null ? needed(question, history) : List.of();
      if (!entries.isEmpty()
          && !(question.request() instanceof Request.Upgrade upgrade
              && moves.postpones(upgrade, attempt.get(), history))) {
        entries.forEach(draft::add);
        if (question.request() instanceof Request.Keep keep) {
          proposedHolds.put(keep.hold(), history.change() + 1);
        }
        return;
      }
    }
  }

  /** Whether a request waits for a history that is newer than {@code verifiedAt}. */
  boolean askedSince(History history, long verifiedAt) {
    return waiting.stream().anyMatch(question -> !current(question, history, verifiedAt));
  }

  /**
   * Answers those that can be.
   *
   * @param verifiedAt when {@code history} was last known to be the newest, or -1 if this leader
   *     has yet to fence the others
   */
  void answer(History history, long verifiedAt, boolean tasksRun, Supplier<PipelineStatus> status) {
    waiting.removeIf(question -> {
      boolean current = current(question, history, verifiedAt);
      Reply reply = current ? refusal(question, history) : null;
      if (reply != null) {
        moves.forget(question.request());
      } else if (current && holds(question, history, tasksRun)) {
        reply = new Reply.Done(status.get());
      } else if (question.overdue()) {
        reply =
            current
                ? new Reply.Redirect(context.self)
                : new Reply.Retry("the pipeline's leader can't write to the store");
      }
      if (reply != null) {
        question.answer(reply);
      }
      return reply != null;
    });
  }

  /**
   * One that only looks may have a slightly old answer, and so gets one while the store is down.
   */
  private static boolean current(OpenRequest question, History history, long verifiedAt) {
    Request request = question.request();
    boolean looks = request instanceof Request.Status || request instanceof Request.Await;
    return verifiedAt >= question.askedAt() || (looks && history.state() != History.State.ABSENT);
  }

  private @Nullable Reply refusal(OpenRequest question, History history) {
    if (history.state() == History.State.ABSENT) {
      return question.request() instanceof Request.Submit ? null : new Reply.Unknown();
    }
    Version version = history.version();
    String name = version.submission().name();
    String why =
        switch (question.request()) {
          case Request.Submit submit when !Upgrades.made(submit.id(), history) ->
              "the name "
                  + name
                  + " is taken, and its captures are kept under it; choose another"
                  + (history.ended() ? ", or free it with `reprise purge " + name + " --all`" : "");
          case Request.Upgrade upgrade -> Upgrades.refusal(upgrade, history);
          case Request.Switch _ when history.ended() -> name + " has ended";
          case Request.Rescale _ when history.ended() || history.drained() -> name + " has ended";
          case Request.Rescale rescale
              when rescale.parallelism() < 1
                  || rescale.parallelism() > version.plan().mostParallelism() ->
              "the parallelism of "
                  + name
                  + " must be from 1 to "
                  + version.plan().mostParallelism();
          case Request.Rescale rescale when overtaken(rescale, history) ->
              name + " was rescaled by someone else meanwhile; look, and try again";
          case Request.AutoScale auto
              when auto.scaling().least() > version.plan().mostParallelism() ->
              "the parallelism of "
                  + name
                  + " must be from 1 to "
                  + version.plan().mostParallelism();
          case Request.AutoScale auto
              when !auto.scaling().equals(history.scaling())
                  && history.lastRescale() > auto.seenChange() ->
              name + " was rescaled by someone else meanwhile; look, and try again";
          case Request.Switch(_, boolean stop, long seen)
              when seen != history.switches() && stop != history.stopped() ->
              "%s was %s by someone else meanwhile; look, and try again"
                  .formatted(name, stop ? "resumed" : "stopped");
          case Request.Purge purge -> held(purge, history);
          default -> null;
        };
    if (why == null && question.request() instanceof Request.Upgrade upgrade) {
      String news = Upgrades.news(upgrade, history);
      return news == null ? null : new Reply.Outdated(news);
    }
    if (question.request() instanceof Request.Restore restore && isOutdated(restore, history)) {
      return new Reply.Outdated("it has committed or been upgraded");
    }
    if (question.request() instanceof Request.Keep keep
        && history.lastHold() > keep.seenChange()
        && !keeps(history, keep.hold())) {
      return new Reply.Outdated("its holds have changed");
    }
    return why == null ? null : new Reply.Refused(why);
  }

  private boolean isOutdated(Request.Restore request, History history) {
    return !guard.needed(request, history).isEmpty()
        && (!request.seenVersion().equals(history.version().request())
            || (request.restore() != null && request.restore().afterEpoch() != history.lastEpoch())
            || (request.amendment() != null
                && history.ended()
                && history.published() == history.lastEpoch()));
  }

  private static boolean overtaken(Request.Rescale rescale, History history) {
    Version version = history.version();
    Request.Seen seen = rescale.seen();
    return seen != null
        && (history.scaling() != null
            || !version.plan().rescaled(rescale.parallelism()).equals(version.plan()))
        && (version.width() != seen.width() || history.lastRescale() > seen.change());
  }

  private @Nullable String held(Request.Purge purge, History history) {
    long now = context.env.wallMillis();
    for (Hold hold : history.holds()) {
      for (Epoch epoch : history.epochs()) {
        if (epoch.status() != Epoch.Status.EXPIRED
            && epoch.overlaps(purge.fromMillis(), purge.toMillis())
            && hold.covers(epoch, now)) {
          return "epoch %d is under %s".formatted(epoch.number(), advice(hold));
        }
      }
      for (Crash crash : history.crashes()) {
        long from = Math.max(hold.fromMillis(), purge.fromMillis());
        long to = Math.min(hold.toMillis(), purge.toMillis());
        if (now < hold.untilMillis() && from <= crash.timeMillis() && crash.timeMillis() <= to) {
          return "the crash of attempt %d is under %s".formatted(crash.attempt(), advice(hold));
        }
      }
    }
    return null;
  }

  private static String advice(Hold hold) {
    return "a hold on %s to %s, until %s; end that hold first"
        .formatted(
            Instant.ofEpochMilli(hold.fromMillis()),
            Instant.ofEpochMilli(hold.toMillis()),
            Instant.ofEpochMilli(hold.untilMillis()));
  }

  private List<Entry> needed(OpenRequest question, History history) {
    long now = context.env.wallMillis();
    return switch (question.request()) {
      case Request.Submit(var id, var submission, var plan, var origin, long before)
          when history.state() == History.State.ABSENT ->
          origin == null
              ? List.of(new Entry.Submitted(id, submission, plan))
              : Upgrades.from(
                  origin,
                  id,
                  submission,
                  plan,
                  Math.max(before + 1, history.nextAttempt()),
                  history,
                  now);
      case Request.Upgrade(var id, _, var submission, var plan, _, var origin)
          when !Upgrades.made(id, history) ->
          origin == null
              ? List.of(new Entry.Upgraded(id, submission, plan))
              : Upgrades.from(origin, id, submission, plan, history.nextAttempt(), history, now);
      // It is counted, so that a command which has stopped the pipeline for a while leaves it so.
      case Request.Switch(_, boolean stop, long seen)
          when stop && history.stopped() && seen == history.switches() ->
          List.of(new Entry.Resumed(), new Entry.Stopped());
      case Request.Restore restore -> guard.needed(restore, history);
      case Request.AutoScale auto
          when !auto.scaling().equals(history.scaling()) && !history.ended() ->
          List.of(new Entry.ScalingSet(auto.scaling()));
      case Request.Rescale _ when history.scaling() != null ->
          Stream.concat(
                  Stream.of(new Entry.ScalingSet(null)),
                  Stream.ofNullable(oneEntry(question, history)))
              .toList();
      default -> Stream.ofNullable(oneEntry(question, history)).toList();
    };
  }

  private @Nullable Entry oneEntry(OpenRequest question, History history) {
    return switch (question.request()) {
      case Request.Switch(_, boolean stop, long seen)
          when seen == history.switches() && stop != history.stopped() ->
          stop ? new Entry.Stopped() : new Entry.Resumed();
      case Request.Cancel _ when !history.ended() -> new Entry.Cancelled();
      case Request.Rescale rescale -> rescaled(history, rescale.parallelism());
      case Request.Keep keep -> keeps(history, keep.hold()) ? null : new Entry.Held(keep.hold());
      // On a full store, a purge may be what lets the open epoch commit.
      case Request.Purge purge when isCommitted(purge, question, history) || context.storeFull() ->
          purged(history, purge.fromMillis(), Math.min(purge.toMillis(), question.askedAtWall()));
      default -> null;
    };
  }

  private @Nullable Entry rescaled(History history, int parallelism) {
    Version version = history.version();
    var plan = version.plan().rescaled(parallelism);
    // An earlier rescale that is still waiting for its attempt goes first.
    boolean contested =
        waiting.stream()
            .anyMatch(other ->
                other.request() instanceof Request.Rescale earlier
                    && version.plan().rescaled(earlier.parallelism()).equals(version.plan()));
    return contested ? null : new Entry.Submitted(version.request(), version.submission(), plan);
  }

  private boolean keeps(History history, Hold hold) {
    return hold.untilMillis() > context.env.wallMillis()
        ? history.holds().contains(hold)
        : history.holds().stream().noneMatch(hold::sameRange)
            && proposedHolds.getOrDefault(hold, 0L) <= history.change();
  }

  /** Whether no epoch of the range is still to commit. */
  private boolean isCommitted(Request.Purge purge, OpenRequest question, History history) {
    Attempt current = attempt.get();
    return current == null
        || current.finishEpochsBegunBy(Math.min(purge.toMillis(), question.askedAtWall()), history);
  }

  private @Nullable Entry purged(History history, long from, long to) {
    boolean remains =
        history.crashes().stream().anyMatch(c -> from <= c.timeMillis() && c.timeMillis() <= to)
            || history.epochs().stream()
                .filter(epoch -> epoch.overlaps(from, to))
                .anyMatch(e -> e.status() != Epoch.Status.EXPIRED || e.deleteAtMillis() > 0);
    if (remains) {
      return new Entry.Purged(from, to);
    }
    // No later attempt comes to make garbage of what a stopped pipeline's last one left.
    Attempt current = attempt.get();
    return history.stopped()
            && history.mayCommit(history.attempt())
            && (current == null || current.phase() == Attempt.Phase.OVER)
        ? new Entry.AttemptEnded()
        : null;
  }

  private boolean holds(OpenRequest question, History history, boolean tasksRun) {
    if (!needed(question, history).isEmpty()) {
      return false;
    }
    Request request = question.request();
    if (guard.problem(history) != null
        && !(request instanceof Request.Await || request instanceof Request.Purge)) {
      return true; // Nothing more follows from it until the restore, as its status says.
    }
    return switch (request) {
      case Request.Await _ -> closed(history) && !LastCursors.due(history);
      case Request.Cancel _ ->
          (closed(history) || cannotPublish(question)) && toldOrStuck(question, history);
      case Request.Rescale rescale ->
          (history.version().firstAttempt() <= history.attempt()
                  || history.stopped()
                  || cannotStart(question, history))
              && history
                  .version()
                  .plan()
                  .rescaled(rescale.parallelism())
                  .equals(history.version().plan());
      case Request.Upgrade _ ->
          history.version().firstAttempt() <= history.attempt()
              || history.stopped()
              || history.ended()
              || history.drained()
              || cannotStart(question, history);
      case Request.Switch _ ->
          !history.stopped()
              || (!tasksRun
                  && (atRest(history) || cannotPublish(question))
                  && toldOrStuck(question, history));
      case Request.Purge purge ->
          isCommitted(purge, question, history) && housekeeper.finishPurge(purge, history);
      default -> true;
    };
  }

  /** The status that answers it then names the problem. */
  private boolean cannotStart(OpenRequest question, History history) {
    return question.overdue()
        && publisher.holdsAttemptsBack(history)
        && (publisher.problem() != null || publisher.delay() != null);
  }

  private boolean cannotPublish(OpenRequest question) {
    return question.overdue() && publisher.stuck();
  }

  private boolean toldOrStuck(OpenRequest question, History history) {
    return !LastCursors.due(history) || (question.overdue() && cursors.stuck());
  }

  private boolean closed(History history) {
    return history.ended() && settled(history);
  }

  /** Whether a copy of the store would say that nothing is left to do. */
  private static boolean atRest(History history) {
    return history.published() == history.lastEpoch() && history.pending().isEmpty();
  }

  private boolean settled(History history) {
    return publisher.published() == history.lastEpoch() && history.pending().isEmpty();
  }
}
