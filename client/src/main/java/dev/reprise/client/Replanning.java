package dev.reprise.client;

import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Submission;
import org.jspecify.annotations.Nullable;

/** Says what to do if a script that nobody has edited no longer fits its own state. */
record Replanning(Submission running, @Nullable CodeFile script) {
  boolean isOnlyCompiledAnew() {
    CodeFile was = running.file();
    return was != null
        && script != null
        && was.dueToBeCompiled()
        && was.sourceDigest().equals(script.sourceDigest());
  }

  /** Leaves out the usual offer to drop an operator, which would make the query forget its rows. */
  String ofOtherOperators() {
    return "this release plans the script with other operators, which can't take over the old"
        + " state. The pipeline stays as it is.\n"
        + waysOn();
  }

  String explain(String refusal) {
    return "this release plans the script in another way: %s\nUse --drop or --keep-state only where the changelog offers that, and never for a subquery, whose rows would then be wrong. %s"
        .formatted(refusal, waysOn());
  }

  private String waysOn() {
    return ("If all its epochs are still captured, compute the state again with `reprise repair %s"
            + " --code SCRIPT --from-epoch 1 --apply -o DIR`. Otherwise submit the script as a new"
            + " pipeline, with empty outputs and with consumer groups and slots of its own")
        .formatted(running.name());
  }
}
