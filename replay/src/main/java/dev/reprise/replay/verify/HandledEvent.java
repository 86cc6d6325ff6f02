package dev.reprise.replay.verify;

import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.Trees;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Plan;
import java.util.List;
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
 * @param lookups what it asked in production
 */
public record HandledEvent(
    LogHeader log,
    Describer reads,
    Describer writes,
    Event event,
    boolean added,
    @Nullable Cell before,
    @Nullable Cell after,
    List<OutsideReadings.Asked> lookups) {

  /** Production's events in a step. In a crash's, the one event never ended. */
  public static List<HandledEvent> recorded(
      LogHeader log, Describer task, Step step, boolean crash) {
    var asked =
        OutsideReadings.decode(step.result().readings()).asked().stream()
            .collect(groupingBy(OutsideReadings.Asked::event));
    return (crash ? List.of(Event.unfinished(step)) : step.split(task.routes()))
        .stream()
            .map(it ->
                new HandledEvent(
                    log,
                    task,
                    task,
                    it,
                    false,
                    null,
                    null,
                    asked.getOrDefault(it.number(), List.of())))
            .toList();
  }

  public static HandledEvent played(Player player, Event event, boolean added) {
    return new HandledEvent(
        player.opening.header(),
        player.production,
        player.replay,
        event,
        added,
        null,
        null,
        List.of());
  }

  HandledEvent between(@Nullable Cell was, @Nullable Cell is) {
    return new HandledEvent(log, reads, writes, event, added, was, is, lookups);
  }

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

  /** Whether it has a key with a state, as a source's line and a change to a table have not. */
  public boolean hasState() {
    return event.kind() != Event.Kind.LINE && !reads.tables().contains(event.key());
  }

  public EventId id() {
    return EventId.of(log, event.number());
  }

  /** As JSON, or null for a source's line. */
  public @Nullable String key() {
    return event.kind() == Event.Kind.LINE ? null : reads.key(event.key());
  }

  public String input() {
    return reads.input(event.kind(), event.input());
  }

  /** As JSON, without the middle of a very long list, or null if it was not looked at. */
  public @Nullable String state(@Nullable Cell cell) {
    return cell == null ? null : writes.abridged(cell);
  }

  /** As {@link #state}, with only what the pipeline's code can see. */
  public JsonNode plain(Cell cell) {
    return writes.plain(writes.abridged(cell));
  }

  public Plan.Route route(LogEntry.Output output) {
    return writes.routes().get(output.route());
  }

  /** For people and programs. */
  public NarratedEvent moment() {
    return new NarratedEvent(
        id().toString(),
        log.operator(),
        log.epoch(),
        event.kind().name().toLowerCase(Locale.ROOT),
        key(),
        event.kind() == Event.Kind.LINE ? null : Event.first(event.input()).time(),
        input(),
        before == null ? null : Trees.print(plain(before)),
        after == null ? null : Trees.print(plain(after)),
        lookups.stream()
            .map(it ->
                it.question()
                    + (it.answer().outcome() == OutsideReadings.Outcome.ANSWERED
                        ? " gave "
                        : " failed: ")
                    + it.answer().text())
            .toList(),
        event.outputs().stream()
            .map(it -> new NarratedEvent.Output(route(it).target(), writes.output(it)))
            .toList());
  }
}
