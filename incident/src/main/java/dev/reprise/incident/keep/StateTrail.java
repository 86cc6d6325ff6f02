package dev.reprise.incident.keep;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.Pairing;
import dev.reprise.replay.verify.Rerun;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The state that some code leaves after each event of a small bundle. */
record StateTrail(List<HandledEvent> events) {
  /** How a line of an approved file starts if it has such a state. */
  static final String START = "{\"after\":";

  static StateTrail of(Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException, CannotVerify {
    List<HandledEvent> events = new ArrayList<>();
    try (ChainParts parts = ChainParts.of(bundle, scratch);
        var rerun = new Rerun(parts, code, scratch, Rerun.ALL_STATES)) {
      for (Rerun.Round round; (round = rerun.next()) != null; ) {
        round.played().stream().filter(it -> it.after() != null).forEach(events::add);
      }
    }
    return new StateTrail(events);
  }

  /**
   * For each key, the id of the first event after which another run has another state. An event
   * that only this run has goes by the id of the next.
   */
  List<String> firstDifferences(StateTrail other) {
    Map<List<Object>, String> first = new LinkedHashMap<>();
    var twins = new IdentityHashMap<@Nullable HandledEvent, @Nullable HandledEvent>();
    Pairing.of(other.events, events).stream()
        .filter(pair -> pair.is() != null)
        .forEach(pair -> twins.put(pair.is(), pair.was()));
    for (HandledEvent is : events) {
      HandledEvent was = twins.get(is);
      if (!holds(is, is.after())
          .equals(was == null ? holds(is, is.before()) : holds(was, was.after()))) {
        first.merge(
            List.of(is.log().operator(), is.event().key()), is.id().toString(), (kept, _) -> kept);
      }
    }
    return first.values().stream().distinct().toList();
  }

  /** When a key's state is next due, after its last event. */
  long lastWake(String operator, Bytes key) {
    return events.reversed().stream()
        .filter(it -> it.log().operator().equals(operator) && it.event().key().equals(key))
        .mapToLong(it -> requireNonNull(it.after()).wake())
        .findFirst()
        .orElse(KeyedState.NO_WAKE);
  }

  /** The times of the timers of a key that send something. */
  List<Long> timersThatSend(String operator, Bytes key) {
    return events.stream()
        .filter(it -> it.log().operator().equals(operator) && it.event().key().equals(key))
        .map(HandledEvent::event)
        .filter(it -> it.kind() == Event.Kind.TIMER && !it.outputs().isEmpty())
        .map(it -> Event.first(it.input()).time())
        .toList();
  }

  /** The lines of an approved file for the events with these ids. */
  List<String> lines(List<String> ids) {
    return events.stream()
        .filter(it -> ids.contains(it.id().toString()))
        .map(it ->
            START
                + "\"%s\",\"key\":%s,\"holds\":%s}"
                    .formatted(it.id(), it.key(), holds(it, it.after())))
        .toList();
  }

  /** Leaves out how a large state is cut into parts, which is no business of a project's test. */
  private static String holds(HandledEvent event, @Nullable Cell cell) {
    JsonNode json = Trees.of(String.valueOf(event.state(cell)));
    if (json instanceof ObjectNode whole) {
      whole.remove("elements");
      if (whole.get("state") instanceof ObjectNode state) {
        state.remove("_next_part");
      }
    }
    return Trees.printForApproval(json);
  }
}
