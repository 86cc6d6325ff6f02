package dev.reprise.faults.load;

import dev.reprise.bench.referee.Checker;
import dev.reprise.bench.referee.Generator;
import dev.reprise.examples.checkouts.check.Check;
import dev.reprise.examples.checkouts.check.Traffic;
import dev.reprise.examples.screening.check.Charges;
import dev.reprise.examples.screening.check.Merchants;
import dev.reprise.examples.screening.check.Screened;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A pipeline under examples/, with about 15 s of input and the check of its output. */
public enum Example {
  PARCEL_ETA("parcel-eta", List.of("estimates", "stalled", "lanes")) {
    @Override
    List<String> prepare(Path in, long seed) throws IOException {
      Generator.generate(
          in, "--scans", "60000", "--scans-per-event-second", "10", "--seed", "" + seed);
      return List.of("--in", "scans=" + in + "?rate=4000");
    }

    @Override
    @Nullable String fault(Path in, Path out, long seed) throws IOException {
      Checker.Verdict verdict = Checker.check(in, out, false);
      return verdict.faults() > 0 ? verdict.toString() : null;
    }
  },

  CHECKOUTS("checkouts", Check.OUTPUTS) {
    private static final int CLICKS = 45_000;

    @Override
    List<String> prepare(Path in, long seed) throws IOException {
      Traffic.draw(CLICKS, seed).write(in);
      return List.of(
          "--in", "clicks=" + in.resolve("clicks") + "?rate=3000",
          "--in", "orders=" + in.resolve("orders") + "?rate=300",
          "--in", "payments=" + in.resolve("payments") + "?rate=300");
    }

    @Override
    @Nullable String fault(Path in, Path out, long seed) throws IOException {
      Check.Verdict verdict = Check.of(Traffic.draw(CLICKS, seed), out);
      return verdict.faults().isEmpty() ? null : verdict.toString();
    }
  },
  SCREENING("screening", Screened.OUTPUTS) {
    private static final int CHARGES = 30_000;

    @Override
    List<String> prepare(Path in, long seed) throws IOException {
      Charges.draw(CHARGES, seed).write(in);
      return List.of(
          "--in", "charges=" + in.resolve("charges") + "?rate=2000",
          "--in", "rules=" + in.resolve("rules") + "?rate=5&awaited=false");
    }

    // The charges wait for the whole table, as they do by default.
    @Override
    String inOddTurns(String option) {
      return option.replace("rate=5&awaited=false", "rate=20");
    }

    @Override
    Closeable serve(InetAddress address, List<Object> options) throws IOException {
      var merchants = new Merchants(address);
      options.addAll(List.of("--set", "merchants=" + merchants.url()));
      return merchants::close;
    }

    @Override
    @Nullable String fault(Path in, Path out, long seed) throws IOException {
      Screened.Result result = Screened.of(Charges.draw(CHARGES, seed), out);
      return result.faults().isEmpty() && result.unanswered() < CHARGES / 2
          ? null
          : result.toString();
    }
  };

  /** The name of its folder and of its jar. */
  final String folder;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a List.of.
  final List<String> outputs;

  Example(String folder, List<String> outputs) {
    this.folder = folder;
    this.outputs = outputs;
  }

  /** Writes the input, and returns the options of {@code submit} that bind it. */
  abstract List<String> prepare(Path in, long seed) throws IOException;

  /** What every second run has in place of one of those options. */
  String inOddTurns(String option) {
    return option;
  }

  /** Starts whatever it calls, and adds the options of {@code submit} that say where. */
  Closeable serve(InetAddress address, List<Object> options) throws IOException {
    return () -> {};
  }

  /** What is wrong with the output of a finished run, or null. */
  abstract @Nullable String fault(Path in, Path out, long seed) throws IOException;
}
