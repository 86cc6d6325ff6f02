package dev.reprise.bench.traffic;

/**
 * One pipeline's endless input, as a function of a partition and a record's number in it. A
 * partition first opens its accounts, and then has scans at an even pace of event time.
 *
 * @param rate scans in a second of event time, over all partitions
 * @param accounts in each partition
 */
public record Traffic(int partitions, double rate, long accounts) {
  public static final long START_MILLIS = 1_798_761_600_000L;
  public static final int SCANS_A_PARCEL = 8;
  public static final int DEPOTS = 1_000;

  /** One scan in this many is charged to an account. */
  public static final int SCANS_A_CHARGE = 200;

  private static final int JOURNEY_SECONDS = 60;

  /** A prime, so that charges reach every account once before any twice, in no useful order. */
  private static final long STRIDE = 2_147_483_647L;

  public long time(long number) {
    return START_MILLIS + (long) (Math.max(0, number - accounts) * 1e3 * partitions / rate);
  }

  /** The account that the record opens or is charged to, or -1. */
  public long account(int partition, long number) {
    if (number < accounts) {
      return number * partitions + partition;
    }
    long scan = number - accounts;
    return accounts == 0 || scan % SCANS_A_CHARGE != 0
        ? -1
        : scan / SCANS_A_CHARGE % accounts * STRIDE % accounts * partitions + partition;
  }

  /** How many scans have been charged to the record's account, this one included. */
  public long charges(long number) {
    return (number - accounts) / SCANS_A_CHARGE / accounts + 1;
  }

  public long parcel(int partition, long number) {
    long scan = number - accounts;
    long moving = moving();
    return (scan / (moving * SCANS_A_PARCEL) * moving + scan % moving) * partitions + partition;
  }

  /** Which of its parcel's scans the record is, from 0. */
  public int hop(long number) {
    return (int) ((number - accounts) / moving() % SCANS_A_PARCEL);
  }

  /** Depot 0 has a tenth of all scans, and the first ten have over a fifth. */
  public static int depot(long parcel, int hop) {
    double draw = (mix(parcel * SCANS_A_PARCEL + hop) >>> 11) * 0x1p-53;
    return (int) (DEPOTS * draw * draw * draw);
  }

  public static int grams(long parcel, int hop) {
    return 100 + (int) ((mix(~(parcel * SCANS_A_PARCEL + hop)) >>> 33) % 30_000);
  }

  /** Scrambles a number, the same way everywhere. */
  public static long mix(long value) {
    long mixed = (value + 0x9E3779B97F4A7C15L) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 29)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 32);
  }

  /** The parcels of a partition that are on their way at any time. */
  private long moving() {
    return Math.max(1, (long) (rate / partitions * JOURNEY_SECONDS / SCANS_A_PARCEL));
  }
}
