package dev.reprise.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Each click is scored by its user's earlier ones. Partitions may merge in any order, so the check
 * takes each user's order from the output, and works out all else from the input.
 */
record EnrichWorkload(long seed, int events) implements Workload {
  private static final Pattern SCORED =
      Pattern.compile("\\{\"event_id\":\"([^\"]+)\".*\"nth\":(\\d{1,4}),");

  @Override
  public boolean waitsForTime() {
    return false;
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
  public List<String> outputs() {
    return List.of("out", "alerts");
  }

  @Override
  public void check(Published published) throws IOException {
    Map<Integer, int[]> orders = new HashMap<>();
    published.read(
        "out",
        message -> {
          var fields = SCORED.matcher(new String(message, UTF_8));
          if (fields.lookingAt()) {
            int event = (int) Draws.eventOf(fields.group(1));
            int nth = Integer.parseInt(fields.group(2));
            orders
                    .compute(
                        new Draws(seed, event).user,
                        (_, order) ->
                            order == null
                                ? new int[nth]
                                : Arrays.copyOf(order, Math.max(order.length, nth)))[nth - 1] =
                event;
          }
        });
    numbers(orders.values().stream().flatMapToInt(Arrays::stream))
        .expect(
            "the set of clicks",
            numbers(
                IntStream.range(0, events)
                    .parallel()
                    .map(event -> PageView.of(seed, event).original())));
    for (String output : outputs()) {
      published
          .tally(output)
          .expect(
              output,
              orders.values().parallelStream()
                  .map(order -> scores(order, output.equals("alerts")))
                  .reduce(Tally.NONE, Tally::plus));
    }
  }

  private static Tally numbers(IntStream events) {
    return events.mapToObj(it -> new Tally(1, Draws.mix(it))).reduce(Tally.NONE, Tally::plus);
  }

  private Tally scores(int[] order, boolean repeatsOnly) {
    List<PageView> views = Arrays.stream(order).mapToObj(it -> PageView.of(seed, it)).toList();
    Tally all = Tally.NONE;
    long dwellMillis = 0;
    for (int place = 0; place < views.size(); place++) {
      PageView view = views.get(place);
      dwellMillis += view.dwellMillis();
      boolean repeat =
          views.subList(Math.max(0, place - 3), place).stream()
              .anyMatch(it -> it.url().equals(view.url()));
      if (repeat || !repeatsOnly) {
        all = all.plus(Tally.of(line(view, place + 1, dwellMillis, repeat)));
      }
    }
    return all;
  }

  private static String line(PageView view, int nth, long dwellMillis, boolean repeat) {
    return String.join(
        ",",
        "{\"event_id\":\"" + view.id() + "\"",
        "\"user_id\":\"" + Draws.userId(view.user()) + "\"",
        "\"url\":\"" + view.url() + "\"",
        "\"country\":\"" + view.country().toUpperCase(Locale.ROOT) + "\"",
        "\"ts\":" + view.time(),
        "\"nth\":" + nth,
        "\"mean_dwell_ms\":" + dwellMillis / nth,
        "\"repeat\":" + repeat + "}");
  }
}
