package dev.reprise.replay;

import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.log.LogHeader;
import dev.reprise.engine.record.Bytes;
import dev.reprise.engine.state.Cell;
import dev.reprise.replay.bundle.Event;
import dev.reprise.store.manifest.Plan;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * An event, and what production or a replay did with it.
 *
 * @param reads describes its key and input
 * @param writes describes its outputs and states
 * @param added whether it is a record that only a fix upstream sends. It then has the number of
 *     production's next event, as does a timer that only the fix sets
 * @param before its key's state, if that was looked at
 */
record Handled(
    LogHeader log,
    Describer reads,
    Describer writes,
    Event event,
    boolean added,
    @Nullable Cell before,
    @Nullable Cell after) {

  /**
   * What two runs know the same event by. A timer or an added record has no number that both share,
   * and goes by its bytes.
   */
  record Identity(String operator, int task, long epoch, long number, Bytes input) {}

  Identity identity() {
    boolean numbered = !added && event.kind() != Event.Kind.TIMER;
    return new Identity(
        log.operator(),
        log.task(),
        log.epoch(),
        numbered ? event.number() : -1,
        numbered ? Bytes.EMPTY : event.input());
  }

  EventId id() {
    return EventId.of(log, event.number());
  }

  /** As JSON, or null for a source's line. */
  @Nullable String key() {
    return event.kind() == Event.Kind.LINE ? null : reads.key(event.key());
  }

  String input() {
    return reads.input(event.kind(), event.input());
  }

  /** As JSON, or null if it was not looked at. */
  @Nullable String state(@Nullable Cell cell) {
    return cell == null ? null : writes.cell(cell);
  }

  Plan.Route route(LogEntry.Output output) {
    return writes.routes().get(output.route());
  }

  /** For people and programs. */
  Moment moment() {
    return new Moment(
        id().toString(),
        log.operator(),
        log.epoch(),
        event.kind().name().toLowerCase(Locale.ROOT),
        key(),
        event.kind() == Event.Kind.LINE ? null : Event.first(event.input()).time(),
        input(),
        state(before),
        state(after),
        event.outputs().stream()
            .map(it -> new Moment.Output(route(it).target(), writes.output(it)))
            .toList());
  }
}
