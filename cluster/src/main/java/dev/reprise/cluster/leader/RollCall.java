package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.ControlMessage.Progress;
import dev.reprise.protocol.FailureDetector;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Roll;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Baton;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an attempt's {@link Roll}, and knows which nodes have its newest version.
 *
 * <pre>
 * guest --a barrier gives it tasks--&gt; crew --its last task's epoch commits--&gt; leaving --&gt; stopped
 * </pre>
 *
 * <p>A node that is leaving is stopped only once all the others know. Until then, one of them might
 * take the end of its process for a failure.
 */
final class RollCall {
  private static final class Seat {
    final int number;
    boolean guest;

    /** The version of the roll that the node has acted on, or -1 while a guest deploys. */
    long met;

    int reports;

    Seat(int number) {
      this.number = number;
    }
  }

  private final Context context;
  private final Map<Member, Seat> seats = new LinkedHashMap<>();
  private final List<Member> leaving = new ArrayList<>();

  /** Watches the guests. */
  private final FailureDetector detector;

  private Roll roll;
  private int nextSeat;

  RollCall(Context context, Seating seating, Baton baton) {
    this.context = context;
    detector = new FailureDetector(context);
    for (Member node : seating.nodes()) {
      var seat = new Seat(Objects.requireNonNull(baton.seats().get(node.id())));
      seat.met = baton.rollVersion();
      seats.put(node, seat);
    }
    nextSeat = baton.nextSeat();
    roll = roll(baton.rollVersion());
  }

  /** Whether it has only the crew, and they all know that. */
  boolean isSettled() {
    return roll.guests().isEmpty() && leaving.isEmpty() && isReadyFor(List.of());
  }

  /** The baton for the leader after the one that got {@code last}. */
  Baton baton(Baton last, long openedMillis) {
    Map<String, Integer> numbers = new TreeMap<>();
    seats.forEach((node, seat) -> numbers.put(node.id(), seat.number));
    return new Baton(
        last.terms(),
        last.handovers() + 1,
        context.env.wallMillis(),
        openedMillis,
        numbers,
        nextSeat,
        roll.version());
  }

  Roll roll() {
    return roll;
  }

  /** All that have been deployed and not stopped. */
  List<Member> everyone() {
    return Stream.concat(seats.keySet().stream(), leaving.stream()).toList();
  }

  List<Member> guests() {
    return roll.guests().stream().map(roll.nodes()::get).toList();
  }

  List<Member> silentGuests() {
    return detector.gone();
  }

  /** The roll, unless the node has it. */
  @Nullable Roll newsFor(Member node) {
    Seat seat = seats.get(node);
    return seat != null && seat.met == roll.version() ? null : roll;
  }

  /** Whether a barrier may name these nodes: all have seats, and every node knows every other. */
  boolean isReadyFor(List<Member> nodes) {
    return seats.keySet().containsAll(nodes)
        && seats.values().stream().allMatch(seat -> seat.met == roll.version());
  }

  /** The seat of each task's node. */
  List<Integer> places(Seating seating) {
    return seating.nodeOfTask().stream().map(node -> seat(node).number).toList();
  }

  /** Makes guests of those nodes that have not been deployed, and returns them. */
  List<Member> invite(List<Member> nodes) {
    List<Member> invited =
        nodes.stream().filter(node -> !seats.containsKey(node) && !leaving.contains(node)).toList();
    for (Member node : invited) {
      var seat = new Seat(nextSeat++);
      seat.guest = true;
      seat.met = -1;
      seats.put(node, seat);
    }
    revise(invited);
    return invited;
  }

  /** Has all the guests join the crew. */
  void admitGuestsTo(Crew crew) {
    List<Member> admitted = guests();
    for (Member guest : admitted) {
      seat(guest).guest = false;
      crew.add(guest, seat(guest).reports);
    }
    revise(admitted);
  }

  void remove(List<Member> nodes) {
    nodes.forEach(seats::remove);
    leaving.addAll(nodes);
    revise(nodes);
  }

  /** Returns the nodes that may now be stopped, and forgets them. */
  List<Member> takeDeparted() {
    boolean known = seats.values().stream().allMatch(it -> it.guest || it.met == roll.version());
    List<Member> departed = known ? List.copyOf(leaving) : List.of();
    leaving.removeAll(departed);
    return departed;
  }

  void heard(Member from, ControlMessage.ToLeader news) {
    Seat seat = seats.get(from);
    if (seat != null && news instanceof Progress progress) {
      detector.heard(from);
      seat.met = progress.ready() ? progress.roll() : seat.met;
      seat.reports = progress.reports();
    } else if (seat != null && news instanceof ControlMessage.Reported) {
      seat.reports++;
    }
  }

  private void revise(List<Member> changed) {
    roll = changed.isEmpty() ? roll : roll(roll.version() + 1);
    detector.watchOnly(guests());
  }

  private Roll roll(long version) {
    Map<Integer, Member> nodes = new TreeMap<>();
    seats.forEach((node, seat) -> nodes.put(seat.number, node));
    List<Integer> guests =
        seats.values().stream().filter(it -> it.guest).map(it -> it.number).toList();
    return new Roll(version, nodes, guests);
  }

  private Seat seat(Member node) {
    return Objects.requireNonNull(seats.get(node));
  }
}
