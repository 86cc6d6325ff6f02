package dev.reprise.replay.verify;

import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Selection;
import java.io.IOException;
import java.nio.file.Path;

/** Where the replay of a narrow chain gets the events upstream that the chain lacks. */
@FunctionalInterface
public interface WideChains {
  WideChains NONE =
      (_, _, _) -> {
        throw new CannotVerify("no --store was given to read them from");
      };

  /**
   * Returns a file that lasts for as long as the replay's result is used.
   *
   * @throws CannotVerify if the epochs cost more to read than so many events
   */
  Path fetch(String pipeline, Selection.Chain selection, long mostEvents)
      throws IOException, CannotVerify;
}
