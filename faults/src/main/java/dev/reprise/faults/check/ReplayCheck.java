package dev.reprise.faults.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.faults.ledger.Traffic;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Replays captures through the command line, in the store and from bundles. */
public final class ReplayCheck {
  /** A bundle, and the bytes that were published for it. */
  private record Sample(Path bundle, Path published) {}

  private record Capture(String pipeline, long epoch) {}

  private static final String CHAIN = "chain";
  private static final Duration PUBLISH_LIMIT = Duration.ofSeconds(90);
  private static final Pattern EPOCH = Pattern.compile("epoch (\\d+)");

  private final Cli cli;
  private final Path bundles;
  private final Findings findings;
  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private final Set<Capture> identical = ConcurrentHashMap.newKeySet();

  public ReplayCheck(Cli cli, Path bundles, Findings findings) throws IOException {
    this.cli = cli;
    this.bundles = Files.createDirectories(bundles);
    this.findings = findings;
  }

  /** How many of a pipeline's captures have been identical on replay, in every task and event. */
  public long identical(ManifestWatch manifest) {
    return identical.stream()
        .filter(capture -> capture.pipeline().equals(manifest.pipeline()))
        .count();
  }

  /** Runs {@code audit}, and checks that it left out nothing that stayed listed throughout. */
  public void audit(ManifestWatch manifest) throws IOException, InterruptedException {
    List<Epoch> before = listed(manifest);
    Cli.Result audit = cli.run("audit", manifest.pipeline(), "--json");
    List<Epoch> after = listed(manifest);
    Map<Long, List<JsonNode>> verdicts =
        audit.objects().stream().collect(Collectors.groupingBy(ReplayCheck::epochOf));
    for (Epoch epoch : before) {
      List<JsonNode> own = verdicts.getOrDefault(epoch.number(), List.of());
      List<JsonNode> failed = own.stream().filter(verdict -> !is(verdict, "identical")).toList();
      List<TaskSnapshot> tasks = tasks(manifest, epoch);
      long events = tasks.stream().mapToLong(TaskSnapshot::events).sum();
      long replayed = own.stream().mapToLong(verdict -> verdict.path("events").asLong()).sum();
      if (failed.isEmpty() && own.size() == tasks.size() && replayed == events) {
        identical.add(new Capture(manifest.pipeline(), epoch.number()));
      } else if (after.contains(epoch) || failed.stream().anyMatch(v -> is(v, "diverged"))) {
        findings.broke(
            Promise.REPLAYS,
            "%s, epoch %d has %d tasks and %d events, but audit replayed %d and %d: %s"
                .formatted(
                    manifest.pipeline(),
                    epoch.number(),
                    tasks.size(),
                    events,
                    own.size(),
                    replayed,
                    failed.isEmpty() ? summary(audit) : failed.getFirst()));
      }
    }
    if (audit.exit() != 0 && !before.isEmpty() && after.containsAll(before)) {
      findings.broke(Promise.REPLAYS, "audit exited with " + audit.exit() + ": " + summary(audit));
    }
  }

  private static String summary(Cli.Result audit) {
    return audit.err().lines().reduce("", (_, last) -> last);
  }

  private static boolean is(JsonNode verdict, String outcome) {
    return verdict.path("verdict").asText().equals(outcome);
  }

  private static long epochOf(JsonNode verdict) {
    Matcher epoch = EPOCH.matcher(verdict.path("scope").asText());
    return epoch.find() ? Long.parseLong(epoch.group(1)) : 0;
  }

  /**
   * Fetches the ledger's last operator for up to {@code count} epochs: one task, and one key from
   * the epoch before on. The first epochs of attempts come first, so that the task starts from
   * restored state and the key crosses a failure or a rescale.
   */
  public void fetch(PipelineWatch watch, int count, Random random)
      throws IOException, InterruptedException {
    ManifestWatch manifest = watch.manifest();
    List<Epoch> listed = listed(manifest);
    listed.removeIf(epoch -> !epoch.operators().contains(CHAIN));
    Collections.shuffle(listed, random);
    listed.sort(Comparator.comparing(epoch -> !beginsAnAttempt(manifest, epoch)));
    for (Epoch epoch : listed.subList(0, Math.min(count, listed.size()))) {
      long tasks =
          tasks(manifest, epoch).stream().filter(task -> task.operator().equals(CHAIN)).count();
      int task = random.nextInt((int) tasks);
      fetch(
          manifest, List.of(epoch), "--task", task, entries(watch, epoch, index -> index == task));

      List<Epoch> span =
          Stream.concat(
                  listed.stream()
                      .filter(e ->
                          e.number() == epoch.number() - 1 && !upgradedBetween(manifest, e, epoch)),
                  Stream.of(epoch))
              .toList();
      int branch = random.nextInt(Traffic.BRANCHES);
      List<String> ofBranch = new ArrayList<>();
      for (Epoch each : span) {
        ofBranch.addAll(entries(watch, each, _ -> true));
      }
      ofBranch.removeIf(line -> !line.contains("\"branch\":" + branch + ","));
      if (!ofBranch.isEmpty()) {
        fetch(manifest, span, "--key", branch, ofBranch);
      }
    }
  }

  /** A bundle holds one version of the code. */
  private static boolean upgradedBetween(ManifestWatch manifest, Epoch earlier, Epoch later) {
    return manifest.changes().subMap(earlier.commitChange(), later.commitChange()).values().stream()
        .flatMap(change -> change.entries().stream())
        .anyMatch(Entry.Upgraded.class::isInstance);
  }

  private void fetch(
      ManifestWatch manifest, List<Epoch> epochs, String option, int value, List<String> published)
      throws IOException, InterruptedException {
    String range = epochs.getFirst().number() + ".." + epochs.getLast().number();
    Path bundle = bundles.resolve(range + option + value + ".bundle");
    Cli.Result fetch =
        cli.run(
            "fetch",
            manifest.pipeline(),
            "--operator",
            CHAIN,
            "--epoch",
            range,
            option,
            value,
            "-o",
            bundle);
    if (fetch.exit() == 0) {
      samples.add(new Sample(bundle, Files.write(Path.of(bundle + ".jsonl"), published)));
    } else if (listed(manifest).containsAll(epochs)) {
      findings.broke(Promise.REPLAYS, fetch.toString());
    }
  }

  /** The lines that were published for some tasks of the last operator. */
  private static List<String> entries(PipelineWatch watch, Epoch epoch, IntPredicate tasks)
      throws IOException, InterruptedException {
    // A capture may be listed before its output is out. If that never is, the read fails.
    Wait.until(PUBLISH_LIMIT, () -> watch.manifest().history().published() >= epoch.number());
    List<String> lines = new ArrayList<>();
    Commit commit = requireNonNull(watch.manifest().commits().get(epoch.number()));
    for (TaskSnapshot task : commit.snapshots()) {
      if (task.operator().equals(CHAIN) && tasks.test(task.index())) {
        for (StagedPart part : task.staged()) {
          Commit.File file = commit.fileOf(part.object());
          int from = (int) (part.object().start() - file.staged().start());
          new String(watch.read(file), from, (int) part.object().length(), UTF_8)
              .lines()
              .forEach(lines::add);
        }
      }
    }
    return lines;
  }

  /** Replays what was fetched, and returns how many bundles that is. */
  public int replayBundles() throws IOException, InterruptedException {
    var offline = new Cli(Map.of(), bundles);
    for (Sample sample : samples) {
      Cli.Result replay = offline.run("replay", sample.bundle(), "--print");
      if (replay.exit() != 0 || !replay.out().equals(Files.readString(sample.published()))) {
        findings.broke(Promise.REPLAYS, "expected " + sample.published() + ", but " + replay);
      }
    }
    return samples.size();
  }

  private static boolean beginsAnAttempt(ManifestWatch manifest, Epoch epoch) {
    Commit before = manifest.commits().get(epoch.number() - 1);
    return before != null && before.epoch().attempt() != epoch.attempt();
  }

  private static List<Epoch> listed(ManifestWatch manifest) throws IOException {
    manifest.poll();
    List<Epoch> listed = new ArrayList<>(manifest.history().epochs());
    listed.removeIf(epoch -> epoch.status() != Epoch.Status.LISTED);
    return listed;
  }

  private static List<TaskSnapshot> tasks(ManifestWatch manifest, Epoch epoch) {
    return requireNonNull(manifest.commits().get(epoch.number())).snapshots().stream()
        .filter(task -> epoch.operators().contains(task.operator()))
        .toList();
  }
}
