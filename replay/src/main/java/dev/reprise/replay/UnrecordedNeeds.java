package dev.reprise.replay;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.formats.TextLines;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds what other code needs from outside, and a bundle has not recorded for it. */
public final class UnrecordedNeeds {
  private UnrecordedNeeds() {}

  /**
   * Withholds the answers of the lookups that the code has changed.
   *
   * @param jar null for production's
   * @throws CannotVerify if the code reads metadata that the bundle's messages lack
   */
  public static void allowFor(Bundle bundle, @Nullable Path jar, Answers answers, Scratch scratch)
      throws IOException, CannotVerify {
    if (bundle.jars().isEmpty() || (jar == null && answers.parameters().isEmpty())) {
      return;
    }
    // These classes are not the replay's, whose static fields must be fresh.
    try (Code production = Code.of(bundle, scratch);
        Code code = Code.of(jar, bundle, scratch);
        ChainParts parts = ChainParts.of(bundle, scratch)) {
      for (Bundle part : parts.all()) {
        try (Tape tape = part.tape()) {
          compare(tape, answers.givenTo(code), production);
        }
      }
    }
  }

  private static void compare(
      Tape tape, Answers.Supplied code, Supplier<PipelineDefinition> production)
      throws IOException, CannotVerify {
    long attempt = -1;
    String input = null;
    String header = null;
    for (Frame frame; (frame = tape.next()) != null; ) {
      if (frame instanceof Frame.Opening opening && opening.header().attempt() != attempt) {
        attempt = opening.header().attempt();
        input = opening.header().operator();
        Dataflow is = define(code, opening);
        if (is == null || (!is.hasLookups() && is.neededHeader(input) == null)) {
          return;
        }
        Dataflow was = define(production, opening);
        if (was == null) {
          return;
        }
        code.answers().withhold(ChangedLookups.between(was.lookupOrigins(), is.lookupOrigins()));
        header = was.neededHeader(input) == null ? is.neededHeader(input) : null;
      } else if (header != null
          && frame instanceof Step step
          && step.cause() instanceof LogEntry.Lines read
          && lacks(read.lines(), header)) {
        throw new CannotVerify(
            "this script uses metadata of %s that production did not use, and so did not record. Deploy it, and judge it on later captures"
                .formatted(input));
      }
    }
  }

  /** Null if it can't be defined, which the replay reports. */
  private static @Nullable Dataflow define(
      Supplier<PipelineDefinition> code, Frame.Opening opening) {
    try {
      return Code.withDefaultsOf(opening.header(), () -> Code.define(code, opening));
    } catch (RuntimeException | LinkageError _) {
      return null;
    }
  }

  private static boolean lacks(Bytes lines, String header) {
    return lines.length() > 0
        && MessageLines.isMessage(lines.array(), lines.from())
        && new MessageLines.Reader()
                .read(
                    new ByteReader()
                        .reset(
                            lines.array(),
                            lines.from(),
                            TextLines.find(lines.array(), lines.from(), lines.to(), '\n', '\n')))
                .message()
                .headerBytes(header)
            == null;
  }
}
