package dev.reprise.history.flow;

import static java.util.stream.Collectors.toSet;

import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.Location;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Says which of production's answers came from the tables that the tried code looks in. */
final class LookupTables {
  /** Gives the URL of each lookup's table, in the code that production ran. */
  interface Finder {
    Map<String, String> in(Capture capture) throws IOException;
  }

  private final Finder finder;
  private final Map<Submission, Map<String, String>> byVersion = new HashMap<>();
  private final Map<Long, Map<String, String>> byAttempt = new HashMap<>();
  private final Map<Long, Set<String>> moved = new ConcurrentHashMap<>();
  private Map<String, String> own = Map.of();

  LookupTables(Finder finder) {
    this.finder = finder;
  }

  /** Takes the tried code's tables. {@link #compare} must follow. */
  void lookIn(Map<String, String> urls) {
    own = urls;
  }

  /** No task may be running. */
  void compare(Archive archive, Collection<Epoch> epochs) throws IOException {
    for (Epoch epoch : own.isEmpty() ? List.<Epoch>of() : epochs) {
      Submission version = archive.history().version(epoch.attempt()).submission();
      Map<String, String> asked = byVersion.get(version);
      if (asked == null) {
        asked = finder.in(Capture.logsOnly(archive, epoch));
        byVersion.put(version, asked);
      }
      byAttempt.put(epoch.attempt(), asked);
    }
    byAttempt.forEach((attempt, asked) ->
        moved.put(
            attempt,
            own.entrySet().stream()
                .filter(it -> !isSame(it.getValue(), asked.get(it.getKey())))
                .map(Map.Entry::getKey)
                .collect(toSet())));
  }

  private static boolean isSame(String url, @Nullable String other) {
    return other != null && Location.of(url).isSurely(Location.of(other));
  }

  /** The lookups whose answers in an epoch may have come from somewhere else. */
  Set<String> movedSince(Epoch epoch) {
    return moved.getOrDefault(epoch.attempt(), Set.of());
  }
}
