package dev.reprise.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Has the yardstick check a run's output, afterwards or as it appears. */
final class OutputCheck {
  private static final Pattern TIMERS = Pattern.compile("([0-9]+) of ([0-9]+) due timers");
  private static final Pattern DIGEST = Pattern.compile("results=[1-9][0-9]*:[0-9a-f]+");

  /** Enough for an input that has no index. */
  private static final long BYTES_AN_EVENT = 600;

  private static final long INDEXED_BYTES_AN_EVENT = 80;

  private final List<String> command;
  private @Nullable Process draining;

  private OutputCheck(List<String> command) {
    this.command = command;
  }

  static OutputCheck of(Path in, Path out, long events, String... options) {
    long bytes =
        events * (Files.exists(in.resolve("_index")) ? INDEXED_BYTES_AN_EVENT : BYTES_AN_EVENT);
    var command = yardstick(bytes, "check", "--in", in, "--out", out);
    command.addAll(List.of(options));
    return new OutputCheck(command);
  }

  /** For output that has no checker, and is compared with another engine's. */
  static OutputCheck digest(Path out) {
    return new OutputCheck(yardstick(0, "digest", "--out", out));
  }

  static void index(Path in, long events) throws IOException, InterruptedException {
    Programs.run(yardstick(events * BYTES_AN_EVENT, "index", "--in", in));
  }

  /** The referee must not take the options that are meant for a peer. */
  static List<String> yardstick(long dataBytes, Object... arguments) {
    String heap = "YARDSTICK_JAVA_OPTS=-Xmn768m -Xmx" + (2048 + (dataBytes >> 20)) + "m";
    var command = new ArrayList<>(List.of("env", heap));
    command.addAll(Programs.command("bench/yardstick", arguments));
    return command;
  }

  /** Starts to read and delete output on these cores. Returns once the checker is ready. */
  void drainOn(Cores cores) throws IOException {
    command.add("--drain");
    draining = Programs.start(cores.pin(command));
    if (draining.inputReader().readLine() == null) {
      throw new IOException("the checker did not start");
    }
  }

  /** Throws unless the output is right, and returns the figures that say so. */
  String finish() throws IOException, InterruptedException {
    Process process = draining == null ? Programs.start(command) : draining;
    process.getOutputStream().close();
    String report = Programs.finish(process, command, line -> System.out.println("  " + line));
    Matcher digest = DIGEST.matcher(report);
    Matcher timers = TIMERS.matcher(report);
    if (digest.find()) {
      return digest.group();
    } else if (!timers.find()) {
      throw new IOException("the run wrote nothing");
    }
    long due = Long.parseLong(timers.group(2));
    return "check=pass timers_prompt="
        + (due == 0 ? "none_due" : 100 * Long.parseLong(timers.group(1)) / due + "%");
  }
}
