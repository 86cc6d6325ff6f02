package dev.reprise.cluster.simulation;

import static dev.reprise.cluster.simulation.Violation.check;

import dev.reprise.store.manifest.History;
import java.util.HashSet;
import java.util.Set;

/** Which of a pipeline's files are in its first place, and which in the one of a redirect. */
final class Places {
  private final World world;
  private final Set<String> inFirst = new HashSet<>();
  private final Set<String> inSecond = new HashSet<>();

  private final Set<String> inSide = new HashSet<>();

  /** As the redirect landed, if one has. */
  private History redirected;

  /** The last epoch of a restored store, if the first place has files of later ones. */
  private long divergedAfter = Long.MAX_VALUE;

  Places(World world) {
    this.world = world;
  }

  void changed(History history) {
    if (redirected == null
        && !history.versions().isEmpty()
        && history.version().submission().redirected() != null) {
      redirected = history;
    }
  }

  /** Takes a file that a restored store finds in the first place, and may not know. */
  void found(String file, boolean known, long lastEpoch) {
    if (known) {
      inFirst.add(file);
    } else {
      divergedAfter = lastEpoch;
    }
  }

  boolean diverged() {
    return divergedAfter != Long.MAX_VALUE;
  }

  void published(Bucket place, String file, long epoch) {
    if (place.equals(world.side)) {
      check(inSide.add(file), "a file comes into view once", file);
    } else if (place.equals(world.output)) {
      check(epoch <= divergedAfter, "a restored store repeats nothing unasked", file);
      check(
          redirected == null || epoch <= redirected.lastEpoch(),
          "a place that was given up gets no later epoch",
          file);
      check(inFirst.add(file), "a file comes into view once", file);
    } else {
      check(
          redirected != null && epoch > redirected.published("out"),
          "a redirect takes only what was not known to be published",
          file);
      check(inSecond.add(file), "a file comes into view once", file);
    }
  }

  /** What the file holds, or null if it is in neither place. */
  byte[] read(String file) {
    if (inSide.contains(file)) {
      return world.side.get(file);
    }
    return inSecond.contains(file)
        ? world.elsewhere.get(file)
        : inFirst.contains(file) ? world.output.get(file) : null;
  }
}
