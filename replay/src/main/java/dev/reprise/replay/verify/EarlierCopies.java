package dev.reprise.replay.verify;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Sharing;
import dev.reprise.engine.graph.Stage;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Code;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Release 0.4.0 copied records by reflection where they are now made again. A copy did not always
 * behave as its original, and no replay can repeat that.
 */
public final class EarlierCopies {
  /** Why there is no verdict where production's own code differs. */
  public static final String REASON =
      "it was recorded with 0.4.0's copies of records, and differs without them. Replay it"
          + " with release 0.4.0: if it differs there too, the code is not deterministic";

  private EarlierCopies() {}

  /**
   * Takes a verdict on production's own code, and withdraws a divergence that may be of that kind.
   */
  public static Verdict allowFor(
      Verdict verdict, Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException, CannotVerify {
    var divergence = verdict.divergence();
    if (divergence == null) {
      return verdict;
    }
    Predicate<LogHeader> diverged =
        log ->
            log.epoch() == divergence.epoch() && divergence.task().startsWith(log.operator() + "[");
    return wereMade(bundle, diverged, code, scratch)
        ? Verdict.cannotVerify(
            verdict.scope(),
            new CannotVerify(REASON + ".\n  " + divergence.toString().replace("\n", "\n  ")))
        : verdict;
  }

  /** Whether the release that recorded a bundle would have copied any of this code's records. */
  public static boolean wereMade(Path file, Supplier<PipelineDefinition> code)
      throws IOException, CannotVerify {
    try (Bundle bundle = Bundle.open(file);
        var scratch = new Scratch()) {
      return wereMade(bundle, _ -> true, code, scratch);
    }
  }

  public static boolean wereMade(LogHeader log, Stage stage) {
    return log.follows(Rule.COPIES)
        && !log.follows(Rule.REMAKING)
        && new Sharing(stage, log.rules()).mayRemake();
  }

  public static boolean wereMade(Frame.Opening opening, Supplier<PipelineDefinition> code) {
    LogHeader log = opening.header();
    return wereMade(log, Code.define(code, opening).stage(log.operator()));
  }

  private static boolean wereMade(
      Bundle bundle, Predicate<LogHeader> among, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException, CannotVerify {
    if (bundle.contents().chain() != null) {
      try (ChainParts parts = ChainParts.of(bundle, scratch)) {
        for (Bundle part : parts.all()) {
          if (wereMade(part, among, code, scratch)) {
            return true;
          }
        }
      }
      return false;
    }
    try (Tape tape = bundle.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Frame.Opening it && among.test(it.header()) && wereMade(it, code)) {
          return true;
        }
      }
    }
    return false;
  }
}
