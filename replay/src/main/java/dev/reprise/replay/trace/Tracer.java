package dev.reprise.replay.trace;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.verify.Handled;
import dev.reprise.replay.verify.Moment;
import dev.reprise.state.Cell;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Works out a {@link Lineage} from a chain's events, which are upstream first and then in order.
 */
record Tracer(List<Handled> events, Contents contents) {
  /** A state with more fields than this has only its newest writes listed. */
  private static final int MOST_WRITES = 8;

  Lineage trace(List<String> notes) throws CannotVerify {
    Contents.Focus focus = Objects.requireNonNull(contents.output());
    EventId id = EventId.of(focus);
    int start = last(events.size(), it -> it.id().equals(id));
    if (start < 0) {
      throw new CannotVerify("the bundle lacks " + id);
    }

    List<Lineage.Cause> causes = new ArrayList<>();
    for (int at = start; at >= 0; at = cause(at, notes)) {
      causes.add(new Lineage.Cause(events.get(at).moment(), writes(at)));
    }
    List<Moment> consequences = new ArrayList<>();
    if (EventId.parse(focus.id()) != null) {
      addConsequences(start, consequences);
    }
    if (events.stream().anyMatch(it -> it.after() == null && it.hasState())) {
      notes.add(Moment.STATES_UNKNOWN);
    }
    notes.addAll(Objects.requireNonNull(contents.chain()).limits());
    return new Lineage(focus.id(), causes, consequences, notes);
  }

  /** The index of the event that sent this one's record or set its timer, or -1. */
  private int cause(int at, List<String> notes) {
    Handled event = events.get(at);
    if (event.event().kind() == Event.Kind.LINE) {
      return -1;
    }
    boolean timer = event.event().kind() == Event.Kind.TIMER;
    int found = timer ? setter(at) : last(at, it -> sent(it, event));
    if (found < 0) {
      notes.add(
          "The event that %s %s is not in the chain."
              .formatted(timer ? "set the timer" : "sent the record", event.id()));
    }
    return found;
  }

  /** A key with several timers shows only its first, so failing that its last write is taken. */
  private int setter(int at) {
    Handled timer = events.get(at);
    long time = Event.first(timer.event().input()).time();
    int set =
        last(at, it -> sameKey(it, timer) && wakes(it.after(), time) && !wakes(it.before(), time));
    return set >= 0
        ? set
        : last(
            at,
            it ->
                sameKey(it, timer)
                    && !Objects.equals(it.before(), it.after())
                    && !wakes(it.before(), time));
  }

  private static boolean wakes(@Nullable Cell cell, long time) {
    return cell != null && cell.wake() == time;
  }

  private static boolean sent(Handled sender, Handled receiver) {
    return sender.log().epoch() == receiver.log().epoch()
        && sender.event().outputs().stream()
            .anyMatch(it ->
                it.records().equals(receiver.event().input())
                    && sender.route(it).target().equals(receiver.log().operator()));
  }

  private static boolean sameKey(Handled one, Handled other) {
    return one.log().operator().equals(other.log().operator())
        && one.event().key().equals(other.event().key());
  }

  private int last(int before, Predicate<Handled> wanted) {
    int at = before - 1;
    while (at >= 0 && !wanted.test(events.get(at))) {
      at--;
    }
    return at;
  }

  /** Goes back through the key's events until each field of its state is accounted for. */
  private List<Lineage.Write> writes(int at) {
    Handled event = events.get(at);
    Set<String> open = new HashSet<>(fields(event.state(event.before())).keySet());
    List<Lineage.Write> writes = new ArrayList<>();
    for (int i = at;
        !open.isEmpty()
            && writes.size() < MOST_WRITES
            && (i = last(i, it -> sameKey(it, event) && !Objects.equals(it.before(), it.after())))
                >= 0; ) {
      Handled earlier = events.get(i);
      Map<String, JsonNode> before = fields(earlier.state(earlier.before()));
      Map<String, JsonNode> after = fields(earlier.state(earlier.after()));
      List<String> changed = new ArrayList<>();
      after.forEach((name, value) -> {
        if (!value.equals(before.get(name)) && open.remove(name)) {
          changed.add(
              "%s %s -> %s"
                  .formatted(name, before.containsKey(name) ? before.get(name) : "none", value));
        }
      });
      if (!changed.isEmpty()) {
        writes.add(new Lineage.Write(earlier.moment(), changed));
      }
    }
    return writes;
  }

  /**
   * A state's own fields, and its timer. A state that is null counts, since an event removed it.
   */
  private static Map<String, JsonNode> fields(@Nullable String cell) {
    Map<String, JsonNode> fields = new LinkedHashMap<>();
    if (cell != null) {
      for (var part : Trees.of(cell).properties()) {
        if (part.getValue().isObject()) {
          part.getValue().properties().forEach(it -> fields.put(it.getKey(), it.getValue()));
        } else {
          fields.put(part.getKey(), part.getValue());
        }
      }
    }
    return fields;
  }

  private void addConsequences(int at, List<Moment> found) {
    for (int i = at + 1; i < events.size(); i++) {
      if (sent(events.get(at), events.get(i))) {
        found.add(events.get(i).moment());
        addConsequences(i, found);
      }
    }
  }
}
