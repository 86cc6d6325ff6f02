package dev.reprise.bench.referee;

import static dev.reprise.bench.referee.Folders.PARTITIONS;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Writes a cut of a steady stream of scans: parcels are already under way when it starts, and still
 * under way when it ends. One thread books scans into a calendar by the second in which they are
 * uploaded, and the others turn each second into text. Every random choice is a hash of the seed
 * and of what is being chosen, so the bytes do not depend on the number of threads.
 */
public final class Generator {
  private static final long START_MS = 1_798_761_600_000L;
  private static final int MINUTE_MS = 60_000;
  private static final int MAX_UPLOAD_DELAY_MS = 30_000;
  private static final int MIN_SCANS = 4;
  private static final int MAX_SCANS = 12;

  /** Longer than any journey: ten legs of 5 minutes and a stall of 40. */
  private static final int CALENDAR_SECONDS = 6_000;

  /** The parcels numbered below this are stuck on a conveyor loop. */
  private static final int LOOPING_PARCELS = 8;

  private static final int SECONDS_IN_FLIGHT = 64;

  private enum Choice {
    ID,
    START,
    LENGTH,
    LEG,
    STALLS,
    STALL_HOP,
    RESUMES,
    DEPOT,
    DEST,
    WEIGHT,
    DELAY,
    SCANNER,
    LOOP
  }

  private final long scans;
  private final long seed;
  private final int depots;
  private final double zipf;
  private final int rate;
  private final double hotShare;
  private final double stallShare;
  private final Spelling spelling;
  private final double[] depotOdds;
  private final double[] partitionOdds;
  private final LongStream.Builder[] calendar = new LongStream.Builder[CALENDAR_SECONDS];
  private long nextParcel = LOOPING_PARCELS;
  private long loopScans;

  private Generator(Options options) {
    scans = options.get("scans", Long::parseLong);
    seed = options.get("seed", 1L, Long::parseLong);
    depots = options.get("depots", 500, Integer::parseInt);
    zipf = options.get("zipf", 1.0, Double::parseDouble);
    rate = options.get("scans-per-event-second", 10_000, Integer::parseInt);
    hotShare = options.get("hot-parcels", 0.01, Double::parseDouble);
    stallShare = options.get("stalled-parcels", 0.02, Double::parseDouble);
    spelling =
        new Spelling(
            options.get(
                "ids",
                Spelling.Ids.SHORT,
                name -> Spelling.Ids.valueOf(name.toUpperCase(Locale.ROOT))),
            options.get(
                "fields",
                Spelling.Fields.FIXED,
                name -> Spelling.Fields.valueOf(name.toUpperCase(Locale.ROOT))));
    Options.require(scans > 0 && depots > 0 && rate > 0, "counts must be positive");
    Options.require(
        hotShare >= 0 && hotShare <= 1 && stallShare >= 0 && stallShare <= 1, "shares are 0 to 1");

    depotOdds =
        cumulative(
            IntStream.rangeClosed(1, depots).mapToDouble(rank -> StrictMath.pow(rank, -zipf)));
    var sizes = new ArrayList<>(IntStream.range(0, PARTITIONS).boxed().toList());
    Collections.shuffle(sizes, new Random(seed));
    partitionOdds =
        cumulative(sizes.stream().mapToDouble(size -> 1 + 3.0 * size / (PARTITIONS - 1)));
    Arrays.setAll(calendar, second -> LongStream.builder());
  }

  /**
   * Fills the empty folder {@code out}, and returns a line of JSON that describes the input.
   *
   * @param options as on the command line, such as {@code "--scans", "1000", "--seed", "2"}
   */
  public static String generate(Path out, String... options) throws IOException {
    return generate(out, new Options(options));
  }

  static String generate(Path out, Options options) throws IOException {
    var generator = new Generator(options);
    options.done();
    return generator.write(Files.createDirectories(out));
  }

  private String write(Path out) throws IOException {
    var files = new ArrayList<OutputStream>();
    for (Path partition : Folders.partitions(out)) {
      files.add(Files.newOutputStream(partition));
    }
    for (long second = -CALENDAR_SECONDS; second < 0; second++) {
      book(second);
    }
    var pending = new ArrayDeque<CompletableFuture<List<byte[]>>>();
    long seconds = 0;
    long bytes = 0;
    for (long written = 0; written < scans; seconds++) {
      long[] due = book(seconds);
      long second = seconds;
      long firstId = written;
      int count = (int) Math.min(due.length, scans - written);
      pending.add(CompletableFuture.supplyAsync(() -> format(second, due, count, firstId)));
      written += count;
      while (pending.size() > (written < scans ? SECONDS_IN_FLIGHT : 0)) {
        List<byte[]> texts = pending.remove().join();
        for (int p = 0; p < PARTITIONS; p++) {
          files.get(p).write(texts.get(p));
          bytes += texts.get(p).length;
        }
      }
    }
    for (OutputStream file : files) {
      file.close();
    }
    String meta =
        String.format(
            Locale.ROOT,
            """
            {"scans":%d,"bytes":%d,"partitions":%d,"start_ts":%d,"event_seconds":%d,"seed":%d,"depots":%d,\
            "zipf":%s,"scans_per_event_second":%d,"hot_parcels":%s,"stalled_parcels":%s}
            """,
            scans,
            bytes,
            PARTITIONS,
            START_MS,
            seconds,
            seed,
            depots,
            zipf,
            rate,
            hotShare,
            stallShare);
    Files.writeString(Folders.meta(out), meta);
    return meta;
  }

  /** Books the journeys that start in this second, and returns all the scans due in it. */
  private long[] book(long second) {
    long elapsed = second + CALENDAR_SECONDS + 1;
    double parcelsPerSecond = rate * (1 - hotShare) / ((MIN_SCANS + MAX_SCANS) / 2.0);
    while (nextParcel - LOOPING_PARCELS < elapsed * parcelsPerSecond) {
      bookJourney(nextParcel++, second);
    }
    for (; loopScans < elapsed * rate * hotShare; loopScans++) {
      bookScan(
          loopScans % LOOPING_PARCELS, 1, second * 1000 + below(1000, Choice.LOOP, loopScans, 0));
    }
    int slot = Math.floorMod(second, CALENDAR_SECONDS);
    long[] due = calendar[slot].build().toArray();
    calendar[slot] = LongStream.builder();
    return due;
  }

  private void bookJourney(long parcel, long second) {
    int length = length(parcel);
    boolean stalls = unit(Choice.STALLS, parcel, 0) < stallShare;
    int stallHop = stalls ? below(length - 1, Choice.STALL_HOP, parcel, 0) : -1;
    long uploadMs = second * 1000 + below(1000, Choice.START, parcel, 0);
    for (int hop = 0; hop < length; hop++) {
      bookScan(parcel, hop, uploadMs);
      if (hop != stallHop) {
        uploadMs += MINUTE_MS + below(4 * MINUTE_MS, Choice.LEG, parcel, hop);
      } else if (unit(Choice.RESUMES, parcel, 0) < 0.5) {
        uploadMs += 30 * MINUTE_MS + below(10 * MINUTE_MS, Choice.LEG, parcel, hop);
      } else {
        return;
      }
    }
  }

  /** A booking holds the millisecond (so that bookings sort by time), the parcel and the hop. */
  private void bookScan(long parcel, int hop, long uploadMs) {
    if (uploadMs >= 0) {
      calendar[(int) (uploadMs / 1000 % CALENDAR_SECONDS)].add(
          uploadMs % 1000 << 52 | parcel << 4 | hop);
    }
  }

  private List<byte[]> format(long second, long[] due, int count, long firstId) {
    Arrays.sort(due);
    var texts = new StringBuilder[PARTITIONS];
    Arrays.setAll(texts, p -> new StringBuilder(count * 4));
    for (int i = 0; i < count; i++) {
      long id = firstId + i;
      long parcel = due[i] << 12 >>> 16;
      int hop = (int) due[i] & 15;
      int hopsLeft = length(parcel) - 1 - hop;
      int dest = pick(depotOdds, unit(Choice.DEST, parcel, 0));
      // A parcel arrives at and departs from the same depot, and its last two scans are at its
      // destination.
      int depot = hopsLeft < 2 ? dest : pick(depotOdds, unit(Choice.DEPOT, parcel, (hop + 1) / 2));
      // Partitions are in upload order, so the bound on the delay is the bound on disorder.
      int maxDelay = unit(Choice.DELAY, id, 0) < 0.9 ? 2_000 : MAX_UPLOAD_DELAY_MS;
      long ts =
          START_MS + second * 1000 + (due[i] >>> 52) - below(maxDelay + 1, Choice.DELAY, id, 1);
      // Every depot has one scanner on each partition.
      int partition = pick(partitionOdds, unit(Choice.SCANNER, id, 0));

      int weight = 50 + below(100 << below(8, Choice.WEIGHT, parcel, 0), Choice.WEIGHT, parcel, 1);
      int scanner = (partition + depot) % PARTITIONS;
      spelling.append(
          new Spelling.Scan(
              id, label(parcel), ts, depot, dest, status(hop, hopsLeft), hopsLeft, weight, scanner),
          texts[partition]);
    }
    return Arrays.stream(texts).map(text -> text.toString().getBytes(UTF_8)).toList();
  }

  private int length(long parcel) {
    return MIN_SCANS + below(MAX_SCANS - MIN_SCANS + 1, Choice.LENGTH, parcel, 0);
  }

  private static String status(int hop, int hopsLeft) {
    if (hopsLeft < 2) {
      return hopsLeft == 0 ? "DELIVERED" : "OUT_FOR_DELIVERY";
    }
    return hop == 0 ? "COLLECTED" : hop % 2 == 1 ? "ARRIVED" : "DEPARTED";
  }

  /** A Feistel permutation of the ten-digit numbers: labels look random and never collide. */
  private long label(long parcel) {
    int half = 100_000;
    long left = parcel / half;
    long right = parcel % half;
    for (int round = 0; round < 4; round++) {
      long mixed = (left + below(half, Choice.ID, right, round)) % half;
      left = right;
      right = mixed;
    }
    return left * half + right;
  }

  private static double[] cumulative(DoubleStream weights) {
    double[] sums = weights.toArray();
    for (int i = 1; i < sums.length; i++) {
      sums[i] += sums[i - 1];
    }
    return sums;
  }

  private static int pick(double[] cumulative, double unit) {
    int at = Arrays.binarySearch(cumulative, unit * cumulative[cumulative.length - 1]);
    return at < 0 ? -at - 1 : at;
  }

  private int below(int bound, Choice choice, long subject, int index) {
    return (int) (unit(choice, subject, index) * bound);
  }

  /** Uniform in [0, 1). */
  @SuppressWarnings("EnumOrdinal") // Reordering the choices would change the input.
  private double unit(Choice choice, long subject, int index) {
    return (mix(mix(seed) + (subject << 8 | choice.ordinal() << 4 | index)) >>> 11) * 0x1p-53;
  }

  private static long mix(long x) {
    for (int round = 0; round < 3; round++) {
      x = (x ^ x >>> 31) * 0x9E3779B97F4A7C15L + 1;
    }
    return x;
  }
}
