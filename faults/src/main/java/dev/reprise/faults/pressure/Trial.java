package dev.reprise.faults.pressure;

import dev.reprise.faults.check.Commit;
import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.ReplayCheck;
import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.pressure.Timeline.Row;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One cluster with a steadily fed ledger, whose store a scenario makes trouble for. */
final class Trial implements AutoCloseable {
  static final int NODES = 3;
  static final int WARM_EPOCHS = 6;

  /** How long a pipeline may take to catch up before the trial gives up on it. */
  private static final Duration LIMIT = Duration.ofMinutes(2);

  final Cluster cluster;
  final Pressure options;
  private final String name;
  private final Path folder;
  final Findings findings = new Findings(finding -> say("%s", finding));
  private @Nullable LedgerJob job;
  private final Gates gates;

  Trial(Pressure options, String name, Path folder, Pressure.Scenario scenario)
      throws IOException, InterruptedException {
    this.options = options;
    this.name = name;
    this.folder = folder;
    gates = new Gates(name);
    boolean s3 = scenario != Pressure.Scenario.FULL_DIRECTORY;
    var shape = new Cluster.Shape(NODES, null, s3, List.of(), options.nodeOptions(scenario));
    cluster = new Cluster(shape, folder, scenario.link());
  }

  void startNodes() throws IOException, InterruptedException {
    cluster.startNodes();
    Wait.until(LIMIT, () -> cluster.cli().run("nodes", "--json").objects().size() == NODES);
  }

  /** Starts the nodes and the ledger, and waits until they have warmed up. */
  void start() throws IOException, InterruptedException {
    startNodes();
    String epoch = options.epochMillis + "ms";
    Object[] submit = {"--parallelism", NODES, "--epoch", epoch};
    job = new LedgerJob(cluster, "ledger", options.seed, options.rate, findings, submit);
    pass(WARM_EPOCHS);
  }

  LedgerJob job() {
    return Objects.requireNonNull(job);
  }

  /** Has the store refuse every log, and nothing else, until the proxy passes all again. */
  void refuseLogs() {
    cluster
        .proxy()
        .intercept(request -> {
          if (request.method().equals("PUT") && request.target().contains("/LOG-")) {
            request.refuse(503, "SlowDown");
          } else {
            request.pass();
          }
        });
  }

  /** Waits for so many commits, and returns the time then. */
  long pass(int epochs) throws IOException, InterruptedException {
    if (!job().commits(epochs, LIMIT.plusMillis(epochs * options.epochMillis))) {
      throw new IOException(name + " stopped committing: " + cluster.cli().run("status", "ledger"));
    }
    return System.currentTimeMillis();
  }

  /** Waits for a commit that leaves less than an epoch's input unread, and returns the time. */
  long catchUp() throws IOException, InterruptedException {
    Wait.Condition caughtUp =
        () -> {
          Commit last = job().manifest().commits().lastEntry().getValue();
          return job().feed().fed() - last.linesRead() < options.rate * options.epochMillis / 1000;
        };
    if (!Wait.until(LIMIT, caughtUp)) {
      throw new IOException(name + " never caught up");
    }
    return System.currentTimeMillis();
  }

  /** Ends the ledger, checks its output, replays its captures, and returns its epochs. */
  Timeline finish() throws IOException, InterruptedException {
    job().finish();
    new ReplayCheck(cluster.cli(), folder.resolve("bundles"), findings).audit(job().manifest());
    var timeline = Timeline.of(job().manifest(), job().feed(), options.rate);
    say("epochs %s, attempts %d", timeline, job().history().attempt());
    Files.write(
        folder.resolve("logs/epochs"), timeline.rows().stream().map(Row::toString).toList());
    timeline.rows().stream()
        .map(Row::epoch)
        .map(Epoch::gaps)
        .flatMap(gaps -> gaps.values().stream())
        .map(reason -> reason.substring(0, Math.min(reason.length(), 60)))
        .distinct()
        .forEach(reason -> say("a gap says: %s", reason));
    return timeline;
  }

  /** Checks that all but the first two epochs that began in a quiet span have whole captures. */
  void expectCaptureBack(Timeline timeline, long fromMillis, long toMillis) {
    int epochs =
        timeline
            .during(fromMillis, toMillis)
            .where(row -> row.epoch().startMillis() >= fromMillis)
            .epochsUntilWhole();
    expect(epochs <= 2, "epochs begun after the trouble and before capture was whole: %d", epochs);
  }

  /** Checks that no record of these epochs was delayed by two epochs. */
  void expectPromptCommits(Timeline pressed) {
    long delay = pressed.oldestMillis() - options.epochMillis;
    expect(
        delay < 2 * options.epochMillis,
        "a record's commit came at most %d ms later than its epoch's length",
        delay);
  }

  void expect(boolean met, String figure, Object... values) {
    gates.expect(met, figure, values);
  }

  void say(String text, Object... values) {
    gates.say(text, values);
  }

  boolean passed() {
    return gates.met() && findings.all().isEmpty();
  }

  @Override
  public void close() throws IOException {
    if (job != null) {
      job.close();
    }
    cluster.close();
  }
}
