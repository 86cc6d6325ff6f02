package dev.reprise.faults.pressure;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.reprise.faults.rig.Machine;
import dev.reprise.store.manifest.Epoch;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A small tmpfs under the store, and the scenario in which it fills. Needs a mount namespace. */
final class SmallDisk implements AutoCloseable {
  private static final int EPOCHS = 30;
  private static final int SPARE_EPOCHS = 3;

  private final Path folder;

  SmallDisk(Path folder) throws IOException, InterruptedException {
    this.folder = Files.createDirectories(folder);
    Machine.run("mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", folder.toString());
  }

  /** First the pipeline's own captures fill the disk; then something else takes every byte. */
  void fill(Trial trial) throws IOException, InterruptedException {
    long empty = Files.getFileStore(folder).getUsableSpace();
    trial.start();
    long epochBytes = (empty - Files.getFileStore(folder).getUsableSpace()) / Trial.WARM_EPOCHS;
    // The output stays on this disk, so there must be room for all of it.
    long outputBytes = trial.job().history().epoch(3).orElseThrow().sizes().outputBytes();
    long room = EPOCHS * outputBytes + SPARE_EPOCHS * epochBytes;
    Path filler = folder.resolve("filler");
    take(filler, Files.getFileStore(folder).getUsableSpace() - room);
    long start = System.currentTimeMillis();
    long stuffed = trial.pass(EPOCHS);
    boolean expired =
        trial.job().history().epoch(2).filter(e -> e.status() == Epoch.Status.LISTED).isEmpty();

    Path rest = folder.resolve("rest");
    for (int i = 0; i < 100; i++) {
      take(rest, Long.MAX_VALUE);
      Thread.sleep(Duration.ofMillis(trial.options.epochMillis / 10));
    }
    String status = trial.cluster.cli().run("status", "ledger").out();
    Files.delete(filler);
    Files.delete(rest);
    long freed = System.currentTimeMillis();
    trial.say("the first commit came %d ms after space was freed", trial.pass(1) - freed);
    trial.catchUp();
    long end = trial.pass(Trial.WARM_EPOCHS);

    Timeline all = trial.finish();
    Timeline pressed = all.during(start, stuffed);
    trial.expect(expired, "old captures expired to make room: %s", pressed);
    trial.expectPromptCommits(pressed);
    trial.expect(
        status.contains("is full"), "with no byte left, status says that the store is full");
    trial.expectCaptureBack(all, freed, end);
  }

  /** Adds so many bytes to a file, or as many as fit. */
  private static void take(Path file, long bytes) {
    byte[] block = new byte[1 << 20];
    try (OutputStream out = Files.newOutputStream(file, CREATE, APPEND)) {
      for (long left = bytes; left > 0; left -= block.length) {
        out.write(block);
      }
    } catch (IOException _) {
      // The disk is full, which is the point.
    }
  }

  @Override
  public void close() throws IOException, InterruptedException {
    Machine.run("umount", folder.toString());
  }
}
