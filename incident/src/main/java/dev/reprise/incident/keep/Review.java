package dev.reprise.incident.keep;

import dev.reprise.replay.ChainParts;
import dev.reprise.replay.EventId;
import dev.reprise.replay.NoChangeHint;
import dev.reprise.replay.Premise;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.verify.Replay;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Says how a kept test falls short of the line that a fix gives over the pipeline's whole life. */
final class Review {
  private Review() {}

  /** {@code parts} are those of {@code events}, from which the test was cut. */
  static List<String> of(
      Shrinker.Cut cut, ChainParts parts, Contents fetched, Contents kept, Replay.Completed events)
      throws IOException {
    List<String> notes = new ArrayList<>();
    Bundle part = parts.all().get(cut.part());
    Contents.Focus focus = fetched.output();
    if (focus != null && kept.output() == null) {
      EventId event = EventId.of(focus);
      if (cut.unverified().contains(event.operator())) {
        notes.add(
            "The test does not have %s, which the bundle was fetched for. The fix changes %s, and the chain cannot verify what follows in %s."
                .formatted(focus.id(), kept.operator(), String.join(" and ", cut.unverified())));
      } else if (part.contents().lastEpoch() < event.epoch()
          && part.contents().operator().equals(event.operator())) {
        notes.add(
            "The test does not have %s, which the bundle was fetched for, since the chain lacks events between the cause and that line. %s"
                .formatted(focus.id(), NoChangeHint.toReachBack(fetched, event.epoch())));
      } else if (EventId.parse(focus.id()) == null) {
        notes.add(
            "Check that this is the right fix: it changes other events, but no output of %s, which the bundle was fetched for."
                .formatted(focus.id()));
      }
    }
    if (events.lacks() != null) {
      notes.add(events.lacks());
    }
    String further = cut.spoils() ? Premise.toGoBack(List.of(part), fetched) : null;
    if (further != null) {
      notes.add(further);
    }
    if (fetched.chain() != null) {
      fetched.chain().limits().stream()
          .filter(it -> it.contains("unknown") || it.contains("older than the captures"))
          .forEach(it -> notes.add("Review the approved lines. " + it));
    }
    return notes;
  }
}
