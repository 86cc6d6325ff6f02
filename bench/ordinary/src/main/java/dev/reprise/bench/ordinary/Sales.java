package dev.reprise.bench.ordinary;

import dev.reprise.bench.ordinary.wire.Line;
import dev.reprise.bench.ordinary.wire.Ranking;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A store's takings, in a map whose keys are a minute's end, a slash and a product. */
public final class Sales {
  private Sales() {}

  public static long minuteEnd(long time) {
    return time - time % 60_000 + 60_000;
  }

  /** Ranks one minute's products, and adds the keys of that minute to {@code done}. */
  public static Ranking rank(
      String store, long end, Iterable<Map.Entry<String, Long>> sales, List<String> done) {
    String prefix = end + "/";
    var lines = new ArrayList<Map.Entry<String, Long>>();
    for (var sale : sales) {
      if (sale.getKey().startsWith(prefix)) {
        lines.add(Map.entry(sale.getKey(), sale.getValue()));
        done.add(sale.getKey());
      }
    }
    lines.sort(
        Map.Entry.<String, Long>comparingByValue()
            .reversed()
            .thenComparing(Map.Entry.comparingByKey()));
    var ranking = Ranking.newBuilder().setStore(store).setEnd(end);
    for (var line : lines.subList(0, Math.min(10, lines.size()))) {
      ranking.addTop(
          Line.newBuilder()
              .setSku(line.getKey().substring(prefix.length()))
              .setCents(line.getValue()));
    }
    return ranking.build();
  }
}
