package dev.reprise.replay;

import static java.util.stream.Collectors.joining;

import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import java.io.IOException;
import java.nio.file.Path;

/** What to try when a fix changes nothing in a bundle. */
public final class NoChangeHint {
  private NoChangeHint() {}

  public static String of(Path file) throws IOException {
    try (Bundle bundle = Bundle.open(file)) {
      return of(bundle.contents());
    }
  }

  public static String of(Contents contents) {
    String fetch =
        "reprise fetch %s --chain %s"
            .formatted(
                contents.pipeline(), contents.output() == null ? "ID" : contents.output().id());
    String further =
        contents.crash() != null
            ? "A crash's bundle has only the event that threw in %s. If the fix is to what wrote the state, fetch that instead: reprise trace %s --key %s"
                .formatted(
                    contents.operator(),
                    contents.pipeline(),
                    contents.key() == null ? "K" : "'" + contents.key().replace("'", "'\\''") + "'")
            : contents.chain() == null
                ? "If the cause is upstream or came earlier, fetch all that led to it: %s -o FILE"
                    .formatted(fetch)
                : "If the cause came earlier still, go further back: %s --epochs N -o FILE"
                    .formatted(fetch);
    return "If it is a fix, check that the jar was rebuilt. "
        + further
        + (contents.chain() == null
            ? ""
            : contents.chain().limits().stream()
                // An identical verdict has covered the events that only a wide chain has.
                .filter(it -> !it.contains("Fetch it with --wide"))
                .map(it -> "\n" + it)
                .collect(joining()));
  }
}
