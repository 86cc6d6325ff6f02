package dev.reprise.faults.pressure;

import dev.reprise.faults.rig.Machine;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.Wait;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;

/** The scenarios in which the store takes no logs for so long that they wait on nodes' disks. */
final class LogsOnDisk {
  private static final String FOLDER = "waiting-logs";
  private static final Duration LIMIT = Duration.ofMinutes(3);
  private static final int FILES = 4;
  private static final int CALM_EPOCHS = 6;

  private final Trial trial;
  private final Path folder;
  private final long start;

  private LogsOnDisk(Trial trial) throws IOException, InterruptedException {
    this.trial = trial;
    folder = trial.cluster.data().resolve("node-0").resolve(FOLDER);
    trial.start();
    start = System.currentTimeMillis();
  }

  static void sound(Trial trial) throws IOException, InterruptedException {
    var logs = new LogsOnDisk(trial);
    logs.refuseUntil(logs::spilled);
    Timeline all = logs.relent();
    trial.expect(all.epochsUntilWhole() == 0, "no gap: %s", all);
    trial.expect(logs.files() == 0, "the disk is empty again");
  }

  static void damaged(Trial trial) throws IOException, InterruptedException {
    var logs = new LogsOnDisk(trial);
    logs.refuseUntil(logs::spilled);
    NodeProcess node = trial.cluster.nodes().getFirst();
    node.pause();
    int files = NodeProcess.damage(logs.folder, new Random(trial.options.seed));
    node.resume();
    Timeline all = logs.relent();
    long gaps = all.toString().chars().filter(mark -> mark != '#').count();
    trial.expect(0 < gaps && gaps <= files, "%d damaged files cost %d gaps", files, gaps);
  }

  static void full(Trial trial) throws IOException, InterruptedException {
    var logs = new LogsOnDisk(trial);
    String folder = Files.createDirectories(logs.folder).toString();
    Machine.run("mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", folder);
    try {
      logs.refuseUntil(
          () -> trial.cluster.cli().run("status", "ledger").out().contains("not being recorded"));
      trial.pass(2);
      Timeline all = logs.relent();
      trial.expect(all.toString().matches("#{12,}\\.+#+"), "one run of gaps: %s", all);
    } finally {
      Machine.run("umount", "--lazy", folder);
    }
  }

  private boolean spilled() throws IOException {
    return files() >= FILES;
  }

  private long files() {
    String[] names = folder.toFile().list((_, name) -> !name.startsWith("."));
    return names == null ? 0 : names.length;
  }

  private void refuseUntil(Wait.Condition done) throws IOException, InterruptedException {
    trial.refuseLogs();
    boolean came = Wait.until(LIMIT, done);
    trial.expect(came, "the logs of %d epochs waited", trial.job().history().pending().size());
  }

  private Timeline relent() throws IOException, InterruptedException {
    trial.cluster.proxy().passAll();
    long back = System.currentTimeMillis();
    long end = trial.pass(CALM_EPOCHS);
    Timeline all = trial.finish();
    trial.expectPromptCommits(all.during(start, back));
    trial.expectCaptureBack(all, back, end);
    return all;
  }
}
