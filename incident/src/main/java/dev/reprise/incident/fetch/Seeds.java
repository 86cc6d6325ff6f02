package dev.reprise.incident.keep;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.Origin;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Takes production's seeds out of a small bundle, since they give every random value of their
 * epochs, such as other users' tokens. Its own events keep the values that they drew.
 */
final class Seeds {
  private Seeds() {}

  static Path withheld(Path file, List<Answers.Supplied> versions, Scratch scratch)
      throws IOException, CannotVerify {
    Map<Origin, Set<Origin.Drawn>> drawn = new HashMap<>();
    try (Bundle bundle = Bundle.open(file);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      for (Answers.Supplied code : versions) {
        Transcript.of(
            bundle,
            code.withDrawsHeardBy((origin, value) ->
                drawn.computeIfAbsent(origin, _ -> new LinkedHashSet<>()).add(value)),
            scratch);
      }
      List<Path> files = new ArrayList<>();
      for (Bundle part : parts.all()) {
        files.add(reseed(part, drawn, scratch));
      }
      return ChainParts.join(files, bundle.contents().output(), scratch);
    }
  }

  private static Path reseed(Bundle part, Map<Origin, Set<Origin.Drawn>> drawn, Scratch scratch)
      throws IOException {
    Path file = scratch.file(".bundle");
    try (Tape tape = part.tape();
        var out = new BundleWriter(file)) {
      while (tape.next() instanceof Frame.Opening opening) {
        List<Frame> frames = new ArrayList<>();
        Set<Long> events = new HashSet<>();
        Frame frame = tape.next();
        for (; frame instanceof Step step; frame = tape.next()) {
          frames.add(BundleWriter.copy(step));
          int count = part.contents().crash() == null ? step.events() : 1;
          IntStream.range(0, count).forEach(it -> events.add(step.number(it)));
        }
        frames.add(requireNonNull(frame));
        Origin origin = opening.header().origin();
        // A record that the fix adds may go by the number of an event that is not in the test.
        out.add(
            origin == null
                ? opening
                : opening.from(
                    origin.reseeded(
                        drawn.getOrDefault(origin, Set.of()).stream()
                            .filter(it -> it.event() < 0 || events.contains(it.event()))
                            .toList())));
        for (Frame next : frames) {
          out.add(next);
        }
      }
      out.addCellsOf(part);
      out.commit(part.contents(), null);
    }
    return file;
  }
}
