package dev.reprise.bench.traffic;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.JsonName;
import dev.reprise.api.KeyState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.nio.ByteBuffer;
import java.time.Duration;

/**
 * Weighs each parcel's journey, totals each depot's minute, and with {@code --set accounts=true}
 * keeps 8 KiB for each account until the end of the day. Every output follows from {@link Traffic}.
 */
public final class Tracking implements PipelineDefinition {
  public static final long FIRST_PARCEL = 100_000_000_000L;
  public static final long MINUTE_MILLIS = 60_000;
  public static final int ACCOUNT_BYTES = 8 << 10;

  private static final long DAY_MILLIS = 86_400_000;

  enum Status {
    OPENED,
    IN_TRANSIT
  }

  record Scan(
      @JsonName("scan_id") long scanId,
      String parcel,
      long ts,
      String depot,
      String dest,
      Status status,
      @JsonName("hops_left") int hopsLeft,
      @JsonName("weight_g") int weightG,
      long account) {}

  record Journey(int scans, long grams) {}

  record Delivered(String parcel, long grams) {}

  record Minute(String depot, long start, long scans, long grams) {}

  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Account(long charges, byte[] words) {}

  record Charged(long account, long charges, long sum) {}

  @Override
  public void define(Pipeline pipeline) {
    Flow<Scan> all = pipeline.read("scans", Scan.class).eventTime(Scan::ts, Duration.ofMillis(1));
    Flow<Scan> scans = all.filter(scan -> scan.status != Status.OPENED);
    scans
        .keyBy(Scan::parcel)
        .process("track", Journey.class, Delivered.class, Tracking::track)
        .writeTo("delivered");
    scans
        .keyBy(Scan::depot)
        .window(Windows.tumbling(Duration.ofMillis(MINUTE_MILLIS)))
        .aggregate(
            "depots",
            Minute.class,
            Aggregate.count(),
            Aggregate.sum(Scan::weightG),
            (depot, window, count, grams) -> new Minute(depot, window.start(), count, grams))
        .writeTo("minutes");
    if (Boolean.parseBoolean(pipeline.parameter("accounts", "false"))) {
      all.filter(scan -> scan.account >= 0)
          .keyBy(Long.class, Scan::account)
          .process(
              "accounts",
              Account.class,
              Charged.class,
              Tracking::charge,
              (_, day, _) -> day.remove())
          .writeTo("charged");
    }
  }

  /** One journey in eight is reported. */
  public static boolean reported(long grams) {
    return grams % 8 == 0;
  }

  /** What an account is opened with, which no store can compress. */
  public static byte[] words(long account) {
    var words = ByteBuffer.allocate(ACCOUNT_BYTES);
    for (long i = account * ACCOUNT_BYTES; words.hasRemaining(); i++) {
      words.putLong(Traffic.mix(i));
    }
    return words.array();
  }

  public static long sum(byte[] words) {
    long sum = 0;
    for (var all = ByteBuffer.wrap(words); all.hasRemaining(); ) {
      sum += all.getLong();
    }
    return sum;
  }

  private static void track(Scan leg, KeyState<Journey> state, Emitter<Delivered> out) {
    Journey before = state.orElse(new Journey(0, 0));
    var journey = new Journey(before.scans + 1, before.grams + leg.weightG);
    if (journey.scans < Traffic.SCANS_A_PARCEL) {
      state.set(journey);
      return;
    }
    state.remove();
    if (reported(journey.grams)) {
      out.emit(new Delivered(leg.parcel, journey.grams));
    }
  }

  /** A day's window that shows its contents at each charge, so that any lost byte is noticed. */
  private static void charge(Scan scan, KeyState<Account> day, Emitter<Charged> out) {
    if (scan.status == Status.OPENED) {
      day.set(new Account(0, words(scan.account)));
      day.wakeAt((scan.ts / DAY_MILLIS + 1) * DAY_MILLIS - 1);
    } else {
      Account before = day.orElse(new Account(0, new byte[0]));
      day.set(new Account(before.charges + 1, before.words));
      out.emit(new Charged(scan.account, before.charges + 1, sum(before.words)));
    }
  }
}
