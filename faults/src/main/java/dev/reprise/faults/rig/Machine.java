package dev.reprise.faults.rig;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** Small services of the local machine. */
public final class Machine {
  private static final Set<Integer> PORTS_GIVEN = ConcurrentHashMap.newKeySet();

  private Machine() {}

  /** Runs a program, and throws with its output if it fails. */
  public static void run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException(String.join(" ", command) + " failed: " + output);
    }
  }

  /**
   * A port below those that Linux gives to connections, one of which could take it while its server
   * is down. None is given twice.
   */
  public static int freePort() throws IOException {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(10_000, 32_768);
      if (PORTS_GIVEN.add(port)) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
          return port;
        } catch (BindException e) {
          // Something has it; try another.
        }
      }
    }
  }

  /** Everything under a folder, children before their parents; nothing if it is absent. */
  public static List<Path> tree(Path folder) throws IOException {
    if (!Files.exists(folder)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(folder)) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }

  public static void delete(Path folder) throws IOException {
    for (Path path : tree(folder)) {
      Files.delete(path);
    }
  }
}
