package dev.reprise.incident.search;

import static java.util.stream.Collectors.joining;

import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.EventId;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.StepReader;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Searches captures for what went in: a source's lines, or a key's records and timers. */
record EventSearch(Archive archive, Finder.Query query, SearchTerms terms, Unsearched unsearched) {
  /** The scans of one epoch. */
  List<Finder.Scan> scans(Epoch epoch) throws IOException {
    if (epoch.operators().isEmpty()) {
      return List.of();
    }
    if (query.key() != null) {
      return KeyLookup.all(archive, epoch, query.operator(), query.key()).stream()
          .filter(it -> !it.candidates().isEmpty())
          .<Finder.Scan>map(lookup -> wanted -> ofKey(lookup, wanted))
          .toList();
    }
    Capture capture = Capture.logsOnly(archive, epoch);
    return capture.plan().tasks().stream()
        .filter(
            task -> searches(task.operator()) && epoch.operators().contains(task.operator().name()))
        .<Finder.Scan>map(task -> wanted -> ofTask(capture, task, wanted))
        .toList();
  }

  /** Whether the query is about this operator's events. */
  boolean searches(Plan.Operator operator) {
    return query.operator() != null
        ? operator.name().equals(query.operator())
            || (query.key() != null && operator.name().equals(query.operator() + "-hot"))
        : (operator.kind() == Plan.Kind.SOURCE) == (query.key() == null);
  }

  private List<Finder.Match> ofKey(KeyLookup lookup, int wanted) throws IOException {
    List<Finder.Match> found = new ArrayList<>();
    for (var segments = lookup.read(lookup.candidates());
        found.size() < wanted && segments.hasNext(); ) {
      add(lookup.capture(), lookup.task(), segments.next().events(), found);
    }
    return found;
  }

  private List<Finder.Match> ofTask(Capture capture, Plan.Task task, int wanted)
      throws IOException {
    List<Finder.Match> found = new ArrayList<>();
    String unreadable = terms.cannotRead(task.operator().encoding(), true);
    if (unreadable != null) {
      unsearched.add(
          capture.epoch(),
          "as the input %s %s (search an --operator that it feeds)"
              .formatted(task.operator().name(), unreadable));
    }
    var steps = new StepReader(capture, task);
    for (Frame frame; found.size() < wanted && (frame = steps.next()) != null; ) {
      // Only a line's bytes are its text.
      if (frame instanceof Step step
          && (step.kind() != Event.Kind.LINE
              || terms.indexOf(step.inputs().array(), step.inputs().from(), step.inputs().to())
                  >= 0)) {
        add(capture, task, step.split(_ -> Bytes.EMPTY), found);
      }
    }
    return found;
  }

  private void add(Capture capture, Plan.Task task, List<Event> events, List<Finder.Match> found) {
    if (events.isEmpty()) {
      return;
    }
    var describer = new Describer(capture.plan(), task);
    for (Event event : events) {
      String input = describer.input(event.kind(), event.input());
      if (terms.matches(input)) {
        String gave =
            event.outputs().stream()
                .map(it -> describer.routes().get(it.route()).target())
                .distinct()
                .collect(joining(","));
        found.add(
            Finder.Match.of(
                EventId.of(capture, task, event.number()),
                capture.epoch(),
                task.operator().name(),
                gave,
                input));
      } else if (event.kind() == Event.Kind.LINE
          && task.operator().encoding() == null
          && terms.cannotTell(input)) {
        unsearched.add(
            capture.epoch(),
            "as the input %s has a line with that text that is not JSON"
                .formatted(task.operator().name()));
      }
    }
  }
}
