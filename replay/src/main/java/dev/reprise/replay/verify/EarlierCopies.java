package dev.reprise.replay.verify;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Sharing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Code;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import java.io.IOException;
import java.util.function.Supplier;

/**
 * Release 0.4.0 copied records by reflection where they are now made again. A copy did not always
 * behave as its original, and no replay can repeat that.
 */
public final class EarlierCopies {
  private EarlierCopies() {}

  /**
   * Takes a verdict on production's own code, and withdraws a divergence that may be of that kind.
   */
  public static Verdict allowFor(Verdict verdict, Bundle bundle, Supplier<PipelineDefinition> code)
      throws IOException {
    var divergence = verdict.divergence();
    if (divergence == null || !wereMade(divergence.epoch(), bundle, code)) {
      return verdict;
    }
    return Verdict.cannotVerify(
        verdict.scope(),
        new CannotVerify(
            "it was recorded with 0.4.0's copies of records, and differs without them. Replay it"
                + " with release 0.4.0: if it differs there too, the code is not deterministic.\n  "
                + divergence.toString().replace("\n", "\n  ")));
  }

  private static boolean wereMade(long epoch, Bundle bundle, Supplier<PipelineDefinition> code)
      throws IOException {
    try (Tape tape = bundle.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Frame.Opening opening && opening.header().epoch() == epoch) {
          LogHeader log = opening.header();
          return log.follows(Rule.COPIES)
              && !log.follows(Rule.REMAKING)
              && new Sharing(Code.define(code, opening).stage(log.operator())).mayRemake();
        }
      }
    }
    return false;
  }
}
