package dev.reprise.faults.load;

import dev.reprise.faults.check.Commit;
import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.ManifestWatch;
import dev.reprise.faults.check.PipelineWatch;
import dev.reprise.faults.check.Promise;
import dev.reprise.faults.ledger.Feed;
import dev.reprise.faults.ledger.LedgerCheck;
import dev.reprise.faults.ledger.LedgerJar;
import dev.reprise.faults.ledger.Traffic;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Place;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.manifest.History;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A ledger pipeline that is fed steadily, and watched from its submission to its end. */
public final class LedgerJob implements AutoCloseable {
  private static final Duration END_LIMIT = Duration.ofMinutes(2);

  private final String name;
  private final Cluster cluster;
  private final Findings findings;
  private final Feed feed;
  private final LedgerCheck check;
  private final PipelineWatch watch;

  /** Checks output in order, without holding up the watch. */
  private final ExecutorService checking = Executors.newSingleThreadExecutor();

  /** Submits the pipeline with these further options, and starts to feed it. */
  public LedgerJob(
      Cluster cluster, String name, long seed, int rate, Findings findings, Object... options)
      throws IOException, InterruptedException {
    this.name = name;
    this.cluster = cluster;
    this.findings = findings;
    var traffic = new Traffic(seed);
    Path in = cluster.data().resolve(name + "-in");
    Place out = cluster.place(name + "-out");
    feed = new Feed(traffic, in, rate);
    check =
        new LedgerCheck(
            traffic, wrong -> findings.broke(Promise.EXACTLY_ONCE, name + ": " + wrong));
    watch =
        new PipelineWatch(
            cluster.store(),
            name,
            out,
            LedgerCheck.OUTPUTS,
            (output, lines) ->
                checking.execute(() -> checkOrReport(() -> check.accept(output, lines))),
            findings);
    watch.start();
    submit(cluster.cli(), name, in + "?follow=true", out, options).orThrow();
    feed.start();
  }

  private void checkOrReport(Runnable part) {
    try {
      part.run();
    } catch (RuntimeException e) {
      findings.broke(Promise.CHECKED, name + " could not be checked: " + e);
    }
  }

  /** Submits a ledger that reads {@code in}. */
  public static Cli.Result submit(Cli cli, String name, String in, Place out, Object... options)
      throws IOException, InterruptedException {
    List<Object> words = new ArrayList<>();
    words.addAll(List.of("submit", LedgerJar.write(cli.scratch().resolve(name + ".jar"))));
    if (!List.of(options).contains("--capture")) {
      words.addAll(List.of("--capture", "all"));
    }
    words.addAll(List.of("--name", name, "--in", "moves=" + in, "--set", "announce=" + name));
    for (String output : LedgerCheck.OUTPUTS) {
      words.addAll(List.of("--out", output + "=" + out.resolve(output).forNodes()));
    }
    words.addAll(List.of(options));
    return cli.run(words.toArray());
  }

  public String name() {
    return name;
  }

  public Feed feed() {
    return feed;
  }

  public PipelineWatch watch() {
    return watch;
  }

  public ManifestWatch manifest() {
    return watch.manifest();
  }

  public History history() {
    return manifest().history();
  }

  /** The nodes of the newest attempt. */
  public List<Integer> nodes() {
    return history().nodes().stream().map(cluster::nodeAt).toList();
  }

  /** Waits for this many more epochs to commit, and returns whether they did. */
  public boolean commits(int epochs, Duration limit) throws IOException, InterruptedException {
    long target = history().lastEpoch() + epochs;
    return Wait.until(limit, () -> history().lastEpoch() >= target);
  }

  /** Ends the input, cancels the pipeline once it has nothing left to do, and checks all of it. */
  public void finish() throws IOException, InterruptedException {
    feed.finish();
    if (!Wait.until(END_LIMIT, this::idle)) {
      findings.broke(Promise.RECOVERS, name + " never got to the end of its input");
    }
    cluster.cli().run("cancel", name).orThrow();
    Wait.until(
        END_LIMIT,
        () ->
            history().ended()
                && history().pending().isEmpty()
                && history().published() == history().lastEpoch());
    watch.finish();
    checking.close();
    check.finish(feed.fed());
  }

  /** Whether all input has been read, and two epochs since then have handled nothing. */
  private boolean idle() {
    List<Commit> last = manifest().commits().descendingMap().values().stream().limit(2).toList();
    return last.size() == 2
        && last.stream()
            .allMatch(commit ->
                commit.linesRead() >= feed.fed() + Traffic.PARTITIONS
                    && commit.snapshots().stream().allMatch(task -> task.events() == 0));
  }

  @Override
  public void close() throws IOException {
    feed.close();
    watch.close();
    checking.shutdownNow();
  }
}
