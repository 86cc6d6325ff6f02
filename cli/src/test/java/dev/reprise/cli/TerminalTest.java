package dev.reprise.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.operate.WaitCommand;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.host.Secrets;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Json;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.Setbacks;
import dev.reprise.store.manifest.Submission;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.logging.ConsoleHandler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.slf4j.LoggerFactory;

@Isolated // It replaces the standard streams.
class TerminalTest {
  private static final String FORGERY = "\u001b[2J\u009b\r\u202e\nother: running";

  @Test
  @SuppressWarnings("ClosingStandardOutputStreams") // As a pipeline's code may.
  void codeThatClosesTheStandardStreamsDoesNotEndTheLog() {
    String log =
        logOf(() -> {
          System.out.close();
          System.err.close();
          System.err.print("still here");
        });
    assertThat(log).isEqualTo("still here");
  }

  @Test
  void aRecordCannotForgeTheLog() {
    assertHarmless(logOf(() -> LoggerFactory.getLogger("any").error("failed on {}", FORGERY)));
    assertHarmless(logOf(() -> new Exception(FORGERY).printStackTrace(System.err)));
  }

  @Test
  void aRecordCannotForgeStatusOrWhatWaitSays() {
    var crash = new Crash(1, 1, 0, "read", 0, FORGERY, FORGERY, null);
    var status =
        new PipelineStatus(
            "p",
            PipelineStatus.State.RESTARTING,
            "node",
            List.of(),
            1,
            1,
            0,
            0,
            0,
            List.of(),
            0,
            0,
            0,
            0,
            0,
            null,
            0,
            0,
            0,
            List.of(),
            0,
            null,
            List.of(),
            List.of(),
            null,
            null,
            Setbacks.NONE,
            null,
            FORGERY,
            crash,
            null,
            new Submission(
                    "p",
                    new StoredObject("jar", 0, 0),
                    Map.of("key", FORGERY),
                    Map.of("in", FORGERY),
                    Map.of(),
                    1,
                    List.of())
                .withFile(new CodeFile(FORGERY, "")),
            false);
    assertHarmless(new FormatOption().of(status));
    assertHarmless(logOf(() -> Terminal.note(WaitCommand.problem(status))));
  }

  @Test
  void notesAndResultsKeepTheirLinesButNoEscape() {
    assertThat(logOf(() -> Terminal.note("a\u001b\nb"))).isEqualTo("a\\u001b\nb\n");
    assertThat(new FormatOption().of("a\u001b\t,\r\nb")).isEqualTo("a\\u001b\t,\r\nb");
  }

  /** Results go straight to the process's standard output, so this has a JVM of its own. */
  @Test
  void whateverACommandPrintsHasNoControlAndJsonMeansTheSame() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                TerminalTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(printed).doesNotContain("\u001b", "\u009b", "\r", "\u202e");
    assertThat(Json.parse(printed.lines().toList().getLast().getBytes(UTF_8), String.class))
        .isEqualTo(FORGERY);
  }

  public static void main(String[] args) {
    Terminal.print(FORGERY);
    Terminal.print(Terminal.json(FORGERY));
  }

  private static void assertHarmless(String text) {
    assertThat(text)
        .contains("other: running")
        .doesNotContain("\u001b", "\u009b", "\r", "\u202e", "\nother");
  }

  private static String logOf(Runnable work) {
    PrintStream out = System.out;
    PrintStream err = System.err;
    var log = new ByteArrayOutputStream();
    try {
      System.setErr(new PrintStream(log, true, UTF_8));
      Terminal.claimStandardOutput();
      work.run();
    } finally {
      System.setOut(out);
      System.setErr(err);
    }
    return log.toString(UTF_8);
  }

  @Test
  void noWayOfLoggingShowsASecret(@TempDir Path secrets) throws IOException {
    Files.writeString(secrets.resolve("db"), "made-up-4711-password");
    System.setProperty("reprise.secrets", secrets.toString());
    String value;
    try {
      value = Secrets.get("db");
    } finally {
      System.clearProperty("reprise.secrets");
    }
    // Writers pass their text on in pieces of 512 or 8,192 bytes, which cut some of these.
    String many = (value + "; ").repeat(2_000);
    String log =
        logOf(() -> {
          new ConsoleHandler().publish(new LogRecord(Level.WARNING, many));
          LoggerFactory.getLogger("any").error("{}", value, new IOException(value));
          System.out.printf("%s%n", many);
          System.err.print(value);
        });
    assertThat(log).doesNotContain("made-", "4711", "password").endsWith("[secret]");
  }
}
