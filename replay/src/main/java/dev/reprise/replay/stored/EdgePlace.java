package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.manifest.Plan;

/** Where the bytes are that a task sent on a route. Each edge is stored once. */
sealed interface EdgePlace {
  /** In the task's staged output. */
  record Staged() implements EdgePlace {}

  /** In the task's own log, in their causes' segment, since the consumer was not recorded. */
  record OwnLog(int route) implements EdgePlace {}

  /** In the consumer's log, as its input. */
  record ConsumerLog(Plan.Task consumer, int channel) implements EdgePlace {}

  /** {@code header} is of the log of the task that has the route. */
  static EdgePlace of(LogHeader header, int number, Plan.Route route) {
    Plan.Task consumer = route.consumer();
    if (consumer == null) {
      return new Staged();
    }
    return header.captured().contains(consumer.operator().name())
        ? new ConsumerLog(consumer, route.channel())
        : new OwnLog(number);
  }

  /** The edge's records in an entry of the log that holds it. Most entries have none. */
  default Bytes recordsIn(LogEntry entry) {
    return switch (entry) {
      case LogEntry.Output output
          when this instanceof OwnLog(int route) && output.route() == route ->
          output.records();
      case LogEntry.Input input
          when this instanceof ConsumerLog log && input.channel() == log.channel ->
          input.records();
      case LogEntry.Held held
          when this instanceof ConsumerLog log && held.channel() == log.channel ->
          held.records();
      default -> Bytes.EMPTY;
    };
  }
}
