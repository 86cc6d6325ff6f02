package dev.reprise.incident.keep;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.OutsideReadings;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.CsvTrees;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.MessageTrees;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.verify.HandledEvent;
import dev.reprise.replay.verify.Rerun;
import dev.reprise.replay.verify.StateBudget;
import dev.reprise.state.Cell;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** Shows each piece of users' data in a bundle as a tree, and nothing of the bundle's own. */
record UserData(List<? extends Supplier<PipelineDefinition>> versions, Scratch scratch) {
  @FunctionalInterface
  interface Visitor {
    void data(JsonNode tree);

    /** What an event brings from outside the bundle. It is shown as {@link #data} too. */
    default void given(JsonNode tree) {}

    /** A source's line whose fields no version of the code can read. */
    default void unreadable() {}

    /** A key of the operator or the table that has this name. */
    default void key(String owner, JsonNode tree) {
      data(tree);
    }

    /** A key's state. */
    default void state(Describer task, JsonNode tree, boolean atTheStart) {
      data(tree);
    }
  }

  /** The same with only the last version, for a bundle that the others may not be able to read. */
  UserData ofTheFix() {
    return new UserData(List.of(versions.getLast()), scratch);
  }

  /**
   * What production left: keys, starting states, inputs as each version decodes them, lookups and
   * outputs.
   */
  void recorded(Bundle bundle, Visitor visitor) throws IOException {
    try (ChainParts parts = ChainParts.of(bundle, scratch)) {
      List<String> operators = parts.all().stream().map(it -> it.contents().operator()).toList();
      for (Bundle part : parts.all()) {
        recordedPart(part, operators, visitor);
      }
    }
  }

  private void recordedPart(Bundle part, List<String> operators, Visitor visitor)
      throws IOException {
    try (Tape tape = part.tape()) {
      for (boolean first = true; tape.next() instanceof Frame.Opening opening; first = false) {
        var task = new Describer(opening.plan(), opening.task());
        if (first) {
          part.forEachCell(cell -> start(task, cell, visitor));
        }
        var lines = new DecodedLines(opening, versions);
        boolean isFed =
            opening.plan().feeding(task.operator().name()).stream()
                .anyMatch(it -> operators.contains(it.name()));
        while (tape.next() instanceof Step step) {
          for (HandledEvent event :
              HandledEvent.recorded(
                  opening.header(), task, step, part.contents().crash() != null)) {
            event(event, visitor);
            if (!isFed && event.event().kind() != Event.Kind.TIMER) {
              visitor.given(Trees.of(event.input()));
            }
            if (step.cause() instanceof LogEntry.Lines read) {
              List<JsonNode> decoded = lines.of(read.context(), event.event().input());
              decoded.forEach(visitor::data);
              decoded.forEach(visitor::given);
              JsonNode tree = MessageTrees.decoded(event.input());
              if (decoded.isEmpty()
                  && (MessageTrees.isMessage(event.input()) ? tree.path("value") : tree)
                      .isTextual()) {
                visitor.unreadable();
              }
            }
          }
        }
      }
    }
  }

  /**
   * What each version sends and stores. It looks at large states only as far as a budget allows.
   */
  void played(Bundle bundle, Visitor visitor) throws IOException, CannotVerify {
    for (Supplier<PipelineDefinition> code : versions) {
      try (ChainParts parts = ChainParts.of(bundle, scratch);
          var rerun =
              new Rerun(parts, code, scratch, Rerun.ALL_STATES)
                  .within(StateBudget.fromTheStart())) {
        for (Rerun.Round round; (round = rerun.next()) != null; ) {
          for (HandledEvent event : round.played()) {
            event(event, visitor);
            if (event.after() != null) {
              visitor.state(event.writes(), state(event.writes(), event.after()), false);
            }
          }
        }
      }
    }
  }

  private static void start(Describer task, Cell cell, Visitor visitor) {
    Bytes key = Bytes.of(cell.key());
    Plan.Operator table = task.table(key);
    if (table == null) {
      visitor.key(task.operator().name(), Trees.of(task.key(key)));
      visitor.state(task, state(task, cell), true);
      return;
    }
    for (Cell.Part row : cell.parts()) {
      keyed(
          table.name(), task.input(Event.Kind.RECORD, Event.record(key, 0, row.bytes())), visitor);
    }
  }

  private static JsonNode state(Describer task, Cell cell) {
    return task.plain(task.readable(cell)).path("state");
  }

  private static void event(HandledEvent event, Visitor visitor) {
    String own = event.writes().operator().name();
    if (event.hasState()) {
      visitor.key(own, Trees.of(requireNonNull(event.key())));
    }
    if (event.event().kind() == Event.Kind.RECORD && !event.hasState()) {
      Plan.Operator table = event.writes().table(event.event().key());
      keyed(table == null ? own : table.name(), event.input(), visitor);
    } else if (event.event().kind() != Event.Kind.TIMER) {
      visitor.data(Trees.of(event.input()));
    }
    for (OutsideReadings.Asked asked : event.lookups()) {
      visitor.data(Trees.of(asked.question().json()));
      visitor.data(Trees.of(asked.answer().text()));
    }
    for (LogEntry.Output output : event.event().outputs()) {
      String text = event.writes().output(output);
      Plan.Route route = event.route(output);
      if (route.consumer() != null) {
        boolean isTable = event.writes().operator().kind() == Plan.Kind.BROADCAST;
        keyed(isTable ? own : route.consumer().operator().name(), text, visitor);
      } else if (event.writes().operator().ports().get(route.port()).encoding()
              instanceof Encoding.Csv(char separator, String header, _)
          && header != null) {
        visitor.data(new CsvTrees(separator, header).of(text));
      } else {
        visitor.data(Trees.of(text));
      }
    }
  }

  private static void keyed(String owner, String record, Visitor visitor) {
    JsonNode tree = Trees.of(record);
    visitor.key(owner, tree.path("key"));
    visitor.data(tree.path("value"));
  }
}
