package dev.reprise.incident.search;

import static java.util.stream.Collectors.joining;

import dev.reprise.replay.Expiries;
import dev.reprise.replay.bundle.Plurals;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a search was asked to cover and could not. Unless there is nothing of the kind, finding no
 * match does not show that there is none. It takes reasons from any thread.
 */
final class Unsearched {
  private static final int MOST_NAMED = 10;

  private final Map<String, SortedSet<Long>> byReason = new TreeMap<>();
  private @Nullable String expired;

  /** {@code reason} follows "Not searched,". */
  synchronized void add(Epoch epoch, String reason) {
    byReason.computeIfAbsent(reason, _ -> new TreeSet<>()).add(epoch.number());
  }

  /** Adds the epochs between two times that are no longer retained. */
  synchronized void addExpired(History history, long fromMillis, long toMillis) {
    expired =
        fromMillis > toMillis ? null : Expiries.within(history, fromMillis, toMillis).orElse(null);
  }

  /** Adds the epochs that had events, and lack the capture of a wanted operator. */
  void addGaps(History history, List<Epoch> epochs, Predicate<Plan.Operator> wanted) {
    for (Epoch epoch : epochs) {
      if (epoch.sizes().events() > 0
          && history.version(epoch.attempt()).plan().operators().stream()
              .anyMatch(it -> wanted.test(it) && !epoch.operators().contains(it.name()))) {
        add(epoch, "for lack of a capture (`reprise captures` says why)");
      }
    }
  }

  /** A sentence for each reason. */
  synchronized List<String> notes() {
    List<String> notes = new ArrayList<>();
    byReason.forEach((reason, epochs) ->
        notes.add(
            "Not searched, %s: %s (%s%s)."
                .formatted(
                    reason,
                    Plurals.of(epochs.size(), "epoch"),
                    epochs.stream().limit(MOST_NAMED).map(String::valueOf).collect(joining(", ")),
                    epochs.size() > MOST_NAMED ? ", ..." : "")));
    if (expired != null) {
      notes.add("Not searched, having expired: " + expired + ".");
    }
    return notes;
  }
}
