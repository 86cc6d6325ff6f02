package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.BundleWriter;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableCheckTest {
  @Test
  void aBroadcastTableThatABundleLacksIsNotTakenForEmpty(@TempDir Path dir) throws Exception {
    List<String> verdicts = new ArrayList<>();
    Path stripped = dir.resolve("stripped");
    for (String sample : Sample.names(true)) {
      for (Path file : Sample.bundles(Sample.open(sample), dir)) {
        if (copyWithoutTables(file, stripped)) {
          verdicts.add(Replay.run(stripped, null, null).toString());
        }
      }
    }

    assertThat(verdicts).isNotEmpty().allMatch(it -> it.matches("(?s)cannot verify.*table.*"));
  }

  /** Returns false, and writes nothing, unless the bundle's operator reads a table. */
  private static boolean copyWithoutTables(Path from, Path to) throws Exception {
    try (Bundle bundle = Bundle.open(from)) {
      if (bundle.contents().chain() != null) {
        return false;
      }
      try (Tape tape = bundle.tape();
          var out = new BundleWriter(to)) {
        var opening = (Frame.Opening) tape.next();
        if (TableCopies.keys(opening.plan(), opening.header().operator()).isEmpty()) {
          return false;
        }
        for (Frame frame = opening; frame != null; frame = tape.next()) {
          out.add(frame);
        }
        out.commit(bundle.contents(), bundle.code());
        return true;
      }
    }
  }
}
