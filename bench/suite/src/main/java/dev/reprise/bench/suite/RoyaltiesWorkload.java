package dev.reprise.bench.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * Plays of songs, of which a few are hits. Some listeners are robots that repeat a few songs for
 * ever. A listener has one country, so it does not matter which of the repeats are paid for.
 */
record RoyaltiesWorkload(long seed, int events) implements Workload {
  private static final long MINUTE = 60_000;
  private static final int SONGS = 200_000;
  private static final int ROBOTS = 1000;
  private static final List<String> GENRES =
      List.of("pop", "pop", "rock", "rap", "jazz", "folk", "dance", "classical");
  private static final List<List<Integer>> SPLITS =
      List.of(List.of(100), List.of(70, 30), List.of(50, 50), List.of(50, 30, 20));

  private record DrawnPlay(int listener, int song, long time, int playedMillis) {
    String country() {
      return Draws.COUNTRIES.get(Math.floorMod(listener, Draws.COUNTRIES.size()));
    }
  }

  private record DrawnShare(int holder, int percent) {}

  private record RepeatedSong(int listener, int song) {}

  private static final class HolderTotals {
    final Map<String, Long> lifetime = new TreeMap<>();
    final List<Long> paid = new ArrayList<>();
    final Set<Integer> songs = new HashSet<>();
    long micros;
  }

  @Override
  public boolean usesKafka() {
    return false;
  }

  @Override
  public List<String> inputs() {
    return List.of("plays");
  }

  @Override
  public List<String> outputs() {
    return List.of("payouts");
  }

  @Override
  public void make(int event, BiConsumer<String, byte[]> to) {
    DrawnPlay play = play(event);
    var song = new Draws(seed + 1, ~play.song);
    String json =
        String.join(
            ",",
            "{\"listener\":\"" + Draws.userId(play.listener) + "\"",
            "\"country\":\"" + play.country() + "\"",
            "\"ts\":" + play.time,
            "\"playedMs\":" + play.playedMillis,
            "\"song\":{\"id\":\"s" + Integer.toString(play.song * 7919, 36) + "\"",
            IntStream.rangeClosed(0, song.below(3))
                .mapToObj(_ -> song.oneOf(GENRES))
                .distinct()
                .collect(joining("\",\"", "\"genres\":[\"", "\"]")),
            shares(play.song).stream()
                .map(it -> "{\"holder\":\"h" + it.holder + "\",\"percent\":" + it.percent + "}")
                .collect(joining(",", "\"shares\":[", "]}}")));
    to.accept("plays", json.getBytes(UTF_8));
  }

  private DrawnPlay play(int event) {
    var draws = new Draws(seed, event);
    int listener = draws.below(30) == 0 ? -draws.skewed(ROBOTS) : draws.user;
    int favourite = new Draws(~seed, listener).skewed(SONGS);
    int song =
        listener < 0
            ? favourite + draws.below(8)
            : draws.below(4) == 0 ? favourite : draws.skewed(SONGS);
    return new DrawnPlay(listener, song, draws.time, draws.below(240_000));
  }

  private List<DrawnShare> shares(int song) {
    var draws = new Draws(seed, ~song);
    return SPLITS.get(draws.below(SPLITS.size())).stream()
        .map(it -> new DrawnShare(it > 30 ? draws.below(30_000) : draws.skewed(30_000), it))
        .toList();
  }

  @Override
  public void check(Published published) throws IOException {
    Map<Integer, HolderTotals> holders = new HashMap<>();
    Tally payouts = Tally.NONE;
    for (long start = Draws.START / MINUTE * MINUTE; eventAt(start) < events; start += MINUTE) {
      addMinute(start, holders);
      for (var holder : holders.entrySet()) {
        if (!holder.getValue().songs.isEmpty()) {
          payouts = payouts.plus(pay(holder.getKey(), start + MINUTE, holder.getValue()));
        }
      }
    }
    published.tally("payouts").expect("payouts", payouts);
  }

  private int eventAt(long time) {
    return Math.clamp((time - Draws.START) * Draws.EVENTS_A_MILLI, 0, events);
  }

  private void addMinute(long start, Map<Integer, HolderTotals> holders) {
    Map<RepeatedSong, Integer> repeats = new HashMap<>();
    int last = eventAt(start + MINUTE + Draws.DISORDER_MILLIS);
    for (int event = eventAt(start); event < last; event++) {
      DrawnPlay play = play(event);
      if (play.time / MINUTE != start / MINUTE
          || play.playedMillis < 30_000
          || repeats.merge(new RepeatedSong(play.listener, play.song), 1, Integer::sum) > 3) {
        continue;
      }
      for (DrawnShare share : shares(play.song)) {
        long micros = share.percent * (play.country().equals("us") ? 40L : 25L);
        HolderTotals totals = holders.computeIfAbsent(share.holder, _ -> new HolderTotals());
        totals.songs.add(play.song);
        totals.micros += micros;
        totals.lifetime.merge(play.country(), micros, Long::sum);
      }
    }
  }

  private static Tally pay(int holder, long end, HolderTotals totals) {
    String line =
        String.join(
            ",",
            "{\"holder\":\"h" + holder + "\"",
            "\"end\":" + end,
            "\"songs\":" + totals.songs.size(),
            "\"micros\":" + totals.micros,
            totals.paid.stream()
                .skip(Math.max(0, totals.paid.size() - 5))
                .map(String::valueOf)
                .collect(joining(",", "\"earlier\":[", "]")),
            "\"lifetime\":" + Workload.json(totals.lifetime) + "}");
    totals.paid.add(totals.micros);
    totals.micros = 0;
    totals.songs.clear();
    return Tally.of(line);
  }
}
