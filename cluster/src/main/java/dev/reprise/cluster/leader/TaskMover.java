package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.TakeOver;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.Assignment;
import dev.reprise.runtime.NeededSnapshots;
import dev.reprise.runtime.Report;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a running attempt from one seating to another, while the tasks that stay go on.
 *
 * <ol>
 *   <li>Nodes that are new to the attempt deploy with no tasks, as guests.
 *   <li>A barrier names each task's node for the next epoch.
 *   <li>Its epoch commits, in one change with {@link Entry.TasksMoved}.
 *   <li>The new owners open their tasks from that commit, and nodes that have none left leave.
 * </ol>
 *
 * <p>Nothing is ever undone. A guest that fails is dropped, and from the barrier on a failure ends
 * the attempt, whose successor starts from whichever owners the manifest has.
 */
final class TaskMover {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);

  private record Wish(Seating seating, String why, boolean atOnce) {}

  private final Context context;
  private final Crew crew;
  private final RollCall roll;

  /** What a guest deploys. */
  private final Assignment vacant;

  private Seating seating;
  private @Nullable Wish wish;

  /** The wish that the barrier of {@link #grantedEpoch} carries, until that commits. */
  private @Nullable Wish granted;

  private long grantedEpoch;

  /** No node that has left had a task after this epoch. */
  private long lastDeparture;

  /** For each new owner that has yet to open its tasks. */
  private final Map<Member, TakeOver> takeOvers = new HashMap<>();

  TaskMover(
      Context context, Crew crew, RollCall roll, Seating first, Assignment vacant, long lastEpoch) {
    this.context = context;
    this.crew = crew;
    this.roll = roll;
    this.vacant = vacant;
    seating = first;
    lastDeparture = lastEpoch;
  }

  /** As of the last commit. */
  Seating seating() {
    return seating;
  }

  /** As of the last barrier. */
  Seating openSeating() {
    return granted == null ? seating : granted.seating;
  }

  boolean isMoving() {
    return granted != null || !takeOvers.isEmpty();
  }

  boolean hasWish() {
    return wish != null;
  }

  /** Whether every node that had a task in an epoch is still in the crew. */
  boolean keepsNodesOf(long epoch) {
    return epoch > lastDeparture;
  }

  void wish(Seating next, String why, boolean atOnce) {
    if (!isMoving()) {
      wish = next.nodeOfTask().equals(seating.nodeOfTask()) ? null : new Wish(next, why, atOnce);
    }
  }

  void withdraw() {
    wish = null;
  }

  /** Has the guests be the nodes that the wish lacks. */
  void gatherGuests() {
    roll.silentGuests().forEach(guest -> loseGuest(guest, "has gone silent"));
    List<Member> wanted = wish == null ? List.of() : wish.seating.nodes();
    roll.remove(roll.guests().stream().filter(guest -> !wanted.contains(guest)).toList());
    for (Member guest : roll.invite(wanted)) {
      context.env.send(
          guest,
          new ControlMessage.Deploy(pipeline(), vacant.attempt(), vacant, seating, roll.roll()));
    }
  }

  /** Whether a barrier should be sent early. */
  boolean hurries() {
    return wish != null && wish.atOnce && roll.isReadyFor(wish.seating.nodes());
  }

  /** The barrier that is about to be sent, with the wish if every node is ready for that. */
  Barrier grant(Barrier barrier) {
    Wish due = wish;
    if (due == null || !roll.isReadyFor(due.seating.nodes())) {
      return barrier;
    }
    wish = null;
    granted = due;
    grantedEpoch = barrier.epoch();
    LOG.info(
        "Epoch {} of {} moves tasks, which then run on {}: {}",
        grantedEpoch,
        pipeline(),
        due.seating.nodes(),
        due.why);
    roll.admitGuestsTo(crew);
    return barrier.moving(roll.places(due.seating));
  }

  /** Adds the move, if there is one, to the change that commits the last barrier's epoch. */
  void propose(ChangeDraft draft) {
    if (granted != null) {
      List<String> owners = granted.seating.nodes().stream().map(Member::address).toList();
      var seats = draft.history().seats().moved(vacant.plan(), owners, granted.seating.places());
      draft.add(new Entry.TasksMoved(granted.why, seats));
    }
  }

  /** Takes up the new seating if {@code history} has just committed it, and says whether so. */
  boolean follow(History history) {
    if (granted == null || history.lastEpoch() < grantedEpoch) {
      return false;
    }
    Seating next = granted.seating;
    for (Member node : next.nodes()) {
      Set<Integer> gained = next.tasksOf(node);
      gained.removeAll(seating.tasksOf(node));
      if (!gained.isEmpty()) {
        var snapshots = NeededSnapshots.of(gained, vacant.plan(), history.snapshots());
        takeOvers.put(node, new TakeOver(grantedEpoch, snapshots));
      }
    }
    List<Member> left = seating.nodes().stream().filter(it -> !next.nodes().contains(it)).toList();
    lastDeparture = left.isEmpty() ? lastDeparture : grantedEpoch;
    left.forEach(crew::remove);
    roll.remove(left);
    seating = next;
    granted = null;
    return true;
  }

  @Nullable TakeOver takeOverFor(Member node) {
    return takeOvers.get(node);
  }

  /** Takes a report from the crew. */
  void reported(Member from, Report report) {
    if (report instanceof Report.TookOver) {
      takeOvers.remove(from);
    }
  }

  /** Does nothing unless the node is a guest. */
  void loseGuest(Member node, String how) {
    if (roll.guests().contains(node)) {
      LOG.warn("No tasks of {} move to {}, which {}", pipeline(), node, how);
      context.placement.suspect(node, context.now());
      roll.remove(List.of(node));
      wish = null;
    }
  }

  private String pipeline() {
    return vacant.submission().name();
  }
}
