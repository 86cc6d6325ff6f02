package dev.reprise.replay.verify;

import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Selection;
import java.io.IOException;
import java.nio.file.Path;

/** Where the replay of a narrow chain gets the events upstream that the chain lacks. */
@FunctionalInterface
public interface WideChains {
  WideChains NONE =
      (_, _) -> {
        throw new CannotVerify("no --store was given to read them from");
      };

  /** Returns a file that lasts for as long as the replay's result is used. */
  Path fetch(String pipeline, Selection.Chain selection) throws IOException, CannotVerify;
}
