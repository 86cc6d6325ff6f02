package dev.reprise.cli;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A JVM beside a node's. There a pipeline's code can't take the heap or the compiler from the
 * node's tasks, and it can be stopped at any moment.
 */
final class SideProcess {
  private static final String STORE = "REPRISE_STORE";
  private static final List<String> JVM =
      List.of(
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+DisplayVMOutputToStderr",
          "-XX:-OmitStackTraceInFastThrow",
          "-XX:-SplitIfBlocks",
          "-Xlog:disable",
          "--sun-misc-unsafe-memory-access=allow",
          "--enable-native-access=ALL-UNNAMED");

  private SideProcess() {}

  /** {@code folder} takes its temporary files. */
  static ProcessBuilder of(
      Class<?> main, List<String> arguments, List<String> options, String store, Path folder) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(JVM);
    command.addAll(options);
    command.addAll(
        List.of("-Djava.io.tmpdir=" + folder, "-cp", System.getProperty("java.class.path")));
    command.add(main.getName());
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
    builder.environment().put(STORE, store);
    return builder;
  }

  /** At the lowest priority, it gets only the cores that the node leaves idle. */
  static ProcessBuilder lowly(ProcessBuilder process) {
    process.command().addAll(0, List.of("nice", "-n", "19"));
    return process;
  }

  /** Begins the other JVM's work. It halts once its standard input ends, as when the node does. */
  static Store begin() {
    Terminal.claimStandardOutput();
    Thread.ofPlatform().daemon().start(SideProcess::stopWithNode);
    return Stores.open(System.getenv(STORE));
  }

  private static void stopWithNode() {
    try {
      System.in.readAllBytes();
    } catch (IOException _) {
      // It has gone all the same.
    }
    Runtime.getRuntime().halt(Exit.FAILED);
  }
}
