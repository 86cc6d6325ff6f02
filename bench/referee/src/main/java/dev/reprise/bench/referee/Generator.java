package dev.reprise.bench.referee;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** Makes input for a reference pipeline. The same options give the same bytes. */
public final class Generator {
  private Generator() {}

  /**
   * Fills the empty folder {@code out}, and returns a line of JSON that describes the input.
   *
   * @param options as on the command line, such as {@code "--scans", "1000", "--seed", "2"}
   */
  public static String generate(Path out, String... options) throws IOException {
    return generate(out, new Options(options));
  }

  static String generate(Path out, Options options) throws IOException {
    Reference pipeline = options.get("pipeline", Reference.PARCEL_ETA, Reference::named);
    boolean parcels = pipeline == Reference.PARCEL_ETA;
    long events = options.get("scans", Long::parseLong);
    long seed = options.get("seed", 1L, Long::parseLong);
    double zipf = options.get("zipf", 1.0, Double::parseDouble);
    int rate = options.get("scans-per-event-second", parcels ? 10_000 : 5_000, Integer::parseInt);
    Options.require(events > 0 && rate > 0, "counts must be positive");
    Timetable.Script script =
        parcels
            ? new ScanScript(seed, rate, zipf, options)
            : new OrderScript(seed, rate, zipf, options);
    options.done();

    Timetable.Written written = new Timetable(script).write(Files.createDirectories(out), events);
    String meta =
        String.format(
            Locale.ROOT,
            """
            {"scans":%d,"bytes":%d,"partitions":%d,"start_ts":%d,"event_seconds":%d,"seed":%d,\
            "zipf":%s,"scans_per_event_second":%d,"pipeline":"%s",%s}
            """,
            events,
            written.bytes(),
            Folders.PARTITIONS,
            Timetable.START_MS,
            written.seconds(),
            seed,
            zipf,
            rate,
            pipeline,
            script.describe());
    Files.writeString(Folders.meta(out), meta);
    return meta;
  }
}
