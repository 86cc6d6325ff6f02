package dev.reprise.replay;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import java.io.IOException;
import java.nio.file.Path;

/** Tells by which {@link PlanRule}s to compile a script that is to run on a bundle's state. */
public final class PlanVersions {
  private PlanVersions() {}

  /**
   * The plan version of the script that recorded the bundle's first events. A bundle that can't be
   * read gets the current one, and is left to its replay, which says what is wrong with it.
   */
  public static int of(Path file) {
    try (var scratch = new Scratch();
        Bundle bundle = Bundle.open(file);
        ChainParts parts = ChainParts.of(bundle, scratch);
        Tape tape = parts.all().getFirst().tape()) {
      return tape.next() instanceof Frame.Opening opening
          ? PlanRule.stored(opening.plan().scriptVersion())
          : PlanRule.CURRENT;
    } catch (IOException | RuntimeException _) {
      return PlanRule.CURRENT;
    }
  }
}
