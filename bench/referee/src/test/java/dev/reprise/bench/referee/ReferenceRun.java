package dev.reprise.bench.referee;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The pipeline, written as plainly as possible, with channels that merge at random. For small
 * inputs only.
 */
final class ReferenceRun {
  /**
   * Engine bugs whose output is consistent with itself, so that only the rules on order can catch
   * them.
   */
  enum Bug {
    NONE,
    EARLY_TIMERS,
    REORDERED_PARTITION,
    REORDERED_CHANNEL
  }

  private static final class Track {
    long since;
    int n;
    int latest;
  }

  private record Progress(int scan, long since, int n, long leg) {}

  private final List<String> estimates = new ArrayList<>();
  private final List<String> stalled = new ArrayList<>();
  private final List<String> lanes = new ArrayList<>();

  private final ScanInput in;
  private final Map<Integer, Track> tracks = new HashMap<>();
  private final Map<Integer, Integer> k = new HashMap<>();
  private final Map<Integer, Long> pace = new HashMap<>();
  private final List<ArrayDeque<Progress>> channels =
      Stream.generate(ArrayDeque<Progress>::new).limit(4).toList();

  private ReferenceRun(ScanInput in) {
    this.in = in;
  }

  /** Returns the lines of each output folder. */
  static Map<String, List<String>> run(ScanInput in, long seed, Bug bug) {
    var run = new ReferenceRun(in);
    run.merge(new Random(seed), bug);
    run.countLanes();
    return Map.of("estimates", run.estimates, "stalled", run.stalled, "lanes", run.lanes);
  }

  private void merge(Random random, Bug bug) {
    var partitions = Stream.generate(ArrayDeque<Integer>::new).limit(Folders.PARTITIONS).toList();
    IntStream.range(0, in.events)
        .boxed()
        .sorted(Comparator.comparingInt(scan -> in.position(scan)))
        .forEach(scan -> partitions.get(in.partition(scan)).add(scan));
    long[] watermarks = new long[Folders.PARTITIONS];
    Arrays.fill(watermarks, Long.MIN_VALUE / 2);

    while (!partitions.stream().allMatch(Queue::isEmpty)) {
      // Taking the earliest of several picks keeps partitions close enough for some timers to fire
      // mid-run.
      int p =
          random
              .ints(12, 0, Folders.PARTITIONS)
              .boxed()
              .min(Comparator.comparingLong(i -> watermarks[i]))
              .get();
      var partition = partitions.get(p);
      for (int i = random.nextInt(8); i > 0 && !partition.isEmpty(); i--) {
        int scan = bug == Bug.REORDERED_PARTITION ? partition.removeLast() : partition.remove();
        track(scan);
        watermarks[p] = in.watermark(scan);
      }
      watermarks[p] = partition.isEmpty() ? Long.MAX_VALUE / 2 : watermarks[p];
      if (bug != Bug.REORDERED_PARTITION) {
        fireTimers(
            Arrays.stream(watermarks).min().getAsLong() + (bug == Bug.EARLY_TIMERS ? 900_000 : 0));
      }
      var channel = channels.get(random.nextInt(channels.size()));
      while (!channel.isEmpty()) {
        estimate(bug == Bug.REORDERED_CHANNEL ? channel.removeLast() : channel.remove());
      }
    }
    channels.forEach(channel -> channel.forEach(this::estimate));
    fireTimers(Long.MAX_VALUE);
  }

  private void track(int scan) {
    Track track = tracks.computeIfAbsent(in.subject(scan), parcel -> new Track());
    long leg = -1;
    if (++track.n == 1) {
      track.since = in.millis(scan);
      track.latest = scan;
    } else if (in.millis(scan) > in.millis(track.latest)) {
      leg = in.millis(scan) - in.millis(track.latest);
      track.latest = scan;
    }
    channels
        .get(in.subject(scan) % channels.size())
        .add(new Progress(scan, track.since, track.n, leg));
  }

  private void fireTimers(long watermark) {
    for (var all = tracks.values().iterator(); all.hasNext(); ) {
      Track track = all.next();
      int scan = track.latest;
      if (in.millis(scan) + 1_800_000 <= watermark) {
        all.remove();
        if (!in.delivered(scan)) {
          stalled.add(
              json(
                  "{'parcel':'%s','since':%d,'n':%d,'last_ts':%d,'depot':'%s'}",
                  in.subjects.name(in.subject(scan)),
                  track.since,
                  track.n,
                  in.millis(scan),
                  depot(scan)));
        }
      }
    }
  }

  private void estimate(Progress progress) {
    int scan = progress.scan;
    long paceMs = pace.getOrDefault(in.hub(scan), 300_000L);
    if (progress.leg >= 0) {
      paceMs += Math.floorDiv(progress.leg - paceMs, 16);
    }
    pace.put(in.hub(scan), paceMs);
    estimates.add(
        json(
            "{'scan_id':%d,'parcel':'%s','since':%d,'n':%d,'depot':'%s','k':%d,'eta':%d}",
            scan,
            in.subjects.name(in.subject(scan)),
            progress.since,
            progress.n,
            depot(scan),
            k.merge(in.hub(scan), 1, Integer::sum),
            in.millis(scan) + in.hopsLeft(scan) * paceMs));
  }

  private void countLanes() {
    var windows = new TreeMap<String, List<Integer>>();
    for (int scan = 0; scan < in.events; scan++) {
      for (long start = in.millis(scan) / 300_000 * 300_000;
          start + 600_000 > in.millis(scan);
          start -= 300_000) {
        String window =
            json(
                    "'depot':'%s','dest':'%s','window_end':%d",
                    depot(scan), in.hubs.name(in.dest(scan)), start + 600_000)
                .trim();
        windows.computeIfAbsent(window, key -> new ArrayList<>()).add(in.weight(scan));
      }
    }
    windows.forEach((window, weights) ->
        lanes.add(
            json(
                "{%s,'scans':%d,'weight_g':%d}",
                window, weights.size(), weights.stream().mapToLong(weight -> weight).sum())));
  }

  private String depot(int scan) {
    return in.hubs.name(in.hub(scan));
  }

  private static String json(String format, Object... args) {
    return String.format(Locale.ROOT, format.replace('\'', '"'), args) + "\n";
  }
}
