package dev.reprise.faults.rig;

import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One node's process and disk. It keeps its address and log across restarts. */
public final class NodeProcess {
  private final ProcessBuilder command;
  private final String address;
  private final Path disk;
  private final Path oldDisk;
  private final Path log;
  private volatile @Nullable Process process;

  /** By the time of day of each change, whether it has since been killed or paused. */
  private final NavigableMap<Long, Boolean> down = new ConcurrentSkipListMap<>();

  NodeProcess(ProcessBuilder command, String address, Path disk, Path log) {
    this.command =
        command.redirectErrorStream(true).redirectOutput(Redirect.appendTo(log.toFile()));
    this.address = address;
    this.disk = disk;
    this.oldDisk = disk.resolveSibling(disk.getFileName() + "-old");
    this.log = log;
  }

  public String address() {
    return address;
  }

  public Path log() {
    return log;
  }

  /** Does nothing to a node that is running. */
  public void start() throws IOException {
    if (process == null || diedByItself()) {
      down.put(System.currentTimeMillis(), false);
      process = command.start();
    }
  }

  /** Whether it was killed or paused for all of a time. */
  public boolean wasDown(long fromMillis, long toMillis) {
    Map.Entry<Long, Boolean> before = down.floorEntry(fromMillis);
    return before != null
        && before.getValue()
        && !down.subMap(fromMillis, true, toMillis, true).containsValue(false);
  }

  public boolean diedByItself() {
    Process current = process;
    return current != null && !current.isAlive();
  }

  /** The processor time that the running node has used. */
  public Duration cpu() {
    return Objects.requireNonNull(process).info().totalCpuDuration().orElseThrow();
  }

  /** SIGKILL. A tracer around the node is left to write out its traces and end. */
  public void kill() {
    Process current = process;
    process = null;
    if (current != null) {
      ProcessHandle node =
          command.command().contains("strace")
              ? current.children().findFirst().orElse(current.toHandle())
              : current.toHandle();
      node.destroyForcibly();
      current.onExit().join();
      down.put(System.currentTimeMillis(), true);
    }
  }

  /**
   * SIGTERM, and SIGKILL after 30 s, as a supervisor does. Returns whether the first was enough.
   */
  public boolean terminate() throws IOException, InterruptedException {
    signal("TERM");
    boolean ended = Objects.requireNonNull(process).waitFor(Duration.ofSeconds(30));
    kill();
    return ended;
  }

  public void pause() throws IOException, InterruptedException {
    signal("STOP");
    down.put(System.currentTimeMillis(), true);
  }

  public void resume() throws IOException, InterruptedException {
    down.put(System.currentTimeMillis(), process == null);
    signal("CONT");
  }

  /** Copies the disk of a running node, as a backup would, for {@link #restoreOldDisk}. */
  public void backUpDisk() throws IOException {
    Machine.delete(oldDisk);
    Files.createDirectories(oldDisk);
    try {
      for (Path path : Machine.tree(disk).reversed()) {
        if (!path.equals(disk)) {
          Files.copy(path, oldDisk.resolve(disk.relativize(path)));
        }
      }
    } catch (NoSuchFileException | UncheckedIOException deletedMeanwhile) {
      // A partial backup is as fair a test as a whole one.
    }
  }

  public void restoreOldDisk() throws IOException {
    emptyDisk();
    Files.move(oldDisk, disk);
  }

  public void emptyDisk() throws IOException {
    Machine.delete(disk);
  }

  /** Puts a file where the running node keeps its jars, so that it can write no more there. */
  public void blockDisk() throws IOException {
    Files.move(disk.resolve("code"), disk.resolve("code-aside"));
    Files.createFile(disk.resolve("code"));
  }

  public void unblockDisk() throws IOException {
    Files.delete(disk.resolve("code"));
    Files.move(disk.resolve("code-aside"), disk.resolve("code"));
  }

  public int damageDisk(RandomGenerator random) throws IOException {
    return damage(disk, random);
  }

  /** Damages the cached runs of a node that may be running. Returns how many there were. */
  public int damageRuns(RandomGenerator random) throws IOException {
    int damaged = 0;
    for (File run : Objects.requireNonNull(disk.resolve("state").toFile().listFiles())) {
      try (var file = FileChannel.open(run.toPath(), StandardOpenOption.WRITE)) {
        for (long at = 0; at < file.size(); at += 1 + random.nextInt(8192)) {
          file.write(ByteBuffer.wrap(new byte[] {(byte) random.nextInt()}), at);
        }
        damaged++;
      } catch (NoSuchFileException _) {
        // The node has just deleted it.
      }
    }
    return damaged;
  }

  /** Truncates each file, or changes bytes all through it. Returns how many there were. */
  public static int damage(Path folder, RandomGenerator random) throws IOException {
    int damaged = 0;
    for (Path path : Machine.tree(folder)) {
      if (Files.isRegularFile(path) && Files.size(path) > 0) {
        damaged++;
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          if (random.nextBoolean()) {
            file.setLength(random.nextLong(file.length()));
          } else {
            for (long at = 0; at < file.length(); at += 1 + random.nextInt(8192)) {
              file.seek(at);
              file.write(random.nextInt());
            }
          }
        }
      }
    }
    return damaged;
  }

  private void signal(String name) throws IOException, InterruptedException {
    Process current = process;
    if (current != null && current.isAlive()) {
      Machine.run("sh", "-c", "kill -" + name + " " + current.pid());
    }
  }
}
