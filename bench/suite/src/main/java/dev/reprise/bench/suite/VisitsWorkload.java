package dev.reprise.bench.suite;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * Clicks lose their duplicates, and become sessions. No user stays for as long as a session's gap.
 */
record VisitsWorkload(long seed, int events) implements Workload {
  private static final long GAP_MILLIS = 30_000;

  private static final class Totals {
    long first = Long.MAX_VALUE;
    long last;
    long clicks;
    long dwellMillis;
    long checkouts;
  }

  @Override
  public List<String> inputs() {
    return List.of(PageView.TOPIC);
  }

  @Override
  public void make(int event, BiConsumer<String, byte[]> to) {
    to.accept(PageView.TOPIC, PageView.of(seed, event).json());
  }

  @Override
  public void check(Published published) throws IOException {
    Map<Integer, Totals> users = new HashMap<>();
    for (int event = 0; event < events; event++) {
      PageView view = PageView.of(seed, event);
      if (view.original() == event) {
        Totals user = users.computeIfAbsent(view.user(), _ -> new Totals());
        user.first = Math.min(user.first, view.time());
        user.last = Math.max(user.last, view.time());
        user.clicks++;
        user.dwellMillis += view.dwellMillis();
        user.checkouts += view.url().startsWith("/checkout") ? 1 : 0;
      }
    }
    published
        .tally("out")
        .expect(
            "out",
            users.entrySet().parallelStream()
                .map(it -> session(it.getKey(), it.getValue()))
                .reduce(Tally.NONE, Tally::plus));
  }

  private static Tally session(int user, Totals totals) {
    return Tally.of(
        String.format(
            Locale.ROOT,
            "{\"user_id\":\"%s\",\"start\":%d,\"end\":%d,\"clicks\":%d,\"dwell_ms\":%d,\"checkouts\":%d}",
            Draws.userId(user),
            totals.first,
            totals.last + GAP_MILLIS,
            totals.clicks,
            totals.dwellMillis,
            totals.checkouts));
  }
}
