package dev.reprise.bench.suite;

import dev.reprise.bench.ordinary.wire.Line;
import dev.reprise.bench.ordinary.wire.Purchase;
import dev.reprise.bench.ordinary.wire.Ranking;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;

/** Two thousand stores sell a thousand products, and rank their ten best of each minute. */
record TopNWorkload(long seed, int events) implements Workload {
  private static final long MINUTE = 60_000;

  @Override
  public List<String> inputs() {
    return List.of("purchases");
  }

  @Override
  public void make(int event, BiConsumer<String, byte[]> to) {
    to.accept("purchases", purchase(event).toByteArray());
  }

  private Purchase purchase(int event) {
    var draws = new Draws(seed, event);
    var purchase =
        Purchase.newBuilder()
            .setOrderId(draws.id(event))
            .setTs(draws.time)
            .setStore("store-" + draws.below(2000))
            .setCustomer(Draws.userId(draws.user));
    for (int left = 1 + draws.below(3); left > 0; left--) {
      purchase.addLines(
          Line.newBuilder()
              .setSku("sku-" + draws.skewed(1000))
              .setQuantity(1 + draws.below(3))
              .setCents(99L + draws.skewed(20_000)));
    }
    return purchase.build();
  }

  @Override
  public void check(Published published) throws IOException {
    long first = (Draws.START - Draws.DISORDER_MILLIS) / MINUTE;
    long last = (Draws.START + events / Draws.EVENTS_A_MILLI) / MINUTE;
    published
        .tally("out")
        .expect(
            "out",
            LongStream.rangeClosed(first, last)
                .parallel()
                .mapToObj(minute -> rankings(minute * MINUTE))
                .reduce(Tally.NONE, Tally::plus));
  }

  private Tally rankings(long start) {
    Map<String, Map<String, Long>> stores = new HashMap<>();
    for (int event = firstAt(start);
        event < firstAt(start + MINUTE + Draws.DISORDER_MILLIS);
        event++) {
      Purchase purchase = purchase(event);
      if (purchase.getTs() >= start && purchase.getTs() < start + MINUTE) {
        var sales = stores.computeIfAbsent(purchase.getStore(), _ -> new HashMap<>());
        purchase
            .getLinesList()
            .forEach(it -> sales.merge(it.getSku(), it.getCents() * it.getQuantity(), Long::sum));
      }
    }
    return stores.entrySet().stream()
        .map(it -> ranking(it.getKey(), start + MINUTE, it.getValue()))
        .reduce(Tally.NONE, Tally::plus);
  }

  private int firstAt(long time) {
    return Math.clamp((time - Draws.START) * Draws.EVENTS_A_MILLI, 0, events);
  }

  private static Tally ranking(String store, long end, Map<String, Long> sales) {
    List<Line> top =
        sales.entrySet().stream()
            .map(it -> Line.newBuilder().setSku(it.getKey()).setCents(it.getValue()).build())
            .sorted(Comparator.comparingLong(Line::getCents).reversed().thenComparing(Line::getSku))
            .limit(10)
            .toList();
    return Tally.of(
        Ranking.newBuilder().setStore(store).setEnd(end).addAllTop(top).build().toByteArray());
  }
}
