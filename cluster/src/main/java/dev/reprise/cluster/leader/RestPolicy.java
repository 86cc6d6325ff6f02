package dev.reprise.cluster.leader;

import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Hold;
import java.util.stream.LongStream;

/** When the leader of an ended pipeline may go, and when another is needed. */
final class RestPolicy {
  /** How long a leader stays after its last write, for the requests that tend to follow. */
  static final long AFTER_MILLIS = 30_000;

  /** A shorter rest is not worth the next leader's start. */
  static final long SHORTEST_MILLIS = 120_000;

  private RestPolicy() {}

  /** When something of an ended pipeline is next to be expired or collected, which may be now. */
  static long nextDue(History history, long now) {
    if (!Expiry.byAge(history, now).isEmpty()
        || !Collector.released(history, now).isEmpty()
        || history.crashes().stream().anyMatch(crash -> !history.retains(crash, now))) {
      return now;
    }
    long retention = history.version().submission().retention().millis();
    LongStream.Builder times = LongStream.builder().add(history.endMillis() + retention);
    for (Epoch epoch : history.epochs()) {
      times.add(epoch.commitMillis() + retention).add(epoch.deleteAtMillis());
    }
    history.crashes().stream()
        .mapToLong(Crash::timeMillis)
        .forEach(at -> times.add(at + retention));
    history.holds().stream().mapToLong(Hold::untilMillis).forEach(times);
    return times.build().filter(time -> time > now).min().orElse(Long.MAX_VALUE);
  }
}
