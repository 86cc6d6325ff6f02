package dev.reprise.replay;

import static java.util.stream.Collectors.joining;

import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.EpochDigest;
import dev.reprise.store.manifest.History;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Works out which of a pipeline's epochs have expired, of those that ran in a range of time. */
public final class Expiries {
  private static final int MOST_NAMED = 5;

  private Expiries() {}

  /**
   * Such as "epochs 1 to 7, 12". A manifest forgets when a deleted epoch ran, so that counts if the
   * range reaches the time between its neighbours.
   */
  public static Optional<String> within(History history, long fromMillis, long toMillis) {
    NavigableMap<Long, Long> runs = new TreeMap<>();
    long next = 1;
    long sinceMillis = Long.MIN_VALUE;
    for (EpochDigest page : history.epochTable().digests().toList()) {
      if (!page.anyExpired() && page.last() == next + page.count() - 1) {
        next = page.last() + 1;
        sinceMillis = page.latestCommit();
        continue;
      }
      for (Epoch epoch : history.epochTable().inPages(page::equals).toList()) {
        if (next < epoch.number() && fromMillis < epoch.startMillis() && sinceMillis < toMillis) {
          add(runs, next, epoch.number() - 1);
        }
        if (epoch.status() == Epoch.Status.EXPIRED && epoch.overlaps(fromMillis, toMillis)) {
          add(runs, epoch.number(), epoch.number());
        }
        next = epoch.number() + 1;
        sinceMillis = epoch.commitMillis();
      }
    }
    if (next <= history.lastEpoch()
        && sinceMillis < toMillis
        && (!history.ended() || fromMillis <= history.endMillis())) {
      add(runs, next, history.lastEpoch());
    }
    return runs.isEmpty() ? Optional.empty() : Optional.of(name(runs));
  }

  private static void add(NavigableMap<Long, Long> runs, long first, long last) {
    boolean adjoins = !runs.isEmpty() && runs.lastEntry().getValue() == first - 1;
    runs.put(adjoins ? runs.lastKey() : first, last);
  }

  private static String name(NavigableMap<Long, Long> runs) {
    return (runs.firstKey().equals(runs.lastEntry().getValue()) ? "epoch " : "epochs ")
        + runs.entrySet().stream()
            .limit(MOST_NAMED)
            .map(it -> it.getKey() + (it.getKey() < it.getValue() ? " to " + it.getValue() : ""))
            .collect(joining(", "))
        + (runs.size() > MOST_NAMED ? ", ..." : "");
  }
}
