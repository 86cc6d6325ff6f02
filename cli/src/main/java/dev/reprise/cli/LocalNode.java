package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.store.FileTrees;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A node on this machine, known by the files {@code pid}, {@code address} and {@code log} in its
 * folder.
 */
public record LocalNode(Path dir) {
  private Path log() {
    return dir.resolve("log");
  }

  Path addressFile() {
    return dir.resolve("address");
  }

  /** Where it listens, or last listened; empty while it starts. */
  public String address() throws IOException {
    return read(addressFile());
  }

  public String endOfLog() throws IOException {
    List<String> lines = new String(Files.readAllBytes(log()), UTF_8).lines().toList();
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 10), lines.size()));
  }

  /** Its process, if it is running. Ids are reused, so the process must also name this folder. */
  public Optional<ProcessHandle> process() throws IOException {
    String pid = read(dir.resolve("pid"));
    return pid.matches("[0-9]{1,9}")
        ? ProcessHandle.of(Long.parseLong(pid)).filter(this::isRunBy)
        : Optional.empty();
  }

  /** Starts it in a session of its own, so that it outlives the terminal. */
  Process start(List<String> options) throws IOException {
    FileTrees.createPrivate(dir); // Its log can quote records.
    Files.deleteIfExists(addressFile());
    var command =
        new ArrayList<>(
            List.of(
                "setsid", Reprise.inHome("reprise").toString(), "node", "--dir", dir.toString()));
    command.addAll(options);
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log().toFile()))
            .start();
    process.getOutputStream().close();
    Files.writeString(dir.resolve("pid"), process.pid() + "\n");
    return process;
  }

  private boolean isRunBy(ProcessHandle process) {
    try {
      // ProcessHandle.Info gives up on a long command line.
      byte[] words = Files.readAllBytes(Path.of("/proc", Long.toString(process.pid()), "cmdline"));
      return new String(words, UTF_8).contains("\0node\0--dir\0" + dir + "\0");
    } catch (IOException _) {
      return false;
    }
  }

  private static String read(Path file) throws IOException {
    try {
      return Files.readString(file).strip();
    } catch (NoSuchFileException _) {
      return "";
    }
  }
}
