package dev.reprise.replay;

import static java.util.stream.Collectors.joining;

import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.bundle.Plurals;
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
    String fetch = fetch(contents);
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
                : furtherBack(contents, contents.chain(), fetch);
    return reach(contents)
        + " If it is a fix, check that the jar was rebuilt. "
        + further
        + (contents.chain() == null
            ? ""
            : contents.chain().limits().stream()
                // The verdict has told of the events that only a wide chain has.
                .filter(it -> !it.contains("Fetch it with --wide"))
                .filter(it -> !it.contains("For all of those keys' events"))
                .map(it -> "\n" + it)
                .collect(joining()));
  }

  private static String fetch(Contents contents) {
    return "reprise fetch %s --chain %s"
        .formatted(contents.pipeline(), contents.output() == null ? "ID" : contents.output().id());
  }

  /** How to get the events that wrote the state which keys start from in an epoch. */
  public static String toReachBack(Contents contents, long epoch) {
    Contents.Depth depth = contents.chain() == null ? null : contents.chain().depth();
    if (contents.crash() != null) {
      return "A crash's bundle has only that state, so judge this code with try, from before it";
    } else if (depth == null) {
      return "For the events that led there: %s -o FILE".formatted(fetch(contents));
    }
    return depth.firstCapture() < epoch
        ? "For all the keys' captured events: %s --epochs %s -o FILE"
            .formatted(fetch(contents), epochOf(contents) - depth.firstCapture())
        : "The events that wrote it are in no capture";
  }

  private static String reach(Contents contents) {
    long back = epochOf(contents) - contents.firstEpoch();
    return back == 0
        ? "The bundle has nothing from before epoch %s.".formatted(contents.firstEpoch())
        : "The bundle goes back %s, to epoch %s."
            .formatted(Plurals.of(back, "epoch"), contents.firstEpoch());
  }

  private static long epochOf(Contents contents) {
    return contents.output() == null ? contents.lastEpoch() : EventId.of(contents.output()).epoch();
  }

  private static String furtherBack(Contents contents, Contents.Chain chain, String fetch) {
    Contents.Depth depth = chain.depth();
    if (depth == null) {
      return "If the cause came earlier still, fetch the chain again: %s -o FILE".formatted(fetch);
    } else if (depth.firstCapture() >= contents.firstEpoch()
        && !depth.skips()
        && !depth.partial()) {
      return "The captures went no further back when it was fetched.";
    }
    return "The cause may be an event that left the state as it was, such as an update that was ignored. For all the keys' events in all captures, back to epoch %s: %s --epochs %s -o FILE"
        .formatted(depth.firstCapture(), fetch, epochOf(contents) - depth.firstCapture());
  }
}
