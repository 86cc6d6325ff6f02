package dev.reprise.history.flow;

import dev.reprise.engine.graph.LookupOrigin;
import dev.reprise.replay.ChangedLookups;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Says which of production's answers came from the tables that the tried code looks in. */
final class LookupTables {
  /** Gives the lookups of the code that production ran. */
  interface Finder {
    Map<String, LookupOrigin> in(Capture capture) throws IOException;
  }

  private final Finder finder;
  private final Map<Submission, Map<String, LookupOrigin>> byVersion = new HashMap<>();
  private final Map<Long, Map<String, LookupOrigin>> byAttempt = new HashMap<>();
  private final Map<Long, Set<String>> moved = new ConcurrentHashMap<>();
  private Map<String, LookupOrigin> own = Map.of();

  LookupTables(Finder finder) {
    this.finder = finder;
  }

  /** Takes the tried code's tables. {@link #compare} must follow. */
  void lookIn(Map<String, LookupOrigin> urls) {
    own = urls;
  }

  /** No task may be running. */
  void compare(Archive archive, Collection<Epoch> epochs) throws IOException {
    for (Epoch epoch : own.isEmpty() ? List.<Epoch>of() : epochs) {
      Submission version = archive.history().version(epoch.attempt()).submission();
      Map<String, LookupOrigin> asked = byVersion.get(version);
      if (asked == null) {
        asked = finder.in(Capture.logsOnly(archive, epoch));
        byVersion.put(version, asked);
      }
      byAttempt.put(epoch.attempt(), asked);
    }
    byAttempt.forEach((attempt, asked) -> moved.put(attempt, ChangedLookups.between(asked, own)));
  }

  /** The lookups whose answers in an epoch may have come from somewhere else. */
  Set<String> movedSince(Epoch epoch) {
    return moved.getOrDefault(epoch.attempt(), Set.of());
  }
}
