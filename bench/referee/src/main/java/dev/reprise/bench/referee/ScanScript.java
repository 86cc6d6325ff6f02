package dev.reprise.bench.referee;

import static dev.reprise.bench.referee.Folders.PARTITIONS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Locale;
import java.util.Random;
import java.util.stream.IntStream;

/** The input of parcel-eta: parcels pass through depots, and some stall or go round in circles. */
final class ScanScript implements Timetable.Script {
  private static final int MINUTE_MS = 60_000;
  private static final int MAX_UPLOAD_DELAY_MS = 30_000;
  private static final int MIN_SCANS = 4;
  private static final int MAX_SCANS = 12;

  /** The parcels numbered below this are stuck on a conveyor loop. */
  private static final int LOOPING_PARCELS = 8;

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

  private final Dice dice;
  private final int depots;
  private final int rate;
  private final double hotShare;
  private final double stallShare;
  private final Spelling spelling;
  private final double[] depotOdds;
  private final double[] partitionOdds;
  private long nextParcel = LOOPING_PARCELS;
  private long loopScans;

  ScanScript(long seed, int rate, double zipf, Options options) {
    dice = new Dice(seed, 4);
    this.rate = rate;
    depots = options.get("depots", 500, Integer::parseInt);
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
    Options.require(depots > 0, "counts must be positive");
    Options.require(
        hotShare >= 0 && hotShare <= 1 && stallShare >= 0 && stallShare <= 1, "shares are 0 to 1");

    depotOdds = Dice.zipf(depots, zipf);
    var sizes = new ArrayList<>(IntStream.range(0, PARTITIONS).boxed().toList());
    Collections.shuffle(sizes, new Random(seed));
    partitionOdds =
        Dice.cumulative(sizes.stream().mapToDouble(size -> 1 + 3.0 * size / (PARTITIONS - 1)));
  }

  @Override
  public void start(long second, Timetable timetable) {
    long elapsed = second + Timetable.SECONDS + 1;
    double parcelsPerSecond = rate * (1 - hotShare) / ((MIN_SCANS + MAX_SCANS) / 2.0);
    while (nextParcel - LOOPING_PARCELS < elapsed * parcelsPerSecond) {
      bookJourney(nextParcel++, second, timetable);
    }
    for (; loopScans < elapsed * rate * hotShare; loopScans++) {
      timetable.book(
          loopScans % LOOPING_PARCELS,
          1,
          second * 1000 + dice.below(1000, Choice.LOOP, loopScans, 0));
    }
  }

  private void bookJourney(long parcel, long second, Timetable timetable) {
    int length = length(parcel);
    boolean stalls = dice.unit(Choice.STALLS, parcel, 0) < stallShare;
    int stallHop = stalls ? dice.below(length - 1, Choice.STALL_HOP, parcel, 0) : -1;
    long uploadMs = second * 1000 + dice.below(1000, Choice.START, parcel, 0);
    for (int hop = 0; hop < length; hop++) {
      timetable.book(parcel, hop, uploadMs);
      if (hop != stallHop) {
        uploadMs += MINUTE_MS + dice.below(4 * MINUTE_MS, Choice.LEG, parcel, hop);
      } else if (dice.unit(Choice.RESUMES, parcel, 0) < 0.5) {
        uploadMs += 30 * MINUTE_MS + dice.below(10 * MINUTE_MS, Choice.LEG, parcel, hop);
      } else {
        return;
      }
    }
  }

  @Override
  public void print(long id, long parcel, int hop, long uploadMs, StringBuilder[] texts) {
    int hopsLeft = length(parcel) - 1 - hop;
    int dest = dice.pick(depotOdds, Choice.DEST, parcel, 0);
    // A parcel arrives at and departs from the same depot, and its last two scans are at its
    // destination.
    int depot = hopsLeft < 2 ? dest : dice.pick(depotOdds, Choice.DEPOT, parcel, (hop + 1) / 2);
    // Partitions are in upload order, so the bound on the delay is the bound on disorder.
    int maxDelay = dice.unit(Choice.DELAY, id, 0) < 0.9 ? 2_000 : MAX_UPLOAD_DELAY_MS;
    long ts = uploadMs - dice.below(maxDelay + 1, Choice.DELAY, id, 1);
    // Every depot has one scanner on each partition.
    int partition = dice.pick(partitionOdds, Choice.SCANNER, id, 0);

    int weight =
        50 + dice.below(100 << dice.below(8, Choice.WEIGHT, parcel, 0), Choice.WEIGHT, parcel, 1);
    int scanner = (partition + depot) % PARTITIONS;
    spelling.append(
        new Spelling.Scan(
            id, label(parcel), ts, depot, dest, status(hop, hopsLeft), hopsLeft, weight, scanner),
        texts[partition]);
  }

  private int length(long parcel) {
    return MIN_SCANS + dice.below(MAX_SCANS - MIN_SCANS + 1, Choice.LENGTH, parcel, 0);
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
      long mixed = (left + dice.below(half, Choice.ID, right, round)) % half;
      left = right;
      right = mixed;
    }
    return left * half + right;
  }

  @Override
  public String describe() {
    return "\"depots\":"
        + depots
        + ",\"hot_parcels\":"
        + hotShare
        + ",\"stalled_parcels\":"
        + stallShare;
  }
}
