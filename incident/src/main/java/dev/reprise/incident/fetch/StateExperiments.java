package dev.reprise.incident.fetch;

import dev.reprise.effects.Confined;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Code;
import dev.reprise.replay.EventId;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.verify.Pairing;
import dev.reprise.replay.verify.Rerun;
import dev.reprise.state.Cell;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs production's code on a part of what production gave it, to see whether events still have
 * production's outputs. These runs never happened, so the code is kept from all I/O.
 */
final class StateExperiments implements Closeable {
  private final ChainWindow window;
  private final Scratch scratch;
  private @Nullable Code code;

  StateExperiments(ChainWindow window, Scratch scratch) {
    this.window = window;
    this.scratch = scratch;
  }

  private Code code() throws IOException {
    if (code == null) {
      code = Code.confined(window.jars(0), scratch);
    }
    return code;
  }

  /** Whether some of a bundle's events give production's outputs. A throw at any event is a no. */
  boolean reproduce(Path file, Predicate<EventId> checked) throws IOException {
    return agree(file, it -> it.was() == null || !checked.test(it.was().id()) || isSame(it));
  }

  /** Whether they do so even if the bundle's keys and tables start from other cells. */
  boolean reproduceFrom(List<Cell> cells, Path file, Predicate<EventId> checked)
      throws IOException {
    Path other = scratch.file(".bundle");
    try (Bundle bundle = Bundle.open(file);
        var out = new BundleWriter(other)) {
      out.addFramesOf(bundle);
      out.addAll(cells);
      out.commit(bundle.contents(), null);
    }
    boolean reproduced = reproduce(other, checked);
    Files.delete(other);
    return reproduced;
  }

  private static boolean isSame(Pairing.Pair pair) {
    return pair.is() != null && !pair.outputsDiffer(_ -> true);
  }

  private boolean agree(Path file, Predicate<Pairing.Pair> right) throws IOException {
    var pairing = new Pairing();
    try (ChainParts part = ChainParts.open(List.of(file));
        var rerun = new Rerun(part, new Answers().givenTo(code()), scratch, Rerun.NO_STATES)) {
      for (Rerun.Round round; (round = rerun.next()) != null; ) {
        List<Pairing.Pair> pairs = pairing.add(round.recorded(), round.played());
        pairs.addAll(round.endsEpoch() ? pairing.rest() : List.of());
        if (rerun.failure() != null || !pairs.stream().allMatch(right)) {
          return false;
        }
      }
      return true;
    } catch (CannotVerify | RuntimeException | Confined.Refused | LinkageError _) {
      return false; // The chain then has more events, and a replay of those says what is wrong.
    }
  }

  @Override
  public void close() throws IOException {
    if (code != null) {
      code.close();
    }
  }
}
