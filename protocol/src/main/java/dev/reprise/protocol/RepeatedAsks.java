package dev.reprise.protocol;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * When the requests first came that were answered only because they were overdue. What the store
 * has said since then is new enough for their repeats, which a slow store could never satisfy if
 * each needed a call of its own.
 */
final class RepeatedAsks {
  private static final int MOST = 4_096;

  private record Series(String client, long number) {}

  private final Map<Series, Long> firstAskedAt = new LinkedHashMap<>();

  long firstAskedAt(Member client, ControlMessage.Ask ask, long now) {
    return firstAskedAt.getOrDefault(new Series(client.id(), ask.series()), now);
  }

  void answered(Member client, ControlMessage.Ask ask, long askedAt, boolean overdue) {
    var series = new Series(client.id(), ask.series());
    firstAskedAt.remove(series);
    if (overdue && ask.series() != 0) {
      firstAskedAt.put(series, askedAt);
    }
    if (firstAskedAt.size() > MOST) {
      firstAskedAt.remove(firstAskedAt.keySet().iterator().next());
    }
  }
}
