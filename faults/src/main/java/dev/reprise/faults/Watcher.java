package dev.reprise.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.ManifestWatch;
import dev.reprise.faults.check.PipelineWatch;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.check.ReplayCheck;
import dev.reprise.faults.ledger.LedgerCheck;
import dev.reprise.faults.ledger.Traffic;
import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Place;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * The checks without the faults, for a cluster on other machines that something else is breaking.
 */
@Command(
    name = "faults/run watch",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = {
      "Runs a ledger on a cluster that is already up, and checks the promises while you break it.",
      "If this command dies, run it again: it holds the output to what it had seen before."
    })
public final class Watcher implements Callable<Integer> {
  private static final String NAME = "ledger";
  private static final Duration SLACK = Duration.ofMinutes(15);

  @Option(names = "--store", required = true, description = "The cluster's store.")
  String store = "";

  @Option(names = "--data", required = true, description = "A URL for input and output.")
  String data = "";

  @Option(names = "--dir", required = true, description = "A local folder for notes and bundles.")
  Path dir = Path.of("");

  @Option(names = "--seconds", description = "How long the input lasts without faults.")
  int seconds = 300;

  @Option(names = "--rate", description = "Records a second.")
  int rate = 20_000;

  @Option(names = "--parallelism", description = "Tasks for each operator.")
  int parallelism = 4;

  private final Traffic traffic = new Traffic(1);
  private final Findings findings = new Findings(System.err::println);

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new Watcher()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    dir = Files.createDirectories(dir).toAbsolutePath();
    var cli = new Cli(Map.of("REPRISE_STORE", store), dir);
    var check = new LedgerCheck(traffic, wrong -> findings.broke(Promise.EXACTLY_ONCE, wrong));
    var replays = new ReplayCheck(cli, dir.resolve("bundles"), findings);
    var tally = new Tally();
    Place out = Place.of(data).resolve("out");
    try (Store shared = Stores.open(store);
        var watch =
            new PipelineWatch(shared, NAME, out, LedgerCheck.OUTPUTS, noting(check), findings)) {
      if (new Manifest(shared, NAME).read().state() == History.State.ABSENT) {
        submit(cli, out);
      }
      watch.start();
      ManifestWatch manifest = watch.manifest();
      if (!Wait.until(SLACK.plusSeconds(seconds), () -> manifest.history().ended())) {
        findings.broke(Promise.RECOVERS, "the pipeline did not finish");
      }
      watch.finish();
      check.finish(moves());
      checkGaps(manifest);
      replays.audit(manifest);
      replays.fetch(watch, 4, new Random(1));
      tally.pipeline(manifest, replays);
    }
    tally.count("bundles replayed", replays.replayBundles());

    tally.round(NAME, findings);
    System.out.println(tally);
    return tally.broken().isEmpty() ? 0 : 1;
  }

  private long moves() {
    return (long) seconds * rate;
  }

  private void submit(Cli cli, Place out) throws IOException, InterruptedException {
    String in = Place.of(data).resolve("in").direct();
    try (Store folder = Stores.open(in)) {
      for (int partition = 0; partition < Traffic.PARTITIONS; partition++) {
        byte[] lines = traffic.lines(partition, 0, moves()).getBytes(UTF_8);
        folder.put(Traffic.file(partition), ByteBuffer.wrap(lines));
      }
    }
    String paced = in + (in.contains("?") ? "&" : "?") + "rate=" + rate;
    LedgerJob.submit(cli, NAME, paced, out, "--parallelism", parallelism, "--epoch", "1s")
        .orThrow();
    System.err.println("The ledger is running.");
  }

  /** Notes each file's checksum on the way to the check, and holds it to any earlier note. */
  private BiConsumer<String, byte[]> noting(LedgerCheck check) throws IOException {
    Path notes = dir.resolve("published.txt");
    Deque<String> earlier =
        new ArrayDeque<>(Files.exists(notes) ? Files.readAllLines(notes) : List.of());
    return (output, bytes) -> {
      String note = output + " " + bytes.length + " " + Checked.crc32c(bytes);
      String before = earlier.poll();
      if (before == null) {
        append(notes, note);
      } else if (!before.equals(note)) {
        findings.broke(Promise.NEVER_RETRACTED, "saw " + before + ", and now " + note);
      }
      check.accept(output, bytes);
    };
  }

  private static void append(Path file, String line) {
    try {
      Files.writeString(file, line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The faults are not known here, but each one that costs a gap ends an attempt. */
  private void checkGaps(ManifestWatch manifest) {
    manifest.settled().values().stream()
        .filter(ManifestWatch::isGap)
        .collect(Collectors.groupingBy(Epoch::attempt))
        .forEach((attempt, gaps) -> {
          if (gaps.size() > 2) {
            findings.broke(Promise.FEW_GAPS, "attempt " + attempt + " left " + gaps);
          }
        });
  }
}
